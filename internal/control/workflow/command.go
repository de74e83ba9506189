package workflow

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// RefusedError is the error of a command that the state of the cluster does not allow. Repeating it does not help.
type RefusedError struct{ error }

func (e RefusedError) Unwrap() error { return e.error }

func newRefusalError(format string, arguments ...any) error {
	return RefusedError{fmt.Errorf(format, arguments...)}
}

var (
	errNoMove   = newRefusalError("no move is running; begin one with `pgrekey reshard start`")
	errDetached = newRefusalError("the cluster's shards are detached; run `pgrekey cluster attach`")
)

func (w *Workflow) loadState(ctx context.Context) (*shardmap.State, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	state, err := w.Store.LoadState(ctx)
	if err == nil && state.Map == nil {
		return nil, newRefusalError("the cluster is not initialized; if its controllers have lost their disks, run `pgrekey cluster restore`")
	}
	return state, err
}

// recordCommand is Store.UpdateMap for an operator's command, except that errUnchanged
// is success. seenEpoch is the epoch of a status that the operator's client read
// first. It keeps a copy of the command that a paused controller delayed from undoing a later command.
func (w *Workflow) recordCommand(ctx context.Context, seenEpoch int64, update func(*shardmap.Map) error) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	_, err := w.Store.UpdateMap(ctx, func(shardMap *shardmap.Map) error {
		if err := checkNotStale(shardMap); err != nil {
			return err
		}
		if shardMap.CommandEpoch > seenEpoch {
			return fmt.Errorf("another command was recorded after epoch %d", seenEpoch)
		}
		shardMap.CommandEpoch = shardMap.Epoch
		return update(shardMap)
	})
	if errors.Is(err, errUnchanged) {
		return nil
	}
	return err
}

// isEnding reports whether an abort is running, or a retirement has passed its verification.
func isEnding(move *shardmap.Move) bool {
	return move.IsRetiring() || move.Request != nil && !move.Request.IsDone && move.Request.Command == shardmap.CommandAbort
}

// SubmitRequest records an operator's command in place of any other that is running,
// and returns it with its ID. If the same command is running, it returns that one.
func (w *Workflow) SubmitRequest(ctx context.Context, seenEpoch int64, request shardmap.Request) (accepted *shardmap.Request, err error) {
	request = shardmap.Request{
		Command: request.Command, Percent: request.Percent, Span: request.Span, SkipVerification: request.SkipVerification,
		DiscardsFollowerRows: request.DiscardsFollowerRows, IgnoredSlots: request.IgnoredSlots,
		Hold: request.Hold, StepPercent: request.StepPercent, OnRegression: request.OnRegression,
	}
	if err := checkGuardOptions(&request); err != nil {
		return nil, err
	}
	if commandSteps[request.Command] == nil && request.Command != shardmap.CommandAbort {
		return nil, newRefusalError("unknown command %q", request.Command)
	}
	if request.Percent < 0 || request.Percent > 100 {
		return nil, newRefusalError("percent must be from 0 to 100, not %d", request.Percent)
	}
	var consumerCheck errgroup.Group // Both checks wait for a lost shard, and the sum of their timeouts would exceed the client's.
	consumerCheck.Go(func() error { return w.checkRequestConsumers(ctx, &request) })
	hasLostOldShard := w.hasLostOldShard(ctx, w.Shuffle.View.GetState().Map, &request)
	if err := consumerCheck.Wait(); err != nil {
		return nil, err
	}
	err = w.recordCommand(ctx, seenEpoch, func(shardMap *shardmap.Map) error {
		accepted, err = acceptRequest(shardMap, request, hasLostOldShard)
		return err
	})
	return accepted, err
}

func acceptRequest(shardMap *shardmap.Map, request shardmap.Request, hasLostOldShard bool) (*shardmap.Request, error) {
	move := shardMap.Move
	if move == nil {
		// Repeating the command that ended the last move succeeds.
		last := shardMap.LastMove
		if last != nil && last.Request.Command == request.Command {
			return last.Request, errUnchanged
		}
		if last != nil && last.Request.Command == shardmap.CommandRetire && (request.Command == shardmap.CommandAbort ||
			request.Command == shardmap.CommandRollback) {
			return nil, newRefusalError("the last move was retired, so `pgrekey reshard %s` cannot undo it; to return to the earlier key, "+
				"start a new move with `pgrekey reshard start`", request.Command)
		}
		return nil, errNoMove
	}
	if span, rangeCount := request.Span, move.Target.CountRanges(); span.First < 0 || span.Count < 0 || span.Count > rangeCount-span.First {
		return nil, newRefusalError("%d ranges from %d are not within the %d ranges of the move", span.Count, span.First, rangeCount)
	}
	if err := checkCutoverExtent(move, &request); err != nil {
		return nil, err
	}
	if running := move.Request; running != nil && !running.IsDone {
		request.ID = running.ID
		isRemoving := move.Phase == shardmap.PhaseAborting || move.IsRetiring()
		switch {
		case request == *running, isRemoving && request.Command == running.Command:
			return running, errUnchanged
		case isEnding(move) && request.Command != running.Command:
			return nil, newRefusalError("the move is ending by `pgrekey reshard %s`", running.Command)
		}
	}
	if request.Command == shardmap.CommandRetire {
		if err := checkRetirement(move, &request, hasLostOldShard); err != nil {
			return nil, RefusedError{err}
		}
	}
	request.ID = shardMap.Epoch
	request.IsDone = request.Command == shardmap.CommandRollback && move.Phase != shardmap.PhaseStreaming
	shardMap.ReplaceRequest(&request)
	return &request, nil
}

// SetPaused stops or resumes the backfill, the scans of a verification and the forward cuts.
func (w *Workflow) SetPaused(ctx context.Context, seenEpoch int64, isPaused bool) error {
	return w.recordCommand(ctx, seenEpoch, func(shardMap *shardmap.Map) error {
		switch {
		case shardMap.Move == nil:
			return errNoMove
		case shardMap.Move.IsPaused == isPaused:
			return errUnchanged
		}
		shardMap.SetPaused(isPaused)
		return nil
	})
}
