// Package worker is the part of the deployment benchmark that runs on every machine.
// It seeds the machine's shards, sends load, checks a partition of the history, and reports resource usage.
package worker

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/config"
	"github.com/pgrekey/pgrekey/internal/rpc"
	"github.com/pgrekey/pgrekey/test/checker"
	"github.com/pgrekey/pgrekey/test/faults"
	"github.com/pgrekey/pgrekey/test/history"
	"github.com/pgrekey/pgrekey/test/workload"
)

// The methods of a worker.
const (
	// Reset discards the state of an earlier run, and sets the dataset.
	Reset Method[workload.DatasetOptions, Empty] = "/reset"
	// Seed is workload.Dataset.Seed.
	Seed Method[[]string, Empty] = "/seed"
	// SetLoad stops the running generators, keeps their history, and starts the given ones.
	SetLoad Method[[]Load, Empty] = "/load"
	// DrainLatencies returns the requests that have finished since its last call.
	DrainLatencies Method[Empty, *Latencies] = "/latencies"
	MeasureUsage   Method[Empty, *Usage]     = "/usage"
	// GetHistory returns the operations of the stopped generators that a partition needs.
	GetHistory Method[checker.Partition, history.History] = "/history"
	Check      Method[CheckRequest, *checker.Report]      = "/check"
	getTime    Method[Empty, history.Time]                = "/time"
)

// Load is one generator. workload.Config describes the fields.
type Load struct {
	DSN                 string
	WriteRate, ReadRate float64
	// PartialKeyShare is each of the three shares of statements that lack a key.
	PartialKeyShare float64
	ConnectionCount int
	ClientIndex     int64
	// IsDirect restricts the requests to the old shard at ShardIndex, whose primary DSN names.
	IsDirect   bool
	ShardIndex int
}

// CheckRequest has the fields of checker.Options that a worker does not know.
type CheckRequest struct {
	// ClockOffsets has every worker that sent load, by address. Each offset holds for the whole history.
	ClockOffsets   map[string]ClockOffset
	Storage        checker.PartitionedShards
	WriteWaitLimit time.Duration
	AllowErrors    bool
}

// Server is one worker.
type Server struct {
	node *config.Node
	// ctx bounds the generators.
	ctx context.Context

	mutex      sync.Mutex
	dataset    *workload.Dataset
	generators []*workload.Generator
	history    history.History

	latencyMutex sync.Mutex
	latencies    *Latencies
}

// Serve answers clients with the certificate of node's cluster on listener, until ctx ends.
func Serve(ctx context.Context, node *config.Node, listener net.Listener) error {
	s := &Server{node: node, ctx: ctx, latencies: NewLatencies()}
	mux := http.NewServeMux()
	Reset.registerHandler(mux, s.resetState)
	Seed.registerHandler(mux, s.seedShards)
	SetLoad.registerHandler(mux, s.setLoad)
	DrainLatencies.registerHandler(mux, s.drainLatencies)
	MeasureUsage.registerHandler(mux, s.measureUsage)
	GetHistory.registerHandler(mux, s.getHistory)
	Check.registerHandler(mux, s.checkPartition)
	getTime.registerHandler(mux, func(context.Context, Empty) (history.Time, error) { return history.GetTime(), nil })
	return rpc.ServeHTTP(ctx, tls.NewListener(listener, node.Credentials.BuildServerTLSConfig()), mux, slog.Default())
}

func (s *Server) resetState(_ context.Context, options workload.DatasetOptions) (_ Empty, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopGenerators()
	s.history = nil
	s.dataset, err = options.CreateDataset()
	return false, err
}

func (s *Server) getDataset() (*workload.Dataset, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.dataset == nil {
		return nil, errors.New("the worker has restarted during the run, and lost its history")
	}
	return s.dataset, nil
}

func (s *Server) seedShards(ctx context.Context, dsns []string) (Empty, error) {
	dataset, err := s.getDataset()
	if err != nil {
		return false, err
	}
	// The vacuum after the seeding would otherwise write every page to the WAL again, faster than a slow standby receives it.
	if err := alterSystem(ctx, dsns, "SET full_page_writes = off"); err != nil {
		return false, err
	}
	return false, errors.Join(dataset.Seed(ctx, dsns), alterSystem(ctx, dsns, "RESET full_page_writes"))
}

// alterSystem changes a setting of the servers at dsns, and skips each empty DSN.
func alterSystem(ctx context.Context, dsns []string, clause string) error {
	dsns = slices.DeleteFunc(slices.Clone(dsns), func(dsn string) bool { return dsn == "" })
	for _, sql := range []string{"ALTER SYSTEM " + clause, "SELECT pg_reload_conf()"} {
		if _, err := faults.QueryColumn[bool](ctx, dsns, sql); err != nil {
			return err
		}
	}
	return nil
}

// stopGenerators requires mutex.
func (s *Server) stopGenerators() {
	for _, generator := range s.generators {
		s.history = append(s.history, generator.Stop()...)
	}
	s.generators = nil
}

func (s *Server) setLoad(_ context.Context, loads []Load) (Empty, error) {
	dataset, err := s.getDataset()
	if err != nil {
		return false, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopGenerators()
	for _, load := range loads {
		generatorConfig := workload.Config{
			DSNs: []string{load.DSN}, Dataset: dataset, WriteRate: load.WriteRate, ReadRate: load.ReadRate,
			OldKeyShare: load.PartialKeyShare, NewKeyShare: load.PartialKeyShare, NoKeyShare: load.PartialKeyShare,
			ConnectionCount: load.ConnectionCount, ClientIndex: load.ClientIndex, Observe: s.observeOperation,
		}
		if load.IsDirect {
			generatorConfig.AcceptKey = func(key history.Key) bool { return dataset.FindShardIndex(key.CustomerID) == load.ShardIndex }
		}
		generator, err := workload.Start(s.ctx, generatorConfig)
		if err != nil {
			return false, err
		}
		s.generators = append(s.generators, generator)
	}
	return false, nil
}

func (s *Server) observeOperation(operation *history.Operation) {
	s.latencyMutex.Lock()
	defer s.latencyMutex.Unlock()
	s.latencies.AddRequest(operation.Kind.IsWrite(), operation.GetLatency())
	if operation.Outcome != history.OutcomeSucceeded {
		s.latencies.ErrorCount++
	}
}

func (s *Server) drainLatencies(context.Context, Empty) (*Latencies, error) {
	s.latencyMutex.Lock()
	defer s.latencyMutex.Unlock()
	latencies := s.latencies
	s.latencies = NewLatencies()
	return latencies, nil
}

func (s *Server) getHistory(_ context.Context, partition checker.Partition) (history.History, error) {
	_, err := s.getDataset()
	s.mutex.Lock()
	operations := s.history
	s.mutex.Unlock()
	return partition.SelectOperations(operations), err
}

func (s *Server) checkPartition(ctx context.Context, request CheckRequest) (*checker.Report, error) {
	dataset, err := s.getDataset()
	if err != nil {
		return nil, err
	}
	options := checker.Options{
		Seed: dataset, Storage: request.Storage, Partition: request.Storage.Partition, WriteWaitLimit: request.WriteWaitLimit, AllowErrors: request.AllowErrors,
	}
	options.History, options.ClockUncertainty, err = CollectHistory(ctx, rpc.NewHTTPClient(s.node.Credentials), request.ClockOffsets, options.Partition)
	if err != nil {
		return nil, err
	}
	return checker.Check(ctx, options)
}

// CollectHistory returns the operations of partition from the workers in offsets, on the clock that the offsets refer to.
// The times of two operations can be wrong by at most uncertainty relative to each other.
func CollectHistory(ctx context.Context, client *http.Client, offsets map[string]ClockOffset, partition checker.Partition,
) (merged history.History, uncertainty time.Duration, err error) {
	for address, offset := range offsets {
		operations, err := GetHistory.Call(ctx, client, address, partition)
		if err != nil {
			return nil, 0, fmt.Errorf("fetch partition %d of the history: %w", partition.Index, err)
		}
		for _, operation := range operations {
			operation.IntendedTime -= int64(offset.Min)
			operation.SendTime -= int64(offset.Min)
			operation.ReplyTime -= int64(offset.Min)
			merged = append(merged, operation)
		}
		if len(offsets) > 1 {
			uncertainty = max(uncertainty, offset.Max-offset.Min)
		}
	}
	return merged, uncertainty, nil
}
