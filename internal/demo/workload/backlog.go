package workload

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/demo/history"
)

const backlogWriterCount = 8

// Backlog is a fixed number of writes that go straight to the primaries, as fast as they accept them. It records no history.
type Backlog struct {
	Dataset *Dataset
	// PrimaryDSNs are administrator DSNs.
	PrimaryDSNs []string
	// FindShardIndex returns the index in PrimaryDSNs of the owner of key, or -1 to choose another key.
	FindShardIndex func(key history.Key) int
	WriteCount     int64
	// HasOnlySmallUpdates replaces the mix of writes by updates that leave the payload unchanged.
	HasOnlySmallUpdates bool
	// ClientIndex is as in Config.
	ClientIndex int64
}

// Write sends the writes, and returns when they have committed, possibly without being flushed.
func (b *Backlog) Write(ctx context.Context) error {
	operations := &mix{config: &Config{Dataset: b.Dataset, ClientIndex: b.ClientIndex}}
	var sentCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for writerIndex := range uint64(backlogWriterCount) {
		random := rand.New(rand.NewPCG(uint64(b.ClientIndex), writerIndex)) //nolint:gosec // Any bit pattern is a valid seed.
		group.Go(func() error { return b.runWriter(ctx, operations, random, &sentCount) })
	}
	return group.Wait()
}

func (b *Backlog) runWriter(ctx context.Context, operations *mix, random *rand.Rand, sentCount *atomic.Int64) error {
	conns := make([]*pgx.Conn, len(b.PrimaryDSNs))
	for shardIndex, dsn := range b.PrimaryDSNs {
		conn, err := pgx.Connect(ctx, dsn+"&pgrekey.is_routed=on&synchronous_commit=off")
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		conns[shardIndex] = conn
	}
	for {
		operation, payload := operations.chooseOperation(random, true, nil)
		shardIndex := b.FindShardIndex(operation.Key)
		if shardIndex < 0 || b.HasOnlySmallUpdates && operation.Kind != history.KindUpdate {
			continue
		}
		if sentCount.Add(1) > b.WriteCount {
			return nil
		}
		if err := (executor{conn: conns[shardIndex], shape: b.Dataset.shape}).executeStatement(ctx, &operation, payload); err != nil {
			return err
		}
		if operation.Kind == history.KindInsert {
			operation.Key.ID = operation.Rows[0].ID
			operations.recordInsert(operation.Key)
		}
	}
}
