package experiment

import (
	"context"
	"sync"

	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/demo/measure"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
)

// Load is a workload.Config that can be sent to another machine.
type Load struct {
	// DSN is set by Run.
	DSN                               string
	WriteRate, ReadRate, TransferRate float64
	// PartialKeyShare is each of the three shares of statements that lack a key.
	PartialKeyShare float64
	// IsOldKeyOnly removes the new key from every WHERE clause.
	IsOldKeyOnly    bool
	OmitsWhales     bool
	ConnectionCount int
	// IsDirect restricts the requests to the old shard at ShardIndex, whose primary DSN names.
	IsDirect   bool
	ShardIndex int
}

// ScaleRates returns the load with each rate multiplied by factor.
func (l Load) ScaleRates(factor float64) Load {
	l.WriteRate, l.ReadRate, l.TransferRate = l.WriteRate*factor, l.ReadRate*factor, l.TransferRate*factor
	return l
}

// BuildConfig returns the configuration of a generator for dataset.
func (l Load) BuildConfig(dataset *workload.Dataset) workload.Config {
	config := workload.Config{
		DSNs: []string{l.DSN}, WriteRate: l.WriteRate, ReadRate: l.ReadRate, TransferRate: l.TransferRate,
		OldKeyShare: l.PartialKeyShare, NewKeyShare: l.PartialKeyShare, NoKeyShare: l.PartialKeyShare,
		IsOldKeyOnly: l.IsOldKeyOnly, OmitsWhales: l.OmitsWhales, ConnectionCount: l.ConnectionCount,
	}
	if l.IsDirect {
		config.AcceptKey = func(key history.Key) bool { return dataset.FindShardIndex(key.CustomerID) == l.ShardIndex }
	}
	return config
}

// splitByRouter returns one load for each router, so that a failed router blocks only its own clients.
func (l Load) splitByRouter(dsns []string) (loads []Load) {
	for _, dsn := range dsns {
		load := l.ScaleRates(1 / float64(len(dsns)))
		load.DSN = dsn
		loads = append(loads, load)
	}
	return loads
}

// splitByShard returns the share of each old primary, without a router.
func (l Load) splitByShard(dsns []string) (loads []Load) {
	const connectionCount = 48
	whaleShare := workload.ComputeWhaleShare(len(dsns))
	if l.OmitsWhales {
		whaleShare = 0
	}
	for index, dsn := range dsns {
		share := (1 - whaleShare) / float64(len(dsns))
		if index == 0 {
			share += whaleShare
		}
		load := l.ScaleRates(share)
		load.DSN, load.IsDirect, load.ShardIndex = dsn+"&search_path=public", true, index
		load.ConnectionCount, load.PartialKeyShare = connectionCount, 0
		loads = append(loads, load)
	}
	return loads
}

// Clients is the load generators of one machine. It is safe for concurrent use.
type Clients struct {
	mutex   sync.Mutex
	testbed *tempcluster.Testbed

	latencyMutex sync.Mutex
	latencies    *measure.Latencies
}

// NewClients returns clients that keep their history in testbed, which needs only its Dataset.
func NewClients(testbed *tempcluster.Testbed) *Clients {
	return &Clients{testbed: testbed, latencies: measure.NewLatencies()}
}

// SetLoad replaces the running generators. The end of ctx abandons their requests.
func (c *Clients) SetLoad(ctx context.Context, loads []Load) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.testbed.StopLoad()
	for _, load := range loads {
		config := load.BuildConfig(c.testbed.Dataset)
		config.Observe = c.observeOperation
		if err := c.testbed.StartLoad(ctx, config); err != nil {
			return err
		}
	}
	return nil
}

// GetHistory returns the operations of the stopped generators.
func (c *Clients) GetHistory() history.History {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.testbed.History
}

func (c *Clients) observeOperation(operation *history.Operation) {
	c.latencyMutex.Lock()
	defer c.latencyMutex.Unlock()
	c.latencies.AddRequest(operation.Kind.IsWrite(), operation.GetLatency())
	if operation.Outcome != history.OutcomeSucceeded {
		c.latencies.ErrorCount++
	}
}

// DrainLatencies returns the requests that have finished since its last call.
func (c *Clients) DrainLatencies() *measure.Latencies {
	c.latencyMutex.Lock()
	defer c.latencyMutex.Unlock()
	latencies := c.latencies
	c.latencies = measure.NewLatencies()
	return latencies
}
