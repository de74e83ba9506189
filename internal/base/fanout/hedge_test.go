package fanout_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
)

func TestRunUntilSuccess(t *testing.T) {
	t.Parallel()
	run := func(ctx context.Context, shard string) error {
		switch shard {
		case "healthy":
			return nil
		case "silent":
			<-ctx.Done()
		}
		return errors.New("failure")
	}
	require.NoError(t, fanout.RunUntilSuccess(t.Context(), []string{"silent", "broken", "healthy"}, time.Millisecond, run))
	require.EqualError(t, fanout.RunUntilSuccess(t.Context(), []string{"first", "second"}, time.Hour, run), "shard first: failure")
}
