package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/history"
)

const (
	defaultRequestTimeout = 30 * time.Second
	// The default connection count sustains the rate at a mean latency of this many
	// seconds. Beyond it the generator, not the cluster, limits the throughput.
	sustainedLatencySeconds = 0.2
	minConnectionCount      = 8
	maxConnectionCount      = 256
	// chunkLength is the number of operations per allocation, which keeps large copies out of the measured latency.
	chunkLength = 1024
)

// DefaultPartialKeyShare is the usual value of each share in Config.
const DefaultPartialKeyShare = 0.001

// Config describes the load of one Generator.
type Config struct {
	// DSNs has one entry for each router. Connections are spread evenly over them.
	DSNs    []string
	Dataset *Dataset
	// WriteRate and ReadRate are requests per second, with Poisson arrivals.
	WriteRate, ReadRate float64
	// The shares of reads, lists, updates and deletes that carry only the old key, only the new key, or neither.
	OldKeyShare, NewKeyShare, NoKeyShare float64
	// IsOldKeyOnly overrides the shares: no WHERE clause has the new key, as in an application that predates the move.
	IsOldKeyOnly bool
	// TransferRate is transfers per second between the accounts of one customer. It needs AccountSchema and SeedAccounts.
	TransferRate float64
	// OmitsWhales sends no request to the whales, so that every old shard has the same load.
	OmitsWhales bool
	// ConnectionCount is the number of connections for reads, and again for writes. 0 derives it from the rate.
	ConnectionCount int
	// ValidatesConnections replaces a connection before its next request, as a pool does,
	// if its router has reported a drain, or if it was idle and fails a ping.
	ValidatesConnections bool
	// RequestTimeout is the time after which a request's outcome is unknown. 0 means 30 s.
	RequestTimeout time.Duration
	// ClientIndex must differ between all generators that ever write to one cluster. It also seeds the random choices.
	ClientIndex int64
	// AcceptKey, unless nil, selects the seeded rows that requests may address. It must accept some.
	AcceptKey func(history.Key) bool
	// Observe, unless nil, is called concurrently with each finished operation.
	Observe func(*history.Operation)
}

// Generator sends requests on a schedule that does not depend on the replies.
type Generator struct {
	config  Config
	mix     mix
	workers []*worker
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// worker owns one connection, which it reopens after a failure.
type worker struct {
	generator *Generator
	dsn       string
	isWriter  bool
	random    *rand.Rand
	conn      *pgx.Conn
	// useTime is when conn was last about to be used.
	useTime   time.Time
	payload   []byte
	chunks    []history.History
	transfers []history.Transfer
}

// StartGenerator opens all connections and starts the load. Cancelling ctx abandons the
// requests in flight. The caller must call Stop.
func StartGenerator(ctx context.Context, config Config) (*Generator, error) {
	if len(config.DSNs) == 0 || config.WriteRate < 0 || config.ReadRate < 0 {
		return nil, fmt.Errorf("the load has %d DSNs, %g writes/s and %g reads/s; it needs a DSN and rates of at least 0",
			len(config.DSNs), config.WriteRate, config.ReadRate)
	}
	config.RequestTimeout = cmp.Or(config.RequestTimeout, defaultRequestTimeout)
	g := &Generator{config: config}
	g.mix.config = &g.config
	writers, readers := g.addWorkers(true, config.WriteRate), g.addWorkers(false, config.ReadRate)
	transferrers := g.addWorkers(true, config.TransferRate)

	var group errgroup.Group
	group.SetLimit(16)
	for _, w := range g.workers {
		group.Go(func() error { return w.openConnection(ctx) })
	}
	if err := group.Wait(); err != nil {
		g.closeConnections()
		return nil, fmt.Errorf("connect the load generator: %w", err)
	}

	var scheduleCtx context.Context
	scheduleCtx, g.cancel = context.WithCancel(ctx)
	g.startWorkers(ctx, scheduleCtx, writers, config.WriteRate, (*worker).sendRequest)
	g.startWorkers(ctx, scheduleCtx, readers, config.ReadRate, (*worker).sendRequest)
	g.startWorkers(ctx, scheduleCtx, transferrers, config.TransferRate, (*worker).sendTransfer)
	return g, nil
}

// StopRequests ends the schedule, and waits for the requests in flight.
func (g *Generator) StopRequests() {
	g.cancel()
	g.running.Wait()
}

// Stop calls StopRequests, and returns the history. It is idempotent.
func (g *Generator) Stop() history.History {
	g.StopRequests()
	g.closeConnections()
	var chunks []history.History
	for _, w := range g.workers {
		chunks, w.chunks = append(chunks, w.chunks...), nil
	}
	return slices.Concat(chunks...)
}

func (g *Generator) newRandom(stream int) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(g.config.ClientIndex), uint64(stream))) //nolint:gosec // Any bit pattern is a valid seed.
}

func (g *Generator) addWorkers(isWriter bool, rate float64) []*worker {
	if rate == 0 {
		return nil
	}
	count := cmp.Or(g.config.ConnectionCount, min(max(int(rate*sustainedLatencySeconds), minConnectionCount), maxConnectionCount))
	for index := range count {
		g.workers = append(g.workers, &worker{
			generator: g, dsn: g.config.DSNs[index%len(g.config.DSNs)], isWriter: isWriter, random: g.newRandom(len(g.workers)),
		})
	}
	return g.workers[len(g.workers)-count:]
}

// startWorkers hands each arrival to the next idle worker. If none is idle the arrivals
// fall behind, but keep their intended times, so that the delay counts as latency.
func (g *Generator) startWorkers(ctx, scheduleCtx context.Context, workers []*worker, rate float64,
	send func(*worker, context.Context, history.Time),
) {
	if len(workers) == 0 {
		return
	}
	arrivals := make(chan history.Time)
	random := rand.New(rand.NewPCG(workers[0].random.Uint64(), 0))
	g.running.Go(func() {
		defer close(arrivals)
		for intendedTime := history.GetTime(); ; {
			intendedTime += int64(random.ExpFloat64() / rate * float64(time.Second))
			sleepUntil(scheduleCtx, intendedTime)
			select {
			case arrivals <- intendedTime:
			case <-scheduleCtx.Done():
			}
			if scheduleCtx.Err() != nil {
				return
			}
		}
	})
	for _, w := range workers {
		g.running.Go(func() {
			for intendedTime := range arrivals {
				send(w, ctx, min(intendedTime, history.GetTime()))
			}
		})
	}
}

// sleepUntil returns at wakeTime, or when ctx ends. Go's timers are up to a millisecond late in an idle
// process, which would count as latency and send the requests in bursts, so the kernel times the end of the wait.
func sleepUntil(ctx context.Context, wakeTime history.Time) {
	const timerError = 2 * time.Millisecond
	if delay := time.Duration(wakeTime-history.GetTime()) - timerError; delay > 0 {
		_ = timeutil.Sleep(ctx, delay)
	}
	for ctx.Err() == nil && history.GetTime() < wakeTime {
		_ = syscall.Nanosleep(new(syscall.NsecToTimespec(wakeTime-history.GetTime())), nil) // A signal ends it early.
	}
}

func (g *Generator) closeConnections() {
	for _, w := range g.workers {
		if w.conn != nil {
			_ = w.conn.PgConn().Conn().Close() // Does not block on a paused router.
		}
	}
}

func (w *worker) openConnection(ctx context.Context) (err error) {
	if w.conn != nil && w.generator.config.ValidatesConnections {
		if w.conn.PgConn().ParameterStatus("pgrekey.draining") == "on" || time.Since(w.useTime) > time.Second && w.conn.Ping(ctx) != nil {
			_ = w.conn.Close(ctx) // The router may have closed it.
		}
		w.useTime = time.Now()
	}
	if w.conn == nil || w.conn.IsClosed() {
		w.conn, err = pgx.Connect(ctx, w.dsn)
	}
	return err
}

func (w *worker) sendRequest(ctx context.Context, intendedTime history.Time) {
	g := w.generator
	ctx, cancel := context.WithTimeout(ctx, g.config.RequestTimeout)
	defer cancel()
	var operation history.Operation
	operation, w.payload = g.mix.chooseOperation(w.random, w.isWriter, w.payload[:0])
	err := w.openConnection(ctx)
	operation.IntendedTime, operation.SendTime = intendedTime, history.GetTime()
	if err == nil {
		err = executor{conn: w.conn, shape: g.config.Dataset.shape}.executeStatement(ctx, &operation, w.payload)
	} else {
		err = errors.Join(errNotCommitted, err)
	}
	operation.ReplyTime = history.GetTime()

	switch {
	case err != nil:
		operation.Outcome, operation.Rows, operation.Error = history.OutcomeFailed, nil, err.Error()
		if w.isWriter {
			operation.Outcome = classifyError(err)
		}
	case operation.Kind == history.KindInsert && len(operation.Rows) > 0:
		key := operation.Key
		key.ID = operation.Rows[0].ID
		g.mix.recordInsert(key)
	}
	if g.config.Observe != nil {
		g.config.Observe(&operation)
	}
	if len(w.chunks) == 0 || len(w.chunks[len(w.chunks)-1]) == chunkLength {
		w.chunks = append(w.chunks, make(history.History, 0, chunkLength))
	}
	w.chunks[len(w.chunks)-1] = append(w.chunks[len(w.chunks)-1], operation)
}
