package experiment

import (
	"context"
	"io"
	"sort"
	"sync"

	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// PhaseNone is PhaseChange.Phase while no move is running.
const PhaseNone = "none"

// PhaseChange is the start of a result of DescribePhase, or of PhaseNone.
type PhaseChange struct {
	Time  history.Time `json:"time"`
	Phase string       `json:"phase"`
}

// Election is the start of one term of a shard.
type Election struct {
	Time  history.Time `json:"time"`
	Shard string       `json:"shard"`
	// IsCrash is true if the primary's own agent reported it dead. Otherwise it was silent.
	IsCrash bool `json:"is_crash"`
}

// Timeline is what this machine's view showed, in order of time. The view lags while no controller is reachable.
type Timeline struct {
	Phases    []PhaseChange `json:"phases"`
	Elections []Election    `json:"elections"`
}

// FindPhase returns the phase at time.
func (t *Timeline) FindPhase(time history.Time) string {
	index := sort.Search(len(t.Phases), func(index int) bool { return t.Phases[index].Time > time })
	if index == 0 {
		return PhaseNone
	}
	return t.Phases[index-1].Phase
}

// recordTimeline follows view until ctx ends. getTimeline returns what it has seen so far.
func recordTimeline(ctx context.Context, view *shardmap.View, progress io.Writer) (getTimeline func() Timeline) {
	var timeline Timeline
	var mutex sync.Mutex
	go func() {
		previous := view.GetState()
		_, _ = view.WaitUntil(ctx, func(state *shardmap.State) bool { // It returns when ctx ends.
			mutex.Lock()
			defer mutex.Unlock()
			timeline.recordState(previous, state, progress)
			previous = state
			return false
		})
	}()
	return func() Timeline {
		mutex.Lock()
		defer mutex.Unlock()
		return timeline
	}
}

func (t *Timeline) recordState(previous, state *shardmap.State, progress io.Writer) {
	now, phase := history.GetTime(), PhaseNone
	if state.Map.Move != nil {
		phase = DescribePhase(state.Map.Move)
	}
	if state.Map.GetVerification() != nil {
		phase = string(shardmap.CommandVerify) // Also as a part of another command.
	}
	if phase != t.FindPhase(now) {
		t.Phases = append(t.Phases, PhaseChange{Time: now, Phase: phase})
		ReportProgress(progress, "phase %s", phase)
	}
	for shard, group := range state.Groups {
		previousGroup := previous.Groups[shard]
		// The term of an attached shard also rises when another agent takes it over.
		if previousGroup != nil && group.Attachment == nil && previousGroup.HasPrimary() && group.Term > previousGroup.Term {
			isCrash := group.Election != nil && group.Election.IsPrimaryStopped
			t.Elections = append(t.Elections, Election{Time: now, Shard: shard, IsCrash: isCrash})
			ReportProgress(progress, "election of %s, whose primary was on %s (reported dead: %t)",
				shard, previousGroup.GetPrimary().Host, isCrash)
		}
	}
}

// DescribePhase returns the phase of move or, while it is streaming, the running command.
func DescribePhase(move *shardmap.Move) string {
	switch {
	case move == nil:
		return "ended"
	case move.Phase == shardmap.PhaseStreaming && move.Request != nil && !move.Request.IsDone:
		return string(move.Request.Command)
	default:
		return string(move.Phase)
	}
}
