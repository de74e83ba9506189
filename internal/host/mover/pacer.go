package mover

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/throttle"
)

const (
	// burstDuration is the unused rate that a reader may catch up on, as after a late timer.
	burstDuration = 5 * time.Millisecond
	// maxStepBytes and maxStepDuration limit one reservation, which is not shortened when the rate rises, and is metered only at its end.
	maxStepBytes, maxStepDuration = 128 << 10, 50 * time.Millisecond
	// busyLinger is how long after its last step a host counts as busy.
	busyLinger = 3 * throttle.Interval
	// assignmentDuration is how long a rate holds. Without the leading controller's next one, the host runs at the floor.
	assignmentDuration = 2 * time.Second
	// scanCostDivisor is the cost of copying a byte to three replicas over that of checksumming it.
	scanCostDivisor = 16
)

// pacer limits the backfill and the verification of all shards of a host, at the rate that the leading controller assigns.
type pacer struct {
	limiter   *rate.Limiter
	sentBytes atomic.Int64
	stepTime  atomic.Pointer[time.Time]
	// The bytes of changes in this interval that the host has sent to inboxes, and stored in its own.
	inboxSentBytes, inboxStoredBytes atomic.Int64
	failovers                        throttle.FailoverWatch
	// turn is held while a reservation waits, so that all later ones get the newest rate.
	turn chan struct{}

	mutex sync.Mutex
	// assignedRate is the rate that the leading controller chose at assignTime.
	assignedRate float64
	assignTime   time.Time
}

func newPacer() *pacer {
	p := &pacer{limiter: rate.NewLimiter(0, maxStepBytes), turn: make(chan struct{}, 1)}
	p.stepTime.Store(&time.Time{})
	return p
}

// waitForBytes returns when access may process byteCount more bytes.
func (p *pacer) waitForBytes(ctx context.Context, access *shardAccess, byteCount int) error {
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for byteCount > 0 {
		startTime := time.Now()
		stepBytes := min(byteCount, p.prepareStep(access.mover.getThrottle()))
		if err := p.limiter.WaitN(ctx, stepBytes); err != nil {
			return err
		}
		p.sentBytes.Add(int64(stepBytes))
		access.mover.pacerMeter.RecordStep(startTime, time.Now(), stepBytes)
		byteCount -= stepBytes
	}
	return nil
}

// prepareStep applies limits and the newest rate. It returns the size of a step.
func (p *pacer) prepareStep(limits shardmap.Throttle) (stepBytes int) {
	p.stepTime.Store(new(time.Now()))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	permitted := float64(limits.MinRate)
	if time.Since(p.assignTime) < assignmentDuration {
		permitted = min(max(permitted, p.assignedRate), float64(limits.MaxRate))
	}
	if p.failovers.IsFailingOver(time.Now()) {
		permitted = min(permitted, shardmap.DefaultMinRate)
	}
	p.limiter.SetLimit(rate.Limit(permitted))
	stepBytes = int(min(maxStepBytes, 1+permitted*maxStepDuration.Seconds()))
	p.limiter.SetBurst(max(stepBytes, int(permitted*burstDuration.Seconds())))
	return stepBytes
}

func (p *pacer) isBusy() bool { return time.Since(*p.stepTime.Load()) < busyLinger }

// takeReport describes the interval since the last call, and begins the next at bytesPerSecond.
func (p *pacer) takeReport(bytesPerSecond float64) *moverpb.PaceReport {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	seconds := time.Since(p.assignTime).Seconds()
	report := &moverpb.PaceReport{
		IsBusy: p.isBusy(), SentBytesPerSecond: float64(p.sentBytes.Swap(0)) / seconds,
		// The stored bytes tell a host with idle sources of a hot source elsewhere.
		InboxBytesPerSecond: float64(max(p.inboxSentBytes.Swap(0), p.inboxStoredBytes.Swap(0))) / seconds,
	}
	p.assignedRate, p.assignTime = bytesPerSecond, time.Now()
	return report
}

func (s *moverServer) RunPaceInterval(ctx context.Context, request *moverpb.PaceRequest) (*moverpb.PaceReport, error) {
	m := s.mover
	m.pacer.takeReport(request.GetBytesPerSecond())
	m.prober.beginInterval(ctx, m, request.GetProbedShard())
	if err := timeutil.Sleep(ctx, throttle.Interval); err != nil {
		return nil, err
	}
	report := m.pacer.takeReport(request.GetBytesPerSecond())
	report.CommitNanoseconds = m.prober.takeLatencies()
	report.MachineId, _ = readMachineID() // Without it, the controller compares addresses.
	for key := range m.scanJobs.Range {
		job := key.(*scanJob)
		report.RemainingBytes += job.getProgress().GetRemainingCost()
		if job.findExtraHost == nil {
			continue
		}
		if host := job.findExtraHost(); host != "" {
			report.ExtraHosts = append(report.GetExtraHosts(), host)
		}
	}
	return report, nil
}

// backfillPacer implements backfill.Pacer for one shard.
type backfillPacer struct {
	access    *shardAccess
	isForward bool
}

func (p *backfillPacer) WaitForBytes(ctx context.Context, byteCount int) error {
	return p.access.mover.pacer.waitForBytes(ctx, p.access, byteCount)
}

func (p *backfillPacer) WaitUntilResumed(ctx context.Context) error {
	_, err := p.access.mover.Shuffle.View.WaitUntil(ctx, p.isResumed)
	return err
}

func (p *backfillPacer) IsPaused() bool { return !p.isResumed(p.access.mover.Shuffle.View.GetState()) }

// isResumed never holds a reverse copy, because a rollback waits for it. The verification of an abort waits for a forward one.
func (p *backfillPacer) isResumed(state *shardmap.State) bool {
	move := state.Map.Move
	if !p.isForward || move == nil {
		return true
	}
	isAborting := move.Request != nil && !move.Request.IsDone && move.Request.Command == shardmap.CommandAbort
	return (!move.IsPaused || isAborting) && move.GetDiskLevel() == shardmap.DiskNormal
}

// waitForScan is verify.Verifier.WaitForBytes.
func (a *shardAccess) waitForScan(ctx context.Context, byteCount int64) error {
	_, err := a.mover.Shuffle.View.WaitUntil(ctx, func(state *shardmap.State) bool { return !state.Map.Move.IsVerificationPaused() })
	if err != nil {
		return err
	}
	return a.mover.pacer.waitForBytes(ctx, a, int(byteCount/scanCostDivisor))
}

func (m *Mover) getThrottle() shardmap.Throttle {
	return m.Shuffle.View.GetState().Map.Throttle.WithDefaults()
}
