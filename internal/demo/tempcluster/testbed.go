package tempcluster

import (
	"context"
	"time"

	"github.com/pgrekey/pgrekey/internal/demo/checker"
	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
)

// WriteWaitLimit is the longest time that a move may delay a write.
const WriteWaitLimit = 2 * time.Second

// Testbed is a cluster with a dataset, its load, and the history of that load.
type Testbed struct {
	*Cluster
	Dataset *workload.Dataset
	// History has the operations of every load that was stopped.
	History history.History
	// Transfers has their transfers.
	Transfers []history.Transfer
	// NextClientIndex is the workload.Config.ClientIndex of the next generator.
	NextClientIndex int64

	generators []*workload.Generator
}

// CreateTestbed is CreateCluster for a dataset of byteCount logical bytes. The caller must call Destroy.
func CreateTestbed(options ClusterOptions, shape workload.Shape, byteCount int64) (*Testbed, error) {
	return CreateTestbedWithDataset(options, workload.DatasetOptions{Shape: shape, ByteCount: byteCount, ShardCount: options.ShardCount})
}

// CreateTestbedWithDataset is CreateTestbed for any dataset. It takes the shard count from datasetOptions.
func CreateTestbedWithDataset(options ClusterOptions, datasetOptions workload.DatasetOptions) (*Testbed, error) {
	options.ShardCount = datasetOptions.ShardCount
	dataset, err := datasetOptions.CreateDataset()
	if err != nil {
		return nil, err
	}
	cluster, err := CreateCluster(options)
	if err != nil {
		return nil, err
	}
	return &Testbed{Cluster: cluster, Dataset: dataset}, nil
}

// SeedDataset loads the dataset into the cluster, which must be running and empty.
func (b *Testbed) SeedDataset(ctx context.Context) error {
	dsns, err := b.ListPrimaryDSNs(ctx, LayoutCurrent)
	if err != nil {
		return err
	}
	return b.Dataset.Seed(ctx, dsns)
}

// StartLoad starts one more generator. It sets config.Dataset, config.ClientIndex
// and, if config.DSNs is empty, the DSNs of all routers.
func (b *Testbed) StartLoad(ctx context.Context, config workload.Config) error {
	if len(config.DSNs) == 0 {
		status, err := b.GetClusterStatus(ctx)
		if err != nil {
			return err
		}
		for _, router := range status.Routers {
			config.DSNs = append(config.DSNs, router.DSN)
		}
	}
	config.Dataset, config.ClientIndex = b.Dataset, b.NextClientIndex
	b.NextClientIndex++
	generator, err := workload.StartGenerator(ctx, config)
	if err == nil {
		b.generators = append(b.generators, generator)
	}
	return err
}

// StopLoad stops every generator and appends its operations to History.
func (b *Testbed) StopLoad() {
	for _, generator := range b.generators { // The copy of a large history can stall the whole process for seconds.
		generator.StopRequests()
	}
	for _, generator := range b.generators {
		b.History = append(b.History, generator.Stop()...)
		b.Transfers = append(b.Transfers, generator.ListTransfers()...)
	}
	b.generators = nil
}

// CheckHistory stops the load and checks History against the primaries at dsns.
// Any client error, and any write that waited over WriteWaitLimit, is a violation.
func (b *Testbed) CheckHistory(ctx context.Context, dsns []string) (*checker.Report, error) {
	return b.CheckWithOptions(ctx, dsns, checker.Options{WriteWaitLimit: WriteWaitLimit})
}

// CheckWithOptions is CheckHistory with the limits of options.
func (b *Testbed) CheckWithOptions(ctx context.Context, dsns []string, options checker.Options) (*checker.Report, error) {
	b.StopLoad()
	options.History, options.Transfers, options.Seed, options.Storage = b.History, b.Transfers, b.Dataset, checker.Shards(dsns)
	if len(b.Transfers) == 0 {
		return checker.CheckHistory(ctx, options)
	}
	ledger, err := checker.Shards(dsns).ReadLedger(ctx) // It waits for the prepared transactions.
	if err != nil {
		return nil, err
	}
	report, err := checker.CheckHistory(ctx, options)
	if err == nil {
		report.Merge(checker.CheckTransfers(options, ledger))
	}
	return report, err
}

// Destroy destroys the cluster and stops the load, in that order, which ends any blocked request.
func (b *Testbed) Destroy() error {
	defer b.StopLoad()
	return b.Cluster.Destroy()
}
