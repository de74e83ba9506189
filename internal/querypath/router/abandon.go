package router

import (
	"sync"
	"time"
)

const (
	// discardTimeout is how long an abandoned statement may run before it is canceled, which takes a new connection to its shard.
	discardTimeout = 100 * time.Millisecond
	// cancelTimeout is how long it may run after that before its connection is closed.
	cancelTimeout = time.Second
)

// abandonReplies ends the statement of participants, and discards the rest of its replies, which can be endless.
// It is the only way to stop reading a client's statement early. A batch that can commit is read to its end.
func abandonReplies(participants []*participant) {
	var limiters sync.WaitGroup
	var isDrained chan struct{}
	for _, p := range participants {
		if !p.isReading || p.commitsWrite {
			continue
		}
		if isDrained == nil {
			isDrained = make(chan struct{})
		}
		cancelDelay, closeDelay := p.getAbandonDelays()
		limiters.Go(func() {
			p.interruptAfter(cancelDelay, isDrained, p.cancelBatch)
			p.interruptAfter(closeDelay, isDrained, p.connection.Interrupt)
		})
	}
	for _, p := range participants {
		p.drainBatch()
	}
	if isDrained != nil {
		close(isDrained)
		limiters.Wait()
	}
}

// getAbandonDelays gives the hold timeout to each step that would lose the client's transaction, which could otherwise repeat the statement.
func (p *participant) getAbandonDelays() (cancelDelay, closeDelay time.Duration) {
	switch holdTimeout := p.shards.router.HoldTimeout; {
	case !p.isPinned():
		return discardTimeout, cancelTimeout
	case p.hasRetrySavepoint:
		return discardTimeout, holdTimeout
	default:
		return holdTimeout, cancelTimeout
	}
}

// interruptAfter calls interrupt with requestControl.mutex after delay, if the batch of p is still running.
func (p *participant) interruptAfter(delay time.Duration, isDrained <-chan struct{}, interrupt func()) {
	select {
	case <-isDrained:
	case <-time.After(delay):
		p.shards.request.mutex.Lock()
		defer p.shards.request.mutex.Unlock()
		if p.isCancelable {
			interrupt()
		}
	}
}
