package fanout_test

import (
	"context"
	"errors"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
)

func TestRunOnShards_CancelsTheOthersAtTheFirstError(t *testing.T) {
	t.Parallel()
	errRefused := errors.New("refused")
	err := fanout.RunOnShards(t.Context(), []string{"blocked", "failing"}, func(ctx context.Context, shard string) error {
		if shard == "failing" {
			return errRefused
		}
		<-ctx.Done()
		return ctx.Err()
	})
	require.Equal(t, &fanout.ShardError{Shard: "failing", Err: errRefused}, err)
	require.ErrorIs(t, err, errRefused)
}

func TestCollectResults_OmitsFailedCalls(t *testing.T) {
	t.Parallel()
	require.Equal(t, map[string]int{"1": 1, "3": 3}, fanout.CollectResults([]string{"1", "two", "3"}, strconv.Atoi))
}
