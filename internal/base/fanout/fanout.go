// Package fanout calls one function for many shards or hosts in parallel.
package fanout

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
)

// ShardError is the error of one shard in RunOnShards.
type ShardError struct {
	Shard string
	Err   error
}

func (e *ShardError) Error() string { return fmt.Sprintf("shard %s: %v", e.Shard, e.Err) }

func (e *ShardError) Unwrap() error { return e.Err }

// RunOnShards calls run for all shards in parallel. The first error, a *ShardError, cancels the others.
func RunOnShards(ctx context.Context, shards []string, run func(ctx context.Context, shard string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, shard := range shards {
		group.Go(func() error {
			if err := run(ctx, shard); err != nil {
				return &ShardError{shard, err}
			}
			return nil
		})
	}
	return group.Wait()
}

// RunOnAll calls run for all names in parallel, and returns when every call has.
func RunOnAll[Name any](names []Name, run func(name Name)) {
	var calls sync.WaitGroup
	for _, name := range names {
		calls.Go(func() { run(name) })
	}
	calls.Wait()
}

// CollectResults calls fetch for all names in parallel. It omits each name whose call fails.
func CollectResults[Name comparable, Result any](names []Name, fetch func(name Name) (Result, error)) map[Name]Result {
	var mutex sync.Mutex
	results := map[Name]Result{}
	RunOnAll(names, func(name Name) {
		if result, err := fetch(name); err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			results[name] = result
		}
	})
	return results
}
