package replicastep

import "time"

const (
	// CheckInterval is the time between two reconciliations of a ready replica.
	CheckInterval = 500 * time.Millisecond
	// minRetryDelay doubles up to CheckInterval while a replica is not ready.
	minRetryDelay = 10 * time.Millisecond
	// StallTimeout is how long an attached standby may neither stream nor replay before it is attached again.
	StallTimeout = 5 * time.Second
)

// Attachment describes a standby that is configured to stream from the primary of Term.
type Attachment struct {
	Term int64
	// CatchUpLSN is a flushed position of the primary, read after the standby started.
	CatchUpLSN uint64
	StartTime  time.Time
	// ProgressTime is when the standby last was ready or replayed a record.
	ProgressTime time.Time
	// HasCaughtUp is true after the first check that returned CaughtUp.
	HasCaughtUp bool
	replayLSN   uint64
}

// Progress is the result of one check of an attached standby.
type Progress string

// The results.
const (
	CaughtUp  Progress = "caught-up"
	Replaying Progress = "replaying"
	Unchanged Progress = "unchanged"
	Stalled   Progress = "stalled"
)

// RecordCheck must see the checks in their order.
func (a *Attachment) RecordCheck(now time.Time, isStreaming bool, replayLSN uint64) Progress {
	hasReplayed := a.replayLSN != 0 && replayLSN != a.replayLSN
	a.replayLSN = replayLSN
	switch {
	case isStreaming && replayLSN >= a.CatchUpLSN:
		a.ProgressTime = now
		return CaughtUp
	case hasReplayed:
		a.ProgressTime = now
		return Replaying
	case now.Sub(a.ProgressTime) > StallTimeout:
		return Stalled
	default:
		return Unchanged
	}
}

// Backoff spaces the reconciliations of one replica.
type Backoff struct {
	delay time.Duration
	term  int64
}

// ChooseDelay returns the time until the next reconciliation, after one in term. attachment may be nil.
func (b *Backoff) ChooseDelay(now time.Time, term int64, isReady bool, attachment *Attachment) time.Duration {
	switch {
	case isReady:
		b.delay = CheckInterval
	case term != b.term || attachment != nil && now.Sub(attachment.StartTime) < CheckInterval:
		b.delay, b.term = minRetryDelay, term
	default:
		b.delay = min(2*b.delay, CheckInterval)
	}
	return b.delay
}
