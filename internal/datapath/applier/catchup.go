package applier

import (
	"context"
	"fmt"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// drainRetryInterval is the pause after a transaction that found nothing to drain.
const drainRetryInterval = 100 * time.Millisecond

// catchUpStep is what takes the streams whose copy is complete toward streaming.
type catchUpStep int

const (
	stepWait catchUpStep = iota
	stepWaitForMigration
	stepRunStatement
	stepDrain
	// stepDrainAndStream lets a stream with an empty inbox start its streaming stage.
	stepDrainAndStream
)

// catchUpState is the input of chooseStep.
type catchUpState struct {
	sourceCount, drainingCount int
	pending                    []pendingStatement
	// isDrained is true if the inbox was empty at some time since the last copy, index build or failed statement.
	isDrained bool
	// hasMigration is true while the map has a migration. It would take the objects of a pending statement for effects of its own DDL.
	hasMigration bool
}

// chooseStep orders the work of a new shard: indexes, inbox, other statements, inbox again.
func (s catchUpState) chooseStep() catchUpStep {
	switch {
	case s.drainingCount == 0:
		return stepWait
	case len(s.pending) == 0:
		return stepDrainAndStream
	case s.drainingCount < s.sourceCount:
		return stepWait
	case s.hasMigration:
		return stepWaitForMigration
	case s.pending[0].IsIndex, s.isDrained:
		return stepRunStatement
	case s.pending[0].LookupScan != nil: // A change could move a row to a block that the scan has passed.
		return stepRunStatement
	}
	return stepDrain
}

// catchUp runs the steps of chooseStep.
type catchUp struct {
	*Applier
	// drainedGenerationSum is the sum of the streams' generations when the inbox was last empty, or 0.
	drainedGenerationSum int64
	// fetched has a call that ended the last wait.
	fetched []*call[*inboxBatch]
}

func (a *Applier) runCatchUp(ctx context.Context) error {
	c := &catchUp{Applier: a}
	for ctx.Err() == nil {
		if err := c.runStep(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c *catchUp) runStep(ctx context.Context) error {
	recordChanged, draining := c.streams.watchRecords(), c.streams.selectDraining()
	var generationSum int64
	for _, s := range draining {
		generationSum += s.generation
	}
	state := catchUpState{
		sourceCount: len(c.Schema.PeerLayout.Shards), drainingCount: len(draining),
		pending: c.builder.listPendingStatements(), isDrained: generationSum == c.drainedGenerationSum,
		hasMigration: c.Shuffle.View.GetState().Map.Migration != nil,
	}
	step := state.chooseStep()
	switch step {
	case stepWait:
		select {
		case <-recordChanged:
		case <-ctx.Done():
		}
	case stepWaitForMigration:
		_, _ = c.Shuffle.View.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Map.Migration == nil }) // The caller checks ctx.
	case stepRunStatement:
		needsChanges, err := c.builder.runStatements(ctx, state.pending)
		if err != nil {
			return fmt.Errorf("complete the schema: %w", err)
		} else if needsChanges {
			c.drainedGenerationSum = 0
		}
	case stepDrain, stepDrainAndStream:
		return c.runDrainStep(ctx, step == stepDrainAndStream, generationSum)
	}
	return nil
}

func (c *catchUp) runDrainStep(ctx context.Context, canStream bool, generationSum int64) error {
	isExhaustive, err := c.drainer.drainInbox(ctx, c.fetched, canStream)
	c.fetched = nil
	switch {
	case err != nil:
		return fmt.Errorf("drain the inbox: %w", err)
	case !isExhaustive, c.changes.hasSweepBacklog.Load():
	case len(c.drainer.isFetching) == 0:
		c.drainedGenerationSum = generationSum
	default:
		select {
		case first := <-c.drainer.calls:
			c.fetched = append(c.fetched, first)
		case <-time.After(drainRetryInterval):
		case <-ctx.Done():
		}
	}
	return nil
}
