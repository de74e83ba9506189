package pool

import (
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// primary identifies the primary of one shard in one term.
type primary struct {
	shard, address string
	term           int64
	// login is the zero value for a managed shard.
	login auth.Login
	// mayLackPostmasterCheck is true for an attached shard whose failover must lose no commit that a client has read.
	mayLackPostmasterCheck bool
	// hasSynchronousFailover is true for any shard whose failover must lose no such commit.
	hasSynchronousFailover bool
}

func findPrimary(state *shardmap.State, shard string) (primary, error) {
	address, err := state.FindPrimaryAddress(shard)
	if err != nil {
		return primary{}, err
	}
	group := state.Groups[shard]
	if group.Election != nil {
		return primary{}, fmt.Errorf("shard %s is electing a primary in term %d", shard, group.Term)
	}
	if group.NeedsRepair {
		return primary{}, fmt.Errorf("shard %s can have lost commits, and serves once the leading controller has repaired it; see `pgrekey cluster status`", shard)
	}
	if attachment := group.Attachment; attachment != nil {
		// The term also increases when another agent takes over, which must not end the sessions.
		return primary{
			shard: shard, address: address, term: int64(attachment.Timeline), login: attachment.Login,
			mayLackPostmasterCheck: !attachment.AllowsAsynchronousFailover, hasSynchronousFailover: !attachment.AllowsAsynchronousFailover,
		}, nil
	}
	return primary{shard: shard, address: address, term: group.Term, hasSynchronousFailover: group.CountSynchronousStandbys() > 0}, nil
}

// server has the connections and the lease of one primary.
type server struct {
	primary
	pool         *Pool
	database     string
	getTLSConfig func() *tls.Config
	// ctx ends when the primary is deposed or the pool is closed.
	ctx    context.Context
	cancel context.CancelCauseFunc

	// lease is that of the most recent heartbeat. It changes only under mutex.
	lease atomic.Pointer[lease]
	// revocationTime is the readClock of the last revokeLease. It requires mutex.
	revocationTime time.Duration
	// needsRowAge is true once the server has been unable to report exposed commits.
	needsRowAge atomic.Bool
	// canHideWarnings is the result of the last checkLogLevels, and nextLogLevelCheckTime a value of readClock.
	canHideWarnings       atomic.Bool
	nextLogLevelCheckTime atomic.Int64
	lastLogReport         atomic.Pointer[logReport]
	sessionCount          atomic.Pointer[sessionCount]
	// connectionCount is the number of connections that have logged in.
	connectionCount atomic.Int64
	// congestionEndTime is a value of readClock.
	congestionEndTime atomic.Int64
	// drainState changes only under Pool.mutex.
	drainState atomic.Int32
	// lastUseTime is a value of readClock.
	lastUseTime atomic.Int64
	isUsed      chan struct{}
	// isHeartbeatRequested makes the next heartbeat due at once.
	isHeartbeatRequested chan struct{}
	// renewalStartTime is the value of readClock at the first heartbeat since the last successful one, or 0.
	renewalStartTime atomic.Int64
	// lastDialedPool has the role that heartbeats connect as: the last one that the server accepted.
	lastDialedPool  atomic.Pointer[rolePool]
	startHeartbeats func()

	mutex        sync.Mutex
	leaseRenewed chan struct{}
	connections  map[*Connection]struct{}
	// isIndexBypassed is the last result of that function. Pool.mutex guards it.
	isIndexBypassed bool
}

func newServer(pool *Pool, identity primary, database string) *server {
	s := &server{
		primary: identity, pool: pool, database: database,
		getTLSConfig: sync.OnceValue(func() *tls.Config {
			if host, _, err := net.SplitHostPort(identity.address); err == nil && identity.login != (auth.Login{}) {
				return identity.login.BuildTLSConfig(host)
			}
			return pool.options.BuildTLSConfig(identity.address)
		}),
		isUsed:               make(chan struct{}, 1),
		isHeartbeatRequested: make(chan struct{}, 1),
		leaseRenewed:         make(chan struct{}),
		connections:          map[*Connection]struct{}{},
	}
	s.ctx, s.cancel = context.WithCancelCause(pool.ctx)
	s.lease.Store(&lease{})
	s.lastUseTime.Store(int64(-recentUseDuration))
	s.startHeartbeats = sync.OnceFunc(func() { go s.runHeartbeats() })
	context.AfterFunc(s.ctx, s.interruptConnections)
	return s
}

func (s *server) addConnection(connection *Connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connections[connection] = struct{}{}
	if s.ctx.Err() != nil {
		connection.Interrupt()
	}
}

// countConnection follows the login of connection.
func (s *server) countConnection(connection *Connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	connection.isCounted = true
	s.connectionCount.Add(1)
	connection.owner.openCount.Add(1)
}

func (s *server) removeConnection(connection *Connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, connection)
	if connection.isCounted {
		connection.isCounted = false
		s.connectionCount.Add(-1)
		connection.owner.openCount.Add(-1)
	}
}

// interruptConnections unblocks the requests that wait for a silent primary.
func (s *server) interruptConnections() {
	s.mutex.Lock()
	connections := slices.Collect(maps.Keys(s.connections))
	s.mutex.Unlock()
	for _, connection := range connections {
		connection.Interrupt()
	}
}
