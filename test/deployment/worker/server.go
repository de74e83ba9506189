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
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/demo/checker"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/demo/measure"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/test/faults"
)

// The methods of a worker.
const (
	// Reset discards the state of an earlier run, and sets the dataset.
	Reset Method[ResetRequest, Empty] = "/reset"
	// GetDataset returns the dataset of the last Reset.
	GetDataset Method[Empty, workload.DatasetOptions] = "/dataset"
	// Seed is workload.Dataset.Seed.
	Seed Method[[]string, Empty] = "/seed"
	// SetLoad stops the running generators, keeps their history, and starts the given ones.
	SetLoad Method[[]experiment.Load, Empty] = "/load"
	// DrainLatencies returns the requests that have finished since its last call.
	DrainLatencies Method[Empty, *measure.Latencies] = "/latencies"
	MeasureUsage   Method[Empty, *measure.Usage]     = "/usage"
	// GetHistory returns the operations of the stopped generators that a partition needs.
	GetHistory Method[checker.Partition, history.History] = "/history"
	Check      Method[CheckRequest, *checker.Report]      = "/check"
	// StartServers creates and starts PostgreSQL servers, and DeleteServers removes them.
	StartServers  Method[[]ServerRequest, Empty] = "/start-servers"
	DeleteServers Method[[]ServerRequest, Empty] = "/delete-servers"
	getTime       Method[Empty, history.Time]    = "/time"
)

// ResetRequest is the argument of Reset.
type ResetRequest struct {
	Dataset workload.DatasetOptions
	// FirstClientIndex keeps the generators of different workers apart.
	FirstClientIndex int64
}

// CheckRequest has the fields of checker.Options that a worker does not know.
type CheckRequest struct {
	// ClockOffsets has every worker that sent load, by address. Each offset holds for the whole history.
	ClockOffsets map[string]ClockOffset
	Storage      checker.PartitionedShards
	Limits       experiment.Limits
}

// Server is one worker.
type Server struct {
	node *config.Node
	// ctx bounds the generators.
	ctx context.Context

	run atomic.Pointer[run]
}

// run is the state that a Reset replaces.
type run struct {
	options workload.DatasetOptions
	dataset *workload.Dataset
	clients *experiment.Clients
}

// Serve answers clients with the certificate of node's cluster on listener, until ctx ends.
func Serve(ctx context.Context, node *config.Node, listener net.Listener) error {
	s := &Server{node: node, ctx: ctx}
	mux := http.NewServeMux()
	Reset.registerHandler(mux, s.resetState)
	GetDataset.registerHandler(mux, s.getDataset)
	Seed.registerHandler(mux, s.seedShards)
	SetLoad.registerHandler(mux, s.setLoad)
	DrainLatencies.registerHandler(mux, s.drainLatencies)
	MeasureUsage.registerHandler(mux, s.measureUsage)
	GetHistory.registerHandler(mux, s.getHistory)
	Check.registerHandler(mux, s.checkPartition)
	StartServers.registerHandler(mux, s.startServers)
	DeleteServers.registerHandler(mux, s.deleteServers)
	getTime.registerHandler(mux, func(context.Context, Empty) (history.Time, error) { return history.GetTime(), nil })
	return rpc.ServeHTTP(ctx, tls.NewListener(listener, node.Credentials.BuildServerTLSConfig()), mux, slog.Default())
}

func (s *Server) resetState(_ context.Context, request ResetRequest) (Empty, error) {
	dataset, err := request.Dataset.CreateDataset()
	if err != nil {
		return false, err
	}
	clients := experiment.NewClients(&tempcluster.Testbed{Dataset: dataset, NextClientIndex: request.FirstClientIndex})
	if previous := s.run.Swap(&run{options: request.Dataset, dataset: dataset, clients: clients}); previous != nil {
		return false, previous.clients.SetLoad(s.ctx, nil)
	}
	return false, nil
}

func (s *Server) getRun() (*run, error) {
	if current := s.run.Load(); current != nil {
		return current, nil
	}
	return nil, errors.New("the worker has restarted, and lost its history")
}

func (s *Server) getDataset(context.Context, Empty) (workload.DatasetOptions, error) {
	current, err := s.getRun()
	if err != nil {
		return workload.DatasetOptions{}, err
	}
	return current.options, nil
}

func (s *Server) measureUsage(context.Context, Empty) (*measure.Usage, error) {
	return measure.ReadMachineUsage(s.node.DataDirectory)
}

func (s *Server) seedShards(ctx context.Context, dsns []string) (Empty, error) {
	current, err := s.getRun()
	if err != nil {
		return false, err
	}
	// The vacuum after the seeding would otherwise write every page to the WAL again, faster than a slow standby receives it.
	if err := alterSystem(ctx, dsns, "SET full_page_writes = off"); err != nil {
		return false, err
	}
	return false, errors.Join(current.dataset.Seed(ctx, dsns), alterSystem(ctx, dsns, "RESET full_page_writes"))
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

func (s *Server) setLoad(_ context.Context, loads []experiment.Load) (Empty, error) {
	current, err := s.getRun()
	if err != nil {
		return false, err
	}
	return false, current.clients.SetLoad(s.ctx, loads)
}

func (s *Server) drainLatencies(context.Context, Empty) (*measure.Latencies, error) {
	current, err := s.getRun()
	if err != nil {
		return nil, err
	}
	return current.clients.DrainLatencies(), nil
}

func (s *Server) getHistory(_ context.Context, partition checker.Partition) (history.History, error) {
	current, err := s.getRun()
	if err != nil {
		return nil, err
	}
	return partition.SelectOperations(current.clients.GetHistory()), nil
}

func (s *Server) checkPartition(ctx context.Context, request CheckRequest) (*checker.Report, error) {
	current, err := s.getRun()
	if err != nil {
		return nil, err
	}
	options, client := request.Limits.BuildOptions(), rpc.NewHTTPClient(s.node.Credentials)
	options.Seed, options.Storage, options.Partition = current.dataset, request.Storage, request.Storage.Partition
	options.History, options.ClockUncertainty, err = CollectHistory(ctx, client, request.ClockOffsets, options.Partition)
	if err != nil {
		return nil, err
	}
	return checker.CheckHistory(ctx, options)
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
