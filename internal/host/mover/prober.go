package mover

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/throttle"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

const (
	// A probe starts probeSpacingFactor times its latency after the previous one, within the bounds, since a slow commit is also a costly one.
	probeSpacingFactor               = 4
	minProbeSpacing, maxProbeSpacing = throttle.Interval / 10, throttle.Interval / 5
	// probeLinger is how long after the controller's last request the probes continue. It covers the wait for a silent agent.
	probeLinger = 5 * throttle.Interval
)

// commitProber times commits on the serving shard that the leading controller names. They queue
// for the same disks and cores as the application's. The zero value is idle, and it is safe for concurrent use.
type commitProber struct {
	mutex sync.Mutex
	// shard is empty unless a goroutine probes it. That one ends when expiry fires.
	shard  string
	expiry *time.Timer
	// commitNanoseconds has the probes of this interval, and commitStartTime the start of the running one, or zero.
	commitNanoseconds []int64
	commitStartTime   time.Time
}

// beginInterval discards earlier results. The probes of shard, which may be empty, begin when those of another one have expired.
func (p *commitProber) beginInterval(ctx context.Context, m *Mover, shard string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.commitNanoseconds = nil
	if p.shard != "" {
		if p.shard == shard {
			p.expiry.Reset(probeLinger)
		}
		return
	}
	state := m.Shuffle.View.GetState()
	if group := state.Groups[shard]; state.Map == nil || group == nil || !group.HasPrimary() || group.GetAgentHost() != m.Host {
		return
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	p.shard, p.expiry = shard, time.AfterFunc(probeLinger, cancel)
	go func() {
		access := newShardAccess(m, state, shard)
		defer access.close()
		p.probeCommits(ctx, access.config)
		cancel()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.shard = ""
	}()
}

// probeCommits returns when ctx ends or the connection fails.
func (p *commitProber) probeCommits(ctx context.Context, config *pgx.ConnConfig) {
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil { // The shard's reader reports the failure of its own connections.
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

func (p *commitProber) measureCommit(ctx context.Context, conn *pgx.Conn) (time.Duration, error) {
	p.mutex.Lock()
	p.commitStartTime = time.Now()
	p.mutex.Unlock()
	_, err := fence.EmitBarrier(ctx, conn)

	p.mutex.Lock()
	defer p.mutex.Unlock()
	latency := time.Since(p.commitStartTime)
	if p.commitStartTime = (time.Time{}); err == nil {
		p.commitNanoseconds = append(p.commitNanoseconds, int64(latency))
	}
	return latency, err
}

// takeLatencies returns the nanoseconds of the probes since beginInterval.
func (p *commitProber) takeLatencies() (nanoseconds []int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	nanoseconds, p.commitNanoseconds = p.commitNanoseconds, nil
	if len(nanoseconds) == 0 && !p.commitStartTime.IsZero() { // A stall must not look like a lack of samples.
		return []int64{int64(time.Since(p.commitStartTime))}
	}
	return nanoseconds
}
