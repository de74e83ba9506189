package mover

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/time/rate"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/throttle"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

const (
	// burstDuration is the unused rate that a reader may catch up on, as after a late timer.
	burstDuration = 5 * time.Millisecond
	// maxStepBytes and maxStepDuration limit one reservation, which is not shortened when the rate rises, and is metered only at its end.
	maxStepBytes, maxStepDuration = 128 << 10, 50 * time.Millisecond
	// A probe starts probeSpacingFactor times its latency after the previous one, within the bounds, since a slow commit is also a costly one.
	probeSpacingFactor               = 4
	minProbeSpacing, maxProbeSpacing = throttle.Interval / 10, throttle.Interval / 5
	// probeLinger is how long after the last step the probes continue.
	probeLinger = 3 * throttle.Interval
	// assignmentDuration is how long a rate holds. Without the leading controller's next one, the host runs at the floor.
	assignmentDuration = 2 * time.Second
	// maxLatencyCount bounds the probes that are kept while no controller collects them.
	maxLatencyCount = 100
	// scanCostDivisor is the cost of copying a byte to three replicas over that of checksumming it.
	scanCostDivisor = 16
)

// pacer limits the backfill and the verification of all shards of a host, at the rate that the leading controller
// assigns. For that it times commits on a shard that is being read, which queue for the same disks and cores as the application's.
type pacer struct {
	limiter   *rate.Limiter
	sentBytes atomic.Int64
	stepTime  atomic.Pointer[time.Time]
	// The bytes of changes in this interval that the host has sent to inboxes, and stored in its own.
	inboxSentBytes, inboxStoredBytes atomic.Int64
	failovers                        throttle.FailoverWatch
	// turn is held while a reservation waits, so that all later ones get the newest rate.
	turn chan struct{}

	mutex     sync.Mutex
	isProbing bool
	// assignedRate is the rate that the leading controller chose at assignTime.
	assignedRate float64
	assignTime   time.Time
	// commitNanoseconds has the probes of this interval, and commitStartTime the start of the running one, or zero.
	commitNanoseconds []int64
	commitStartTime   time.Time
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
		stepBytes := min(byteCount, p.prepareStep(ctx, access))
		if err := p.limiter.WaitN(ctx, stepBytes); err != nil {
			return err
		}
		p.sentBytes.Add(int64(stepBytes))
		access.mover.pacerMeter.RecordStep(startTime, time.Now(), stepBytes)
		byteCount -= stepBytes
	}
	return nil
}

// prepareStep applies the newest limits and rate, and makes sure that a shard is probed. It returns the size of a step.
func (p *pacer) prepareStep(ctx context.Context, access *shardAccess) (stepBytes int) {
	limits := access.mover.getThrottle()
	p.stepTime.Store(new(time.Now()))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isProbing && limits.MinRate < limits.MaxRate {
		p.isProbing = true
		go p.probeCommits(context.WithoutCancel(ctx), access)
	}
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

func (p *pacer) isBusy() bool { return time.Since(*p.stepTime.Load()) < probeLinger }

// probeCommits ends when the host is idle or access fails. The next step then picks its own shard.
func (p *pacer) probeCommits(ctx context.Context, access *shardAccess) {
	defer func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isProbing = false
	}()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for p.isBusy() && timeutil.Sleep(ctx, throttle.Interval) == nil {
			continue
		}
		cancel()
	}()
	conn, err := pgx.ConnectConfig(ctx, access.config)
	if err != nil {
		_ = timeutil.Sleep(ctx, throttle.Interval) // The reader reports the failure of its own connections.
		return
	}
	defer conn.Close(ctx)
	for {
		latency, err := p.measureCommit(ctx, conn)
		if err != nil || timeutil.Sleep(ctx, min(max(probeSpacingFactor*latency, minProbeSpacing), maxProbeSpacing)-latency) != nil {
			return
		}
	}
}

func (p *pacer) measureCommit(ctx context.Context, conn *pgx.Conn) (time.Duration, error) {
	p.mutex.Lock()
	p.commitStartTime = time.Now()
	p.mutex.Unlock()
	_, err := fence.EmitBarrier(ctx, conn)

	p.mutex.Lock()
	defer p.mutex.Unlock()
	latency := time.Since(p.commitStartTime)
	if p.commitStartTime = (time.Time{}); err == nil && len(p.commitNanoseconds) < maxLatencyCount {
		p.commitNanoseconds = append(p.commitNanoseconds, int64(latency))
	}
	return latency, err
}

// takeReport describes the interval since the last call, and begins the next at bytesPerSecond.
func (p *pacer) takeReport(bytesPerSecond float64) *moverpb.PaceReport {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	seconds := time.Since(p.assignTime).Seconds()
	report := &moverpb.PaceReport{
		IsBusy: p.isBusy(), CommitNanoseconds: p.commitNanoseconds, SentBytesPerSecond: float64(p.sentBytes.Swap(0)) / seconds,
		// The stored bytes tell a host with idle sources of a hot source elsewhere.
		InboxBytesPerSecond: float64(max(p.inboxSentBytes.Swap(0), p.inboxStoredBytes.Swap(0))) / seconds,
	}
	if len(report.GetCommitNanoseconds()) == 0 && !p.commitStartTime.IsZero() { // A stall must not look like a lack of samples.
		report.CommitNanoseconds = []int64{int64(time.Since(p.commitStartTime))}
	}
	p.assignedRate, p.assignTime, p.commitNanoseconds = bytesPerSecond, time.Now(), nil
	return report
}

func (s *moverServer) RunPaceInterval(ctx context.Context, request *moverpb.PaceRequest) (*moverpb.PaceReport, error) {
	m := s.mover
	m.pacer.takeReport(request.GetBytesPerSecond())
	if err := timeutil.Sleep(ctx, throttle.Interval); err != nil {
		return nil, err
	}
	report := m.pacer.takeReport(request.GetBytesPerSecond())
	report.MachineId, _ = readMachineID() // Without it, the controller compares addresses.
	for job := range m.scanJobs.Range {
		report.RemainingBytes += job.(*scanJob).getProgress().GetRemainingCost()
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

// WaitUntilResumed never holds a reverse copy, because a rollback waits for it. The verification of an abort waits for a forward one.
func (p *backfillPacer) WaitUntilResumed(ctx context.Context) error {
	_, err := p.access.mover.Shuffle.View.WaitUntil(ctx, func(state *shardmap.State) bool {
		move := state.Map.Move
		if !p.isForward || move == nil {
			return true
		}
		isAborting := move.Request != nil && !move.Request.IsDone && move.Request.Command == shardmap.CommandAbort
		return (!move.IsPaused || isAborting) && move.GetDiskLevel() == shardmap.DiskNormal
	})
	return err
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
