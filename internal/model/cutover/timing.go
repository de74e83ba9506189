package cutover

import (
	"fmt"
	"strings"
	"sync"
	"time"
)

const (
	stepQuiesce = iota
	stepFreeze
	stepDrain
	stepAdvance
	stepPrepare
	stepClose
	stepDecide
	stepOpen
	stepCount
)

var stepNames = [stepCount]string{"quiesce", "freeze", "drain", "advance", "prepare", "close", "decide", "open"}

// Timing says where the time of one cut went.
type Timing struct {
	// WritePause is the time from the record of the cut to the last open or thaw, or 0 if the cut did not get that far.
	WritePause time.Duration

	startTime time.Time
	mutex     sync.Mutex
	// endOffsets has the time from startTime to the end of each step, and lastShards the shard that ended it.
	endOffsets [stepCount]time.Duration
	lastShards [stepCount]string
}

// endStep records that shard has completed step, and returns the time since the start.
func (t *Timing) endStep(step int, shard string) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.endOffsets[step], t.lastShards[step] = time.Since(t.startTime), shard
	return t.endOffsets[step]
}

// String returns the milliseconds that each step added, with its slowest shard.
func (t *Timing) String() string {
	var steps []string
	var previous time.Duration
	for step, offset := range t.endOffsets {
		if offset > previous {
			steps = append(steps,
				strings.TrimSpace(fmt.Sprintf("%s %.1f ms %s", stepNames[step], 1000*(offset-previous).Seconds(), t.lastShards[step])))
			previous = offset
		}
	}
	return strings.Join(steps, ", ")
}
