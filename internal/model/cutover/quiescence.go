package cutover

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
)

const (
	// quiescenceTimeout leaves the freeze time for the writers of a router that has not seen the cut.
	quiescenceTimeout = Deadline * 45 / 100
	// quiescencePollInterval also precedes the first poll, so that the routers get the map with the cut.
	quiescencePollInterval = 5 * time.Millisecond
)

// waitForQuiescence returns when none of owners has a writer of ranges, or after quiescenceTimeout. Routers admit no new writer meanwhile.
//
// It affects only progress. Without it, a transaction that holds a range waits for another one that the cut has
// already locked, while the freeze waits for that transaction.
func waitForQuiescence(ctx context.Context, cluster Cluster, owners []string, ranges []int) error {
	for deadline := time.Now().Add(quiescenceTimeout); time.Now().Before(deadline); {
		if err := timeutil.Sleep(ctx, quiescencePollInterval); err != nil {
			return err
		}
		var isBusy atomic.Bool
		err := fanout.RunOnShards(ctx, owners, func(ctx context.Context, shard string) error {
			hasWriters, err := cluster.HasWriters(ctx, shard, ranges)
			if err != nil {
				return fmt.Errorf("list the writers: %w", err)
			}
			isBusy.CompareAndSwap(false, hasWriters)
			return nil
		})
		if err != nil || !isBusy.Load() {
			return err
		}
	}
	return nil
}
