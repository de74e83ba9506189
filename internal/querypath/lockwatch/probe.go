package lockwatch

import (
	"context"
	"crypto/rand"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/shard/adminquery"
	"github.com/pgrekey/pgrekey/internal/shard/lockprobe"
)

const (
	probeTimeout = 2 * time.Second
	// probeIdleTimeout is the time without a published backend after which a probe stops.
	probeIdleTimeout = 5 * time.Second
)

type probeResult struct {
	startTime time.Time
	edges     []lockprobe.Edge
}

// shardProbe has its own goroutine, so that a silent shard delays no other.
type shardProbe struct {
	monitor  *Monitor
	shard    string
	requests chan lockprobe.Request
	result   atomic.Pointer[probeResult]
	// useTime belongs to the caller of submitRequest.
	useTime time.Time

	// sessionID is that of each lockprobe.Request.
	sessionID        string
	hasPublishedKeys bool
}

// submitRequest replaces a request that has not begun. After probeIdleTimeout it stops the probe instead, and returns false.
func (p *shardProbe) submitRequest(request lockprobe.Request) bool {
	if len(request.Keys) > 0 {
		p.useTime = time.Now()
	} else if time.Since(p.useTime) > probeIdleTimeout {
		close(p.requests)
		return false
	}
	select {
	case <-p.requests:
	default:
	}
	p.requests <- request
	return true
}

func (p *shardProbe) run(ctx context.Context) {
	p.sessionID = rand.Text()
	for {
		select {
		case <-ctx.Done():
			return
		case request, isOpen := <-p.requests:
			if !isOpen {
				return
			}
			if err := p.executeRequest(ctx, request); err != nil {
				p.monitor.Logger.Debug("cannot check the lock waits", "shard", p.shard, "error", err)
			}
		}
	}
}

func (p *shardProbe) executeRequest(ctx context.Context, request lockprobe.Request) error {
	if len(request.Keys) == 0 && !p.hasPublishedKeys {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request.SessionID = p.sessionID
	startTime := time.Now()
	result, err := p.monitor.RunQuery(ctx, adminquery.Request{Kind: adminquery.KindLockProbe, Shard: p.shard, LockProbe: request})
	p.hasPublishedKeys = err == nil && len(request.Keys) > 0
	p.result.Store(&probeResult{startTime: startTime, edges: result.LockProbe.Edges})
	if result.LockProbe.HasTerminatedHolder {
		p.monitor.Logger.Warn("terminating a write to a reference table whose router does not respond", "shard", p.shard)
	}
	return err
}
