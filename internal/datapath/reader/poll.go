package reader

import (
	"time"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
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

type pollSchedule struct {
	// lastTime is when idle destinations were last polled, and releasedLSN was buffer.released then.
	lastTime    time.Time
	releasedLSN walpos.LSN
	// queueIndex is the last queue that was considered.
	queueIndex int
}

// pollIdleQueues polls, at each pollInterval, destinations that would otherwise not be called.
func (b *buffer) pollIdleQueues(now time.Time) {
	if now.Sub(b.polls.lastTime) < pollInterval && b.released.LSN < b.polls.releasedLSN+burstLogBytes {
		return
	}
	b.polls.lastTime, b.polls.releasedLSN = now, b.released.LSN
	b.pollNextQueues(maxPollCount, func(q *queue) bool {
		isBehind := q.watermark.LSN+idleAdvanceBytes <= b.released.LSN || q.start.LSN < min(b.requiredStartLSN, b.released.LSN)
		return isBehind || !q.isStreaming() || len(q.state.GetParkedRanges()) > 0
	})
}

// pollEarlierStages follows a destination's change to stage. The others change at about the same time,
// and each that has changed causes more polls, so all are found in a logarithmic number of rounds.
func (b *buffer) pollEarlierStages(stage shufflepb.StreamState_Stage) {
	b.pollNextQueues(followUpPollCount, func(q *queue) bool { return q.state.GetStage() < stage })
}

// pollNextQueues polls up to maxCount empty queues that isSelected accepts, in round-robin order.
func (b *buffer) pollNextQueues(maxCount int, isSelected func(*queue) bool) {
	for range b.queues {
		b.polls.queueIndex = (b.polls.queueIndex + 1) % len(b.queues)
		if q := b.queues[b.polls.queueIndex]; len(q.entries) == 0 && q.callTime.IsZero() && isSelected(q) {
			q.requestPoll()
			if maxCount--; maxCount == 0 {
				return
			}
		}
	}
}
