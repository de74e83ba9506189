package faults

import (
	"context"
	"errors"
	"fmt"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func (s *step) hasDiskLoss() bool { return len(s.injections) > 0 && s.injections[0].isDiskLoss }

// prepareSteps takes the snapshots that steps will restore, unless it has already.
func (r *moveRunner) prepareSteps(ctx context.Context, steps []*step) error {
	for _, next := range steps {
		for _, fault := range next.injections {
			if fault.cluster = r.cluster; fault.chooseDisk == nil || fault.disk.Name != "" {
				continue
			}
			fault.disk = fault.chooseDisk(fault)
			// The snapshot pauses the disk's user, which can cause an election.
			if err := errors.Join(fault.disk.TakeSnapshot(), r.cluster.WaitUntilHealthy(ctx)); err != nil {
				return err
			}
		}
	}
	return nil
}

// runStep starts on a healthy cluster, and returns when the script has ended and the cluster is healthy again.
func (r *moveRunner) runStep(ctx context.Context, next *step) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	firstEventIndex := len(r.result.Events)
	injectFaults, err := r.armStep(next)
	if err != nil {
		return err
	}
	triggerCtx, cancelTrigger := context.WithCancelCause(ctx)
	defer cancelTrigger(nil)
	scriptResult := make(chan error, 1)
	go func() {
		err := r.cluster.RunScript(ctx, next.script)
		if err != nil {
			cancelTrigger(err)
		}
		scriptResult <- err
	}()
	heals, err := injectFaults(triggerCtx)
	if err == nil {
		err = timeutil.Sleep(ctx, next.duration)
	}
	for _, heal := range heals {
		err = errors.Join(err, heal())
	}
	events := r.result.Events[firstEventIndex:]
	for index := range events {
		events[index].HealTime, events[index].IsOverlapping = history.GetTime(), len(events) > 1
	}
	if err != nil {
		return err
	}
	if err := errors.Join(<-scriptResult, r.cluster.WaitUntilHealthy(ctx)); err != nil {
		return err
	}
	for index := range events {
		events[index].EndTime = history.GetTime()
	}
	return nil
}

// armStep returns a function that waits for the trigger of next and injects its faults.
func (r *moveRunner) armStep(next *step) (func(context.Context) ([]Heal, error), error) {
	if next.failpoint != "" {
		failpoint, err := r.cluster.ArmFailpoint(next.failpoint, next.failpointAction)
		return func(ctx context.Context) ([]Heal, error) {
			heal, err := failpoint.WaitUntilReached(ctx)
			if err != nil {
				return nil, err
			}
			r.recordEvent(Event{
				Kind: string(next.failpointAction) + "-at-failpoint", Class: ClassProcess, Target: next.failpoint,
			}, history.GetTime(), r.getPhase())
			return []Heal{heal}, nil
		}, err
	}
	startMap := r.cluster.View.GetState().Map
	return func(ctx context.Context) ([]Heal, error) {
		if err := r.waitForTrigger(ctx, next, startMap); err != nil {
			return nil, err
		}
		return r.injectFaults(next)
	}, nil
}

// waitForTrigger also returns if the view has skipped the triggering state, and the step's request is done.
func (r *moveRunner) waitForTrigger(ctx context.Context, next *step, startMap *shardmap.Map) error {
	_, err := r.cluster.View.WaitUntil(ctx, func(state *shardmap.State) bool {
		move := state.Map.Move
		if move == nil {
			return state.Map.LastMove != nil && state.Map.Epoch > startMap.Epoch
		}
		return next.isTriggered(move) || move.Request != nil && move.Request.IsDone && move.Request.ID > startMap.Epoch
	})
	return errors.Join(err, timeutil.Sleep(ctx, next.delay))
}

func (r *moveRunner) injectFaults(next *step) (heals []Heal, err error) {
	for index, fault := range next.injections {
		fault.event.Kind, fault.event.Class = fault.Name, fault.Class
		startTime, phase := history.GetTime(), r.getPhase()
		heal, err := fault.inject(fault)
		if errors.Is(err, ErrNoTarget) && index > 0 {
			continue // The first fault has removed the target.
		} else if err != nil {
			return heals, fmt.Errorf("inject %s into %s: %w", fault.Name, fault.event.Target, err)
		}
		heals = append(heals, heal)
		r.recordEvent(fault.event, startTime, phase)
	}
	return heals, nil
}

func (r *moveRunner) recordEvent(event Event, startTime history.Time, phase string) {
	event.StartTime, event.Phase = startTime, phase
	r.result.Events = append(r.result.Events, event)
}

func (r *moveRunner) getPhase() string {
	return experiment.DescribePhase(r.cluster.View.GetState().Map.Move)
}
