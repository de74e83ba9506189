package verify

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/datapath/digest"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// parallelStepCount is the number of digest.Steps that a shard compares at once.
const parallelStepCount = 4

// comparer is one run of shardmap.StepCompare on one shard.
type comparer struct {
	*Verifier
	progress comparisonProgress
	plan     digest.Plan
	// extraConns serve the parallel steps after the first, which uses the Store's connection.
	extraConns [parallelStepCount - 1]postgres.LazyConn
}

// CompareDigests runs shardmap.StepCompare for the rows that the shard follows. It continues an earlier call.
func (v *Verifier) CompareDigests(ctx context.Context) (_ Findings, err error) {
	c := &comparer{Verifier: v}
	for index := range c.extraConns {
		c.extraConns[index].Config = v.Store.Config
		defer c.extraConns[index].Close(ctx)
	}
	c.progress, c.plan, err = v.Store.beginComparison(ctx, v.Verification.ID)
	for err == nil && c.progress.EndHash < digest.EndOfHashes {
		if steps := c.plan.TakeComparisons(maxStepBytes, parallelStepCount); len(steps) > 0 {
			err = c.compareSteps(ctx, steps)
		} else {
			err = c.partitionBatches(ctx, c.plan.ChooseStep(maxStepBytes))
		}
	}
	return c.progress.Findings, err
}

func (c *comparer) partitionBatches(ctx context.Context, step digest.Step) error {
	return c.runWithMemory(ctx, step.ByteCount, func() error { return c.Store.partitionBatches(ctx, c.Verification.ID, c.plan, step) })
}

// compareSteps runs steps, which are consecutive, rechecks their unmatched rows and stores the result.
func (c *comparer) compareSteps(ctx context.Context, steps []digest.Step) error {
	unmatched := make([][]digest.UnmatchedRow, len(steps))
	var group errgroup.Group
	for index, step := range steps {
		conn := &c.Store.LazyConn
		if index > 0 {
			conn = &c.extraConns[index-1]
		}
		step.Interval.First, c.progress.EndHash = c.progress.EndHash, step.Interval.End
		group.Go(func() error {
			return c.runWithMemory(ctx, step.ByteCount, func() (err error) {
				unmatched[index], err = listUnmatched(ctx, conn, step)
				return err
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	rows := slices.Concat(unmatched...)
	if err := c.recheckRows(ctx, rows, c.progress.Findings); err != nil {
		return fmt.Errorf("read %d rows again: %w", len(rows), err)
	}
	return c.Store.saveProgress(ctx, c.Verification.ID, comparisonColumn, c.progress)
}
