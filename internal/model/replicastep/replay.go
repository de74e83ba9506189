package replicastep

// ReplayStep is the reaction to one ReplayState.
type ReplayStep string

// The steps.
const (
	PollReplay     ReplayStep = "poll"
	PauseReplay    ReplayStep = "pause"
	ResumeReplay   ReplayStep = "resume"
	EndQueries     ReplayStep = "end-queries"
	AcceptPosition ReplayStep = "accept"
)

// ReplayState describes the startup process of a standby that receives no WAL.
type ReplayState struct {
	// IsIdle means that it sleeps after it has found no source of WAL.
	IsIdle bool
	// IsBlocked means that it waits for a query's lock, snapshot or buffer pin.
	IsBlocked                  bool
	IsPaused, IsPauseRequested bool
}

// ReplayWatch finds the end of a standby's WAL.
//
// An idle startup process may have gone to sleep before it read the last WAL. It reads pg_wal between any two sleeps,
// so the sleep after the one that was seen decides. A confirmed pause proves that the first sleep has ended, which no timeout could.
// That holds whoever requested the pause, so another session that pauses or resumes replay can only cause a repetition.
type ReplayWatch struct{ wasIdle, hasWoken bool }

// ChooseStep must see the states in their order.
func (w *ReplayWatch) ChooseStep(state ReplayState) ReplayStep {
	switch {
	case state.IsPaused:
		w.hasWoken = w.wasIdle
		return ResumeReplay
	case state.IsBlocked:
		return EndQueries
	case !state.IsIdle || state.IsPauseRequested:
		return PollReplay
	case w.hasWoken:
		return AcceptPosition
	default:
		w.wasIdle = true
		return PauseReplay
	}
}
