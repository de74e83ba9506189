package source

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/pgrekey/pgrekey/internal/change"
)

// tcp_user_timeout does not apply to a Unix socket, so the reader itself must release a walsender that it does not read.
func TestTail_EnqueueChangeFailsWhileNoDestinationAcknowledges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		stalled := &tail{reader: &Reader{Options: Options{TailBudgetBytes: 1}}, budget: semaphore.NewWeighted(1), queues: []*queue{{}}}
		require.NoError(t, stalled.enqueueChange(ctx, 0, &change.Change{Position: change.Position{LSN: 1, Ordinal: 1}}))
		require.ErrorContains(t, stalled.enqueueChange(ctx, 0, &change.Change{Position: change.Position{LSN: 1, Ordinal: 2}}), "acknowledged too few changes")
	})
}
