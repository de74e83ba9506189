package reader

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/model/change"
)

func TestFindSnapshotPosition(t *testing.T) {
	t.Parallel()
	const barrier = 100
	// Transaction n commits at position 10 n.
	createQueue := func(transactionIDs ...uint32) *queue {
		q := &queue{}
		for _, id := range transactionIDs {
			q.entries = append(q.entries, queueEntry{transactionID: id, position: change.Position{LSN: 10 * walpos.LSN(id), Ordinal: 1}})
		}
		return q
	}
	for _, test := range []struct {
		visibleIDs []uint32
		// expected is 0 if no position exists.
		expected walpos.LSN
	}{{nil, 10}, {[]uint32{1}, 20}, {[]uint32{1, 2}, 40}, {[]uint32{1, 2, 4}, barrier}, {[]uint32{2}, 0}, {[]uint32{1, 4}, 0}} {
		position, exists := findSnapshotPosition([]*queue{createQueue(1, 4), createQueue(2, 2, 4)}, barrier,
			func(id uint32, _ walpos.LSN) bool { return slices.Contains(test.visibleIDs, id) })
		require.Equal(t, test.expected != 0, exists, test.visibleIDs)
		if exists {
			require.Equal(t, test.expected, position, test.visibleIDs)
		}
	}
}

func TestBeginSnapshotAtPosition_ReleasesABacklogThatExceedsTheBudget(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const barrier = 1000
		s := newOpenScenario()
		tested := &tail{buffer: s.buffer}
		ctx, cancel := context.WithTimeout(t.Context(), maxHoldDuration)
		defer cancel()
		go func() { // Does the work of decodeLog, releaseChanges and sendChanges.
			for lsn := walpos.LSN(1); timeutil.Sleep(ctx, time.Millisecond) == nil; {
				tested.runLocked(func() {
					for lsn < barrier && s.decodeTransaction(s.a, lsn) {
						lsn++
					}
					s.releaseAll()
					s.receiveReply(s.a, s.released)
				})
			}
		}()
		var releasedLSNs []walpos.LSN
		position, err := tested.beginSnapshotAtPosition(ctx, func(context.Context) (*bulkread.Visibility, error) {
			tested.runLocked(func() {
				require.Equal(t, &change.Position{}, s.hold)
				releasedLSNs = append(releasedLSNs, s.released.LSN)
			})
			return &bulkread.Visibility{Barrier: barrier}, nil
		}, s.queues)
		require.NoError(t, err)
		require.EqualValues(t, barrier, position)
		require.Equal(t, []walpos.LSN{0, barrier}, releasedLSNs)
	})
}
