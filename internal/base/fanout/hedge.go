package fanout

import (
	"cmp"
	"context"
	"sync"
	"time"
)

// RunUntilSuccess calls run for one of shards after another, each when the previous has failed or has run for hedgeDelay.
// The first success cancels the others. If all fail, it returns the first error, a *ShardError.
func RunUntilSuccess(ctx context.Context, shards []string, hedgeDelay time.Duration, run func(context.Context, string) error) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var firstErr error
	results := make(chan error, len(shards))
	for startedCount, failedCount := 0, 0; failedCount < len(shards); {
		var nextStart <-chan time.Time
		if startedCount < len(shards) {
			shard := shards[startedCount]
			calls.Go(func() { results <- RunOnShards(ctx, []string{shard}, run) })
			startedCount, nextStart = startedCount+1, time.After(hedgeDelay)
		}
		select {
		case <-nextStart:
		case err := <-results:
			if err == nil {
				return nil
			}
			firstErr, failedCount = cmp.Or(firstErr, err), failedCount+1
		}
	}
	return firstErr
}
