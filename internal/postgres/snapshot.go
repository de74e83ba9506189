package postgres

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

// BeginReaderSQL begins a transaction that keeps its table locks until other connections of the same process have finished.
// If one of those queues behind a request for an exclusive lock, as of VACUUM FULL, the server cannot see the
// deadlock, and the application queues too. lock_timeout ends it. pg_dump --jobs has the same problem.
const BeginReaderSQL = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL lock_timeout = '10s'"

// ImportSnapshot returns connCount new connections of BuildRestrictedConfig, each in a read-only transaction with the exported snapshot of that name.
func ImportSnapshot(ctx context.Context, config *pgx.ConnConfig, name string, connCount int) ([]*pgx.Conn, error) {
	conns := make([]*pgx.Conn, connCount)
	var group errgroup.Group
	for connIndex := range conns {
		group.Go(func() (err error) {
			if conns[connIndex], err = pgx.ConnectConfig(ctx, BuildRestrictedConfig(config)); err == nil {
				_, err = conns[connIndex].Exec(ctx, BeginReaderSQL+"; SET TRANSACTION SNAPSHOT "+QuoteLiteral(name))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		CloseReaders(ctx, conns...)
		return nil, fmt.Errorf("import a snapshot: %w", err)
	}
	return conns, nil
}

// CloseReaders closes connections that have written nothing, and so have nothing to lose. It skips nil.
func CloseReaders(ctx context.Context, conns ...*pgx.Conn) {
	for _, conn := range conns {
		if conn != nil {
			_ = conn.Close(ctx)
		}
	}
}

// ChooseScanWorkerCount returns the number of connections that should read byteCount bytes of one server in parallel.
func ChooseScanWorkerCount(byteCount int64) int {
	const bytesPerWorker, maxWorkerCount = 96 << 20, 6
	return int(min(1+byteCount/bytesPerWorker, maxWorkerCount))
}
