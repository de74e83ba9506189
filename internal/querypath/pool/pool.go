// Package pool keeps bounded sets of connections to the primaries, by shard and
// role. It follows the primaries in the view and maintains their read leases.
package pool

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/recovery"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// internalQueryTimeout limits connecting, and each query that the pool itself sends.
	internalQueryTimeout = 5 * time.Second
	minContendedWait     = 500 * time.Millisecond
	maintenanceInterval  = 500 * time.Millisecond
)

// ErrExhausted means that no connection became free within Options.WaitTimeout.
var ErrExhausted = errors.New("the connection pool is exhausted")

// Options configures a Pool.
type Options struct {
	View *shardmap.View
	// BuildTLSConfig returns the configuration that verifies the managed server at address.
	BuildTLSConfig func(address string) *tls.Config
	// MaxConnectionCount is the limit for each shard and role. It is at least 2.
	MaxConnectionCount int
	// WaitTimeout limits the wait for a heartbeat, and that for a connection while no queued request gets one.
	WaitTimeout time.Duration
	// IdleTimeout is the time after which an unused connection is closed.
	IdleTimeout time.Duration
	Logger      *slog.Logger
}

// Request selects a connection.
type Request struct {
	Shard string
	// User must have been passed to SetKeys.
	User string
	// Login is nil, or keeps a session from continuing as another role with the name User.
	Login *Login
	// SettingsSQL gives a new session the settings that the holder needs. The
	// holder must not change a setting beyond the end of its transaction.
	SettingsSQL string
	// RepeatsSettings runs SettingsSQL also on a session that has it, so that the server checks the privileges for it again.
	RepeatsSettings bool
	// CustomSettings may be nil. Acquire does not retain it.
	CustomSettings *CustomSettings
	// MayHoldLocks is true if the holder can wait for a row lock or for its client.
	// Such requests never get the last connections, which stay free for reads.
	MayHoldLocks bool
	// IsHolder is true if others can be waiting for a connection, a lock or memory that the caller keeps meanwhile; see holder.go.
	// It may be false for a statement that takes its only connections in ascending order of shard name.
	IsHolder bool
	// BecameHolder is nil, or is closed when IsHolder becomes true.
	BecameHolder <-chan struct{}
	// HeldDuration is the time since a holder requested the first of its connections, and StepCount how often it has used one since.
	HeldDuration time.Duration
	StepCount    int
	// Tenant groups the requests that share a limit, which admission.go describes.
	// Zero is exempt, and is for short internal queries. So is a request with IsHolder.
	Tenant uint64
	// IsInTransaction is true if the holder has an open transaction or an advisory lock on another connection. A switchover lets it finish.
	// It implies IsHolder.
	IsInTransaction bool
	// IsDedicated is true if the holder can keep the connection for its whole session.
	// Such connections have a second limit of MaxConnectionCount, so that they delay only each other.
	IsDedicated bool
	// IsShared is true if the holder serves several clients in one round trip. It is served first, within the limit of its Tenant.
	IsShared bool
	// IsSingleton is true for the connection of which the caller holds one for each shard and role. It waits for no other request.
	IsSingleton bool
}

// Key identifies the connections of one role to one shard.
type Key struct{ shard, user string }

// Pool is safe for concurrent use.
type Pool struct {
	ctx     context.Context
	options Options

	mutex      sync.RWMutex
	keys       map[string]*userKeys
	loginTimes map[string]*atomic.Int64
	servers    map[string]*server
	rolePools  map[Key]*rolePool
	// slowStarts has that of each role pool that was closed and has no successor yet.
	slowStarts map[Key]slowStart
	// holds has the switchovers in progress, by shard.
	holds map[string]switchoverHold
}

// New returns a pool that closes all its connections when ctx ends.
func New(ctx context.Context, options Options) *Pool {
	p := &Pool{
		ctx: ctx, options: options, loginTimes: map[string]*atomic.Int64{}, slowStarts: map[Key]slowStart{},
		keys: map[string]*userKeys{}, servers: map[string]*server{}, rolePools: map[Key]*rolePool{}, holds: map[string]switchoverHold{},
	}
	go p.watchState(p.closeDeposedServers)
	go p.watchState((&resizer{pool: p, meanUsedCounts: map[string]float64{}}).resizeRolePools)
	limiter := &burstLimiter{pool: p}
	go p.watchState(func() { limiter.updateLimits(readClock()) })
	go p.watchState(p.applyBudgets)
	go p.watchState(p.startDrains)
	return p
}

// Acquire returns a connection outside a transaction. The caller must Release it.
// An error wraps ErrUnavailable or ErrExhausted, is the cause of ctx, or is the
// *pgwire.Error with which the server refused the role or the settings.
func (p *Pool) Acquire(ctx context.Context, request Request) (*Connection, error) {
	rolePool, err := p.findRolePool(Key{shard: request.Shard, user: request.User})
	if err != nil {
		return nil, err
	}
	if request.Login != nil {
		return rolePool.acquireForLogin(ctx, request)
	}
	return rolePool.acquireConnection(ctx, request)
}

// Preconnect opens, concurrently, a connection of user to each of shards that
// has none. Failures are left for Acquire to report.
func (p *Pool) Preconnect(user string, shards []string) {
	var group sync.WaitGroup
	for _, shard := range shards {
		if rolePool, err := p.findRolePool(Key{shard: shard, user: user}); err == nil && rolePool.countConnections() == 0 {
			group.Go(func() { recovery.Run(p.options.Logger, "dial", func() { rolePool.openIdleConnections(1) }) })
		}
	}
	group.Wait()
}

// IsUnresponsive reports whether a heartbeat of shard is overdue, so that a request to it would probably wait.
func (p *Pool) IsUnresponsive(shard string) bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.servers[shard] != nil && p.servers[shard].isHeartbeatOverdue()
}

// ListContended returns the keys for which a request has waited for at least minContendedWait.
func (p *Pool) ListContended() (keys []Key) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for key, rolePool := range p.rolePools {
		if rolePool.admission.hasWaiterSince(readClock() - minContendedWait) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (p *Pool) copyRolePools() map[Key]*rolePool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return maps.Clone(p.rolePools)
}

func (p *Pool) findRolePool(key Key) (*rolePool, error) {
	p.mutex.RLock()
	existing := p.rolePools[key]
	p.mutex.RUnlock()
	if existing != nil {
		return existing, nil
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.servers[key.shard] == nil {
		state := p.options.View.GetState()
		if p.isHeld(state, key.shard) {
			return nil, newSwitchoverError(key.shard)
		}
		identity, err := findPrimary(state, key.shard)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		p.servers[key.shard] = newServer(p, identity, state.Map.Database)
		p.servers[key.shard].isIndexBypassed = isIndexBypassed(state, key.shard)
	}
	if p.rolePools[key] == nil {
		p.rolePools[key] = newRolePool(p.servers[key.shard], key.user)
		p.rolePools[key].slowStart = p.slowStarts[key]
		delete(p.slowStarts, key)
		p.rolePools[key].definition.loginTime = p.getLoginTime(key.user)
		p.rolePools[key].definition.user = p.getUserKeys(key.user)
	}
	return p.rolePools[key], nil
}

// watchState calls update after each change of the view, and periodically.
func (p *Pool) watchState(update func()) {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for p.ctx.Err() == nil {
		_, replaced := p.options.View.WatchState()
		update()
		select {
		case <-replaced:
		case <-ticker.C:
		case <-p.ctx.Done():
		}
	}
}

func (p *Pool) closeDeposedServers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := p.options.View.GetState()
	for shard, server := range p.servers {
		if current, err := findPrimary(state, shard); err != nil || current != server.primary {
			server.cancel(fmt.Errorf("%s is no longer the primary of shard %s in term %d", server.address, shard, server.term))
			delete(p.servers, shard)
		} else if isBypassed := isIndexBypassed(state, shard); isBypassed && !server.isIndexBypassed {
			server.cancel(fmt.Errorf("shard %s owns no range, and has stopped answering", shard))
			delete(p.servers, shard)
		} else {
			server.isIndexBypassed = isBypassed
		}
	}
	p.deleteClosedRolePools()
}

// isIndexBypassed reports whether no request needs shard, so that those that already wait for it should be repeated.
func isIndexBypassed(state *shardmap.State, shard string) bool {
	return state.Map != nil && state.Map.Move.GetOutageStage(shard) == shardmap.OutageQueued
}

// deleteClosedRolePools requires mutex.
func (p *Pool) deleteClosedRolePools() {
	for key, rolePool := range p.rolePools {
		if rolePool.server.ctx.Err() != nil {
			p.slowStarts[key] = newSlowStart(rolePool.admission)
			delete(p.rolePools, key)
		}
	}
}
