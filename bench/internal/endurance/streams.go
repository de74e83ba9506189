package endurance

import (
	"fmt"
	"time"

	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// stallDuration is the time without progress after which the state of the streams is printed.
	stallDuration = time.Minute
	// failoverWindow is the time after an election in which a new copy of the shard counts as its result.
	failoverWindow = 2 * time.Minute
)

// streamMonitor compares consecutive results of `reshard status`.
type streamMonitor struct {
	sources     map[string]*sourceRecord
	recopyCount int
	// progress is the figures of the last status, which have been the same since progressTime.
	progress     string
	progressTime time.Time
}

type sourceRecord struct {
	generation, term int64
	electionTime     time.Time
}

// updateRecord reports whether the source has begun another copy, and whether a failover explains that.
func (r *sourceRecord) updateRecord(now time.Time, generation, term int64) (isCopiedAgain, followsFailover bool) {
	if r.term != 0 && term != r.term {
		r.electionTime = now
	}
	isCopiedAgain = r.generation != 0 && generation > r.generation
	r.generation, r.term = max(r.generation, generation), term
	return isCopiedAgain, now.Sub(r.electionTime) < failoverWindow
}

func (b *benchmark) observeStatus(status *tempcluster.MoveStatus) {
	m, state := &b.streams, b.cluster.View.GetState()
	if m.sources == nil {
		m.sources = map[string]*sourceRecord{}
	}
	for _, source := range status.Sources {
		if m.sources[source.Shard] == nil {
			m.sources[source.Shard] = &sourceRecord{}
		}
		isCopiedAgain, followsFailover := m.sources[source.Shard].updateRecord(time.Now(), source.Generation, state.Groups[source.Shard].Term)
		if !isCopiedAgain {
			continue
		}
		m.recopyCount++
		if followsFailover {
			reportProgress("WARNING: %s is copied again after its failover", source.Shard)
		} else {
			b.violations.addViolation("retention", "%s is copied again without a failover", source.Shard)
		}
	}
	if repeated := b.repetitions.recordStatus(time.Now(), status); repeated.duration > maxRepetitionDuration {
		b.violations.addViolation("repeated work", "no new progress for %s", repeated)
	}
	m.reportStall(status, state.Map.Move)
}

// reportStall covers a move that does not advance although its status names no cause.
func (m *streamMonitor) reportStall(status *tempcluster.MoveStatus, move *shardmap.Move) {
	phase := experiment.DescribePhase(move)
	progress := fmt.Sprint(phase, status.CopiedBytes, status.ScannedBytes, status.MovedRangeCount)
	if progress != m.progress || phase == tempcluster.PhaseStreaming {
		m.progress, m.progressTime = progress, time.Now()
	}
	if time.Since(m.progressTime) < stallDuration {
		return
	}
	m.progressTime = time.Now()
	reportProgress("blocked: no progress of %s for %s; next step: %s", phase, stallDuration, status.NextStep)
	for _, source := range status.Sources {
		if source.State != tempcluster.PhaseStreaming || source.LagSeconds > 1 {
			reportProgress("  %+v", source)
		}
	}
}
