package source

import (
	"time"

	"github.com/pgrekey/pgrekey/internal/shuffle/shufflepb"
)

// A poll is a request without changes. It advances the watermark of an idle destination, and returns its state.
const (
	// pollInterval spaces the polls of one destination.
	pollInterval = time.Second - sampleInterval/2
	// maxPollCount bounds the polls of a source per interval, so that their total grows with the shard count and not with its square.
	maxPollCount = 8
	// followUpPollCount is the number of polls that follow the discovery of a new stage.
	followUpPollCount = 2
	// idleAdvanceBytes is how far the log may pass a destination's watermark before a
	// poll advances it. It bounds the WAL that the slot retains for idle
	// destinations, and it exceeds the WAL that polls themselves cause, so
	// that the forward and reverse streams of an idle cluster stop.
	idleAdvanceBytes = 256 << 10
)

// pollIdleQueues polls, at each pollInterval, destinations that would otherwise not be called. The caller holds t.mutex.
func (t *tail) pollIdleQueues() {
	if time.Since(t.pollTime) < pollInterval && t.released.LSN < t.pollLSN+burstLogBytes {
		return
	}
	t.pollTime, t.pollLSN = time.Now(), t.released.LSN
	t.pollNextQueues(maxPollCount, func(q *queue) bool {
		isBehind := q.state.GetWatermark().GetPosition().Decode().LSN+idleAdvanceBytes <= t.released.LSN
		return isBehind || !q.isStreaming() || len(q.state.GetParkedRanges()) > 0
	})
}

// pollEarlierStages follows a destination's change to stage. The others change at about the same time,
// and each that has changed causes more polls, so all are found in a logarithmic number of rounds. The caller holds t.mutex.
func (t *tail) pollEarlierStages(stage shufflepb.StreamState_Stage) {
	t.pollNextQueues(followUpPollCount, func(q *queue) bool { return q.state.GetStage() < stage })
}

// pollNextQueues polls up to maxCount empty queues that isSelected accepts, in round-robin order.
func (t *tail) pollNextQueues(maxCount int, isSelected func(*queue) bool) {
	for range t.queues {
		t.pollIndex = (t.pollIndex + 1) % len(t.queues)
		if q := t.queues[t.pollIndex]; len(q.entries) == 0 && isSelected(q) {
			q.requestPoll()
			if maxCount--; maxCount == 0 {
				return
			}
		}
	}
}

func (q *queue) requestPoll() {
	q.shouldPoll = true
	q.flush()
}
