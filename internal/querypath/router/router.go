// Package router serves the PostgreSQL protocol to applications and runs their
// statements on the shards that own the rows.
//
// One goroutine serves each client. It sends a statement to a shard as one batch
// that includes the fence assertion, and holds back the reply until it is known
// to be valid, so that a refused statement can be retried unnoticed.
package router

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/memory"
	"github.com/pgrekey/pgrekey/internal/base/monitoring"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/querypath/listen"
	"github.com/pgrekey/pgrekey/internal/querypath/lockwatch"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/shard/adminquery"
	"github.com/pgrekey/pgrekey/internal/shard/lockprobe"
	"github.com/pgrekey/pgrekey/internal/sql/shadow"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// The defaults of Options.
const (
	defaultMaxClientCount          = 10000
	DefaultMaxShardConnectionCount = 48
	DefaultMemoryBudgetBytes       = 2 << 30
	defaultHoldTimeout             = 10 * time.Second
)

// The fixed limits.
const (
	maxMessageBytes        = 256 << 20
	maxStartupMessageBytes = 10000
	// maxBufferedResultBytes limits a result that cannot be streamed to the client. pgrekey.end_departures has the same limit.
	maxBufferedResultBytes = 64 << 20
	// maxNamedObjectCount limits the named statements of a session, and also its named portals.
	maxNamedObjectCount = 10000

	startupTimeout        = 30 * time.Second
	connectionIdleTimeout = 30 * time.Second
	acceptRetryDelay      = 50 * time.Millisecond
)

// Options configures a router. A limit that is zero has its default value.
type Options struct {
	Listener net.Listener
	// AdminListener gets the HTTPS server of admin.go. It may be nil.
	AdminListener net.Listener
	// Monitoring gets the metrics and the readiness check. It may be nil.
	Monitoring *monitoring.Endpoint
	View       *shardmap.View
	// Store records migrations. Nothing else waits for it.
	Store       shardmap.MapStore
	Credentials *auth.Credentials
	Connector   *postgres.Connector
	Logger      *slog.Logger
	// QueryController replaces the administrator's connections if Credentials.IsRouterOnly is true.
	QueryController adminquery.RunFunc
	// GetCertificate returns the certificate for clients. If it is nil, they get that of Credentials.
	GetCertificate func(*tls.ClientHelloInfo) (*tls.Certificate, error)

	// MaxClientCount limits the client connections.
	MaxClientCount int
	// MaxShardConnectionCount limits the pooled connections of one role to one shard. It is at least 2.
	MaxShardConnectionCount int
	// MaxHeldRequestCount limits the requests that wait for a cut or a failover. The default is MaxClientCount.
	MaxHeldRequestCount int
	// HoldTimeout limits the wait of one request for a cut, a failover or a free connection.
	HoldTimeout time.Duration
	// MemoryBudgetBytes limits the memory that grows with the size of statements and results, over all sessions.
	MemoryBudgetBytes int
	// DrainTimeout limits the time that sessions get to finish after the end of Run's context. With zero they get none.
	DrainTimeout time.Duration
	// BatchesEveryRead makes point reads wait for a batch also while their shard is idle. That only adds
	// latency (journal/decisions/router-speed.md), so it is for tests, which cannot rely on reaching a high rate.
	BatchesEveryRead bool

	// lockSessions is set by newRouter.
	lockSessions *lockprobe.Sessions
}

// router has the state that all sessions share.
type router struct {
	Options
	writerAdmission writerAdmission
	pool            *pool.Pool
	planner         *sqlroute.Planner
	plans           planLedger
	recorder        *shadow.Recorder
	verifiers       *verifierCache
	environments    *lru.Cache[environmentKey, *txn.Environment]
	tlsConfig       *tls.Config
	renumberings    renumberings
	// hasDefinitions is closed once the planner knows the views and functions.
	hasDefinitions chan struct{}
	// definitionsVersion is the shardmap.Map.SchemaVersion that they have at least.
	definitionsVersion atomic.Int64
	// definitionsReadTime is when their read began, as a time.Time.
	definitionsReadTime atomic.Value
	// definitionsRequests has an element if a shard has reported a later version, or a statement needs a new read.
	definitionsRequests chan struct{}
	// changedShard is the shard that has last reported other definitions, or nil.
	changedShard atomic.Pointer[string]
	objectChecks objectChecks
	schemaChange atomic.Pointer[schemaChange]
	// oidMaps has a *cachedOIDMap for each shard.
	oidMaps    sync.Map
	readQueues readQueues
	samples    statementSamples

	metrics *requestMetrics
	// meter is nil outside a move, and readMirror unless `reshard mirror` is running.
	meter      atomic.Pointer[moveMeter]
	readMirror atomic.Pointer[readMirror]

	settingRegistry settingRegistry
	sentinelKeys    sentinelKeys
	// shardSecrets has the result of routerproof.RegisterSecret, by shard.
	shardSecrets      sync.Map
	secretLoads       singleflight.Group
	finishedCommits   finishedCommits
	commitDigests     commitDigests
	lookupCache       *lookupCache
	readAheadSlots    readAheadSlots
	searchCounts      searchCounts
	lostCommits       lostCommits
	staleMapTimer     staleMapTimer
	lockMonitor       *lockwatch.Monitor
	listenService     *listen.Service
	contentionHistory contentionHistory
	writeHolder       writeHolder
	turnGates         turnGates

	clientCount, heldRequestCount atomic.Int64
	// cursorBytes is cursorFile.usedBytes.
	cursorBytes atomic.Int64
	// rowReturnHistory gives each write of a transaction a savepoint, so that it can be repeated; see rowreturn.go.
	rowReturnHistory rowReturnHistory
	startTime        time.Time
	// drainStartTime is a value of readClock, or 0 before the shutdown.
	drainStartTime  atomic.Int64
	stallScanNumber atomic.Int64
	// schemaSerial is the GetSchemaSerial of planner at the last scan of staleplan.go.
	schemaSerial atomic.Int64

	mutex         sync.Mutex
	sessions      map[uint32]*session
	lastProcessID uint32
}

// Run accepts clients until acceptCtx ends, and then drains them. options.View must stay
// current until Run returns. It closes options.Listener and every connection before that.
func Run(acceptCtx context.Context, options Options) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(context.WithoutCancel(acceptCtx))
	defer cancel()
	defer options.Listener.Close()
	defer context.AfterFunc(acceptCtx, func() { _ = options.Listener.Close() })() // Accept reports the result.

	r := newRouter(ctx, options)
	goroutines.Go(func() { r.runBlockerRollback(ctx) })
	goroutines.Go(func() { r.runStallScans(ctx) })
	goroutines.Go(func() { r.runStalePlanScans(ctx) })
	goroutines.Go(func() {
		defer r.lockSessions.Close()
		r.lockMonitor.Run(ctx)
	})
	goroutines.Go(func() { r.runDefinitionsRefresh(ctx) })
	goroutines.Go(func() { r.runSecretPrefetch(ctx) })
	goroutines.Go(func() { r.verifiers.runPrefetch(ctx) })
	goroutines.Go(func() { r.runRenumberingRefresh(ctx) })
	if r.AdminListener != nil {
		goroutines.Go(func() { r.serveAdmin(ctx) })
	}
	if r.Monitoring != nil {
		r.registerMonitoring(acceptCtx)
	}
	goroutines.Go(func() { r.runRecorderRotation(ctx) })
	goroutines.Go(func() { r.runWarmUp(ctx) })
	goroutines.Go(func() { r.runMeterUpdates(ctx) })
	for {
		client, err := options.Listener.Accept()
		switch {
		case err == nil:
			isOverLimit := r.clientCount.Add(1) > int64(r.MaxClientCount)
			goroutines.Go(func() {
				defer r.clientCount.Add(-1)
				r.serveClient(ctx, client, isOverLimit)
			})
		case acceptCtx.Err() != nil:
			if r.DrainTimeout > 0 {
				r.drainSessions()
			}
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept a client on %s: %w", options.Listener.Addr(), err)
		default:
			r.Logger.Warn("cannot accept a client", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func newRouter(ctx context.Context, options Options) *router {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.MaxClientCount = cmp.Or(options.MaxClientCount, defaultMaxClientCount)
	options.MaxShardConnectionCount = max(2, cmp.Or(options.MaxShardConnectionCount, DefaultMaxShardConnectionCount))
	options.MaxHeldRequestCount = cmp.Or(options.MaxHeldRequestCount, options.MaxClientCount)
	options.HoldTimeout = cmp.Or(options.HoldTimeout, defaultHoldTimeout)
	options.MemoryBudgetBytes = cmp.Or(options.MemoryBudgetBytes, DefaultMemoryBudgetBytes)
	options.lockSessions = &lockprobe.Sessions{}
	halfBudgetBytes, memoryTimeout := options.MemoryBudgetBytes/2, memoryWaitFactor*options.HoldTimeout
	r := &router{
		lookupCache: &lookupCache{},
		lockMonitor: &lockwatch.Monitor{RunQuery: options.queryAsAdministrator, Logger: options.Logger},

		Options:             options,
		startTime:           time.Now(),
		metrics:             &requestMetrics{},
		planner:             sqlroute.NewLimitedPlanner(halfBudgetBytes, memoryTimeout),
		plans:               planLedger{budget: memory.NewBudget(halfBudgetBytes, memoryTimeout), useCounts: map[weak.Pointer[sqlroute.Plan]]int{}},
		recorder:            shadow.NewRecorder(),
		verifiers:           newVerifierCache(options),
		tlsConfig:           options.buildClientFacingTLSConfig(),
		renumberings:        renumberings{isLoaded: make(chan struct{})},
		hasDefinitions:      make(chan struct{}),
		definitionsRequests: make(chan struct{}, 1),
		objectChecks:        newObjectChecks(),
		sessions:            map[uint32]*session{},
		pool: pool.New(ctx, pool.Options{
			View: options.View, Logger: options.Logger,
			BuildTLSConfig:     func(address string) *tls.Config { return options.Connector.BuildConfig(address, "").TLSConfig },
			MaxConnectionCount: options.MaxShardConnectionCount, WaitTimeout: options.HoldTimeout, IdleTimeout: connectionIdleTimeout,
		}),
	}
	r.stallScanNumber.Store(1)
	r.listenService = &listen.Service{Ctx: ctx, Pool: r.pool, View: options.View, StaleMapTimeout: options.HoldTimeout}
	r.environments, _ = lru.New[environmentKey, *txn.Environment](maxCachedEnvironmentCount) // The size is positive.
	return r
}

// registerSession assigns the process ID by which a CancelRequest names s.
func (r *router) registerSession(s *session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for s.processID == 0 || r.sessions[s.processID] != nil {
		r.lastProcessID = (r.lastProcessID + 1) % (1 << 31)
		s.processID = r.lastProcessID
	}
	r.sessions[s.processID] = s
}

func (r *router) unregisterSession(s *session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.sessions, s.processID)
}

func (r *router) findSession(processID uint32) *session {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.sessions[processID]
}

func (r *router) listSessions() []*session {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Values(r.sessions))
}
