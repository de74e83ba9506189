package mover

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/time/rate"

	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/throttle"
	"github.com/pgrekey/pgrekey/internal/timeutil"
)

const (
	// burstDuration is the unused rate that a reader may catch up on, as after a late timer.
	burstDuration = 5 * time.Millisecond
	// stepBytes is the most that one reservation takes, since a reservation is not shortened when the rate rises.
	stepBytes = 128 << 10
	// A probe starts probeSpacingFactor times its latency after the previous one, within the bounds, since a slow commit is also a costly one.
	probeSpacingFactor               = 4
	minProbeSpacing, maxProbeSpacing = throttle.Interval / 10, throttle.Interval / 5
	// probeLinger is how long after the last step the probes continue.
	probeLinger = 3 * throttle.Interval
	// scanCostDivisor is the cost of copying a byte to three replicas over that of checksumming it.
	scanCostDivisor = 16
)

// pacer limits the backfill and the verification of all shards of a host. It times commits
// on a shard that is being read, which queue for the same disks and cores as the application's.
type pacer struct {
	limiter   *rate.Limiter
	sentBytes atomic.Int64
	stepTime  atomic.Pointer[time.Time]
	// The bytes of changes since adjustTime that the host has sent to inboxes, and stored in its own.
	inboxSentBytes, inboxStoredBytes atomic.Int64
	// turn is held while a reservation waits, so that all later ones get the newest rate.
	turn chan struct{}

	mutex      sync.Mutex
	controller *throttle.Controller
	isProbing  bool
	// latencies has the probes since adjustTime.
	latencies  []time.Duration
	adjustTime time.Time
}

func newPacer() *pacer {
	return &pacer{controller: throttle.NewController(), limiter: rate.NewLimiter(0, stepBytes), turn: make(chan struct{}, 1)}
}

// waitForBytes returns when w may process byteCount more bytes.
func (p *pacer) waitForBytes(ctx context.Context, w *shardWorkers, byteCount int) error {
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for ; byteCount > 0; byteCount -= stepBytes {
		startTime := time.Now()
		p.prepareStep(ctx, w)
		if err := p.limiter.WaitN(ctx, min(byteCount, stepBytes)); err != nil {
			return err
		}
		p.sentBytes.Add(int64(min(byteCount, stepBytes)))
		w.mover.pacerMeter.RecordStep(startTime, time.Now(), min(byteCount, stepBytes))
	}
	return nil
}

// prepareStep applies the newest limits and rate, and makes sure that a shard is probed.
func (p *pacer) prepareStep(ctx context.Context, w *shardWorkers) {
	limits := w.mover.getThrottle()
	p.stepTime.Store(new(time.Now()))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isProbing && limits.MinRate < limits.MaxRate {
		p.isProbing = true
		p.restartIfIdle()
		go p.probeCommits(context.WithoutCancel(ctx), w)
	}
	p.controller.SetLimits(limits)
	p.limiter.SetLimit(rate.Limit(p.controller.GetRate()))
	p.limiter.SetBurst(max(stepBytes, int(p.controller.GetRate()*burstDuration.Seconds())))
}

// restartIfIdle discards the rate of work that has ended. The caller holds p.mutex.
func (p *pacer) restartIfIdle() {
	if time.Since(p.adjustTime) > probeLinger {
		p.controller.Restart()
		p.takeInboxBytes()
		p.latencies, p.adjustTime = nil, time.Now()
	}
}

// probeCommits ends when the host is idle or w fails. The next step then picks its own shard.
func (p *pacer) probeCommits(ctx context.Context, w *shardWorkers) {
	defer func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isProbing = false
	}()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for time.Since(*p.stepTime.Load()) < probeLinger && timeutil.Sleep(ctx, throttle.Interval) == nil {
			continue
		}
		cancel()
	}()
	conn, err := pgx.ConnectConfig(ctx, w.config)
	if err != nil {
		_ = timeutil.Sleep(ctx, throttle.Interval) // The reader reports the failure of its own connections.
		return
	}
	defer conn.Close(ctx)
	for startTime := time.Now(); ; startTime = time.Now() {
		if _, err := fence.EmitBarrier(ctx, conn); err != nil {
			return
		}
		latency := time.Since(startTime)
		p.recordLatency(latency, w.mover.hasDefaultMinRate())
		if timeutil.Sleep(ctx, min(max(probeSpacingFactor*latency, minProbeSpacing), maxProbeSpacing)-latency) != nil {
			return
		}
	}
}

// takeInboxBytes resets both counters. The stored bytes tell a host with idle sources of a hot source elsewhere.
func (p *pacer) takeInboxBytes() int64 {
	return max(p.inboxSentBytes.Swap(0), p.inboxStoredBytes.Swap(0))
}

func (p *pacer) recordLatency(latency time.Duration, followsInboxRate bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.latencies = append(p.latencies, latency)
	if elapsed := now.Sub(p.adjustTime); elapsed >= throttle.Interval {
		scaleToInterval := func(byteCount int64) int64 { return byteCount * int64(throttle.Interval) / int64(elapsed) }
		inboxBytes := p.takeInboxBytes()
		if !followsInboxRate {
			inboxBytes = 0
		}
		p.controller.RecordInboxBytes(scaleToInterval(inboxBytes))
		p.controller.AdjustRate(now, p.latencies, scaleToInterval(p.sentBytes.Swap(0)))
		p.latencies, p.adjustTime = p.latencies[:0], now
	}
}

// readerPacer implements source.Pacer for one shard.
type readerPacer struct {
	workers   *shardWorkers
	isForward bool
}

func (r *readerPacer) WaitForBytes(ctx context.Context, byteCount int) error {
	return r.workers.mover.pacer.waitForBytes(ctx, r.workers, byteCount)
}

func (r *readerPacer) RecordInboxBytes(byteCount int64) {
	r.workers.mover.pacer.inboxSentBytes.Add(byteCount)
}

// WaitUntilResumed never holds a reverse copy, because a rollback waits for it.
func (r *readerPacer) WaitUntilResumed(ctx context.Context) error {
	_, err := r.workers.mover.Shuffle.View.WaitUntil(ctx, func(state *shardmap.State) bool {
		move := state.Map.Move
		return !r.isForward || move == nil || !move.IsPaused && move.GetDiskLevel() == shardmap.DiskNormal
	})
	return err
}

func (r *readerPacer) GetMaxSnapshotAge() time.Duration {
	return r.workers.mover.getThrottle().MaxSnapshotAge
}

// waitForScan is verify.Session.WaitForBytes.
func (w *shardWorkers) waitForScan(ctx context.Context, byteCount int64) error {
	return w.mover.pacer.waitForBytes(ctx, w, int(byteCount/scanCostDivisor))
}

func (m *Mover) getThrottle() shardmap.Throttle {
	return m.Shuffle.View.GetState().Map.Throttle.WithDefaults()
}

// hasDefaultMinRate reports whether the operator has left the floor to the agents.
func (m *Mover) hasDefaultMinRate() bool { return m.Shuffle.View.GetState().Map.Throttle.MinRate == 0 }
