package workflow

import (
	"context"
	"errors"
	"reflect"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/eventlog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/schema/assumption"
)

const (
	// assumptionSaveInterval is the work that a change of the leader repeats. It also spaces the rechecks of known violations.
	assumptionSaveInterval = 3 * time.Second
	// assumptionSessionDuration is how long the check keeps its choice of each shard's server.
	assumptionSessionDuration = time.Minute
	// maxRepeatedPassDuration is the longest pass that a cutover repeats, in order to include the rows that were written since.
	maxRepeatedPassDuration = time.Minute
)

// assumptionRecords has the progress of the last move's check. Losing it only repeats the check.
var assumptionRecords = eventlog.NewLog[assumptionRecord]("assumptions", 1)

type assumptionRecord struct {
	LayoutID int `json:"layout_id"`
	// RequestID is that of the last request that applyRequest has seen.
	RequestID int64 `json:"request_id"`
	assumption.Progress
}

// applyRequest restarts the pass if the move's request needs a newer one.
func (r *assumptionRecord) applyRequest(shardMap *shardmap.Map) {
	request := shardMap.Move.Request
	if request == nil || request.IsDone || request.ID == r.RequestID || request.Command == shardmap.CommandRollback {
		return
	}
	isComplete := len(r.ListUnfinished(assumption.ListConstraints(shardMap))) == 0
	if r.Duration < maxRepeatedPassDuration || isComplete && request.Command == shardmap.CommandVerify {
		r.RestartPass()
	}
	r.RequestID = request.ID
}

// assumptionTask maintains Move.AssumptionCheck, beside the copy and until the first cut.
type assumptionTask struct {
	*driver
	record assumptionRecord
	// published is the last value that this task has found in the map or written to it.
	published shardmap.AssumptionCheck
}

// checkAssumptions runs an assumptionTask until ctx ends.
func (w *Workflow) checkAssumptions(ctx context.Context) {
	t, view := &assumptionTask{driver: &driver{Workflow: w}}, w.Shuffle.View
	for ctx.Err() == nil {
		state, err := view.WaitUntil(ctx, func(state *shardmap.State) bool {
			return state.Map != nil && needsAssumptionCheck(state.Map) && !state.Map.Move.IsPaused
		})
		if err != nil {
			return
		}
		needsSession := func(newest *shardmap.State) bool { // A deposed leader can overwrite the result.
			return hasOtherCheckInputs(state.Map, newest.Map) ||
				newest.Map.Epoch >= t.writtenEpoch && !reflect.DeepEqual(newest.Map.Move.AssumptionCheck, t.published)
		}
		checker := assumption.NewChecker(w.Connector, state, &t.record.Progress)
		switch err := t.runSession(ctx, state, checker); {
		case err != nil:
			_ = timeutil.Sleep(ctx, time.Second) // The loop's condition checks ctx.
		case checker.CanScan():
		case checker.HasPassed():
			_, _ = view.WaitUntil(ctx, needsSession)
		case len(t.record.Violations) > 0:
			view.WaitWithTimeout(ctx, assumptionSaveInterval, needsSession)
		default:
			t.record.RestartPass()
		}
	}
}

// hasOtherCheckInputs reports whether a session that began under seen must end under newest.
func hasOtherCheckInputs(seen, newest *shardmap.Map) bool {
	move := newest.Move
	return move == nil || move.Target.ID != seen.Move.Target.ID || move.IsPaused ||
		getRequestID(move) != getRequestID(seen.Move) || newest.SchemaVersion != seen.SchemaVersion
}

// runSession advances the check, publishes the outcome and closes checker.
func (t *assumptionTask) runSession(ctx context.Context, state *shardmap.State, checker *assumption.Checker) error {
	if err := t.loadRecord(ctx, state.Map.Move.Target.ID); err != nil {
		return err
	}
	t.record.applyRequest(state.Map)
	groups := make([]*shardmap.Group, len(state.Map.Current.Shards))
	for shardIndex, shard := range state.Map.Current.Shards {
		groups[shardIndex] = state.Groups[shard]
	}
	err := t.Shuffle.View.RunInTerms(ctx, groups, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, assumptionSessionDuration+postgres.ChunkTimeout)
		defer cancel()
		defer checker.Close(ctx)
		return t.scanRows(ctx, state.Map, checker)
	})
	return errors.Join(err, t.publishProgress(ctx, state.Map, checker, err))
}

func (t *assumptionTask) loadRecord(ctx context.Context, layoutID int) error {
	if t.record.LayoutID == layoutID {
		return nil
	}
	records, err := assumptionRecords.ListRecords(ctx, t.Store, 1)
	if err != nil {
		return err
	}
	t.record = assumptionRecord{LayoutID: layoutID}
	if len(records) > 0 && records[0].LayoutID == layoutID {
		t.record = records[0]
	}
	return nil
}

func (t *assumptionTask) scanRows(ctx context.Context, seen *shardmap.Map, checker *assumption.Checker) error {
	err := checker.RecheckViolations(ctx)
	endTime, saveTime := time.Now().Add(assumptionSessionDuration), time.Now()
	for err == nil && checker.CanScan() && time.Now().Before(endTime) && !hasOtherCheckInputs(seen, t.Shuffle.View.GetState().Map) {
		if err = checker.ScanChunk(ctx); err == nil && time.Since(saveTime) > assumptionSaveInterval {
			saveTime, err = time.Now(), t.publishProgress(ctx, seen, checker, nil)
		}
	}
	return err
}

// publishProgress stores the record, and then its summary in the map if that has changed.
func (t *assumptionTask) publishProgress(ctx context.Context, seen *shardmap.Map, checker *assumption.Checker, scanErr error) error {
	summary := checker.BuildSummary()
	if scanErr != nil {
		summary.Error = eventlog.TruncateText("cannot check the assumptions: " + scanErr.Error())
	} else if checker.HasPassed() || len(summary.Violations) > 0 {
		summary.RequestID, summary.SchemaVersion = getRequestID(seen.Move), seen.SchemaVersion
	}
	if err := assumptionRecords.PutRecord(ctx, t.Store, int64(t.record.LayoutID), t.record); err != nil || ctx.Err() != nil {
		return errors.Join(err, ctx.Err())
	}
	t.published = summary
	_, err := t.UpdateMap(ctx, func(newest *shardmap.Map) error {
		if move := newest.Move; move == nil || move.Target.ID != t.record.LayoutID || reflect.DeepEqual(move.AssumptionCheck, summary) {
			return errUnchanged
		}
		newest.Move.AssumptionCheck = summary
		return nil
	})
	if errors.Is(err, errUnchanged) {
		return nil
	}
	return err
}
