package mover

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/time/rate"

	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/throttle"
)

const (
	// burstBytes is small, since a reservation at a low rate is not shortened when the operator raises the rate.
	burstBytes    = 256 << 10
	probeInterval = throttle.Interval / 4
	// probeLinger is how long after its last chunk a shard is still probed.
	probeLinger = 2 * time.Second
)

// pacer limits the backfill of all readers of a host. It times commits on the shards
// that are being read, which queue for the same disks and cores as the application's.
type pacer struct {
	limiter   *rate.Limiter
	sentBytes atomic.Int64

	mutex      sync.Mutex
	controller *throttle.Controller
	// latencies has the probes since adjustTime.
	latencies  []time.Duration
	adjustTime time.Time
	// prober is the shard that is probed, or nil.
	prober *shardWorkers
}

func newPacer() *pacer {
	return &pacer{controller: throttle.NewController(), limiter: rate.NewLimiter(0, burstBytes)}
}

// readerPacer implements source.Pacer for one shard.
type readerPacer struct {
	workers   *shardWorkers
	isForward bool
}

func (r *readerPacer) WaitForBytes(ctx context.Context, byteCount int) error {
	return r.workers.mover.pacer.waitForBytes(ctx, r.workers, byteCount)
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

func (m *Mover) getThrottle() shardmap.Throttle {
	return m.Shuffle.View.GetState().Map.Throttle.WithDefaults()
}

// waitForBytes returns when the reader of w may send byteCount more bytes.
func (p *pacer) waitForBytes(ctx context.Context, w *shardWorkers, byteCount int) error {
	w.paceTime.Store(new(time.Now()))
	p.mutex.Lock()
	if p.prober == nil {
		p.prober = w
		go p.probeCommits(ctx, w)
	}
	p.mutex.Unlock()
	for ; byteCount > 0; byteCount -= burstBytes {
		p.applyLimits(w.mover.getThrottle())
		if err := p.limiter.WaitN(ctx, min(byteCount, burstBytes)); err != nil {
			return err
		}
		p.sentBytes.Add(int64(min(byteCount, burstBytes)))
	}
	return nil
}

func (p *pacer) applyLimits(limits shardmap.Throttle) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.controller.SetLimits(limits)
	p.limiter.SetLimit(rate.Limit(p.controller.GetRate()))
}

// probeCommits ends when the shard's backfill does, and the next call of waitForBytes picks another shard.
func (p *pacer) probeCommits(ctx context.Context, w *shardWorkers) {
	defer func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.prober = nil
	}()
	conn, err := pgx.ConnectConfig(ctx, w.config)
	if err != nil {
		time.Sleep(throttle.Interval) // The reader reports the failure of its own connections.
		return
	}
	defer conn.Close(ctx)
	for time.Since(*w.paceTime.Load()) < probeLinger {
		startTime := time.Now()
		if _, err := fence.EmitBarrier(ctx, conn); err != nil {
			return
		}
		p.recordLatency(time.Since(startTime))
		time.Sleep(time.Until(startTime.Add(probeInterval)))
	}
}

func (p *pacer) recordLatency(latency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.latencies = append(p.latencies, latency)
	elapsed := time.Since(p.adjustTime)
	if elapsed < throttle.Interval {
		return
	}
	p.controller.AdjustRate(slices.Max(p.latencies), p.sentBytes.Swap(0)*int64(throttle.Interval)/int64(elapsed))
	p.limiter.SetLimit(rate.Limit(p.controller.GetRate()))
	p.latencies, p.adjustTime = p.latencies[:0], time.Now()
}
