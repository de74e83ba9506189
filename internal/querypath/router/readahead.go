package router

import (
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/base/recovery"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// After a read has searched many shards for its row, the router stores the locations of that row's neighbors in the lookupCache.
// No request waits for that, and a failure only leaves the cache as it is.

const (
	// minReadAheadShardCount is the number of searched shards from which a read costs more than its read-ahead.
	minReadAheadShardCount = 3
	// A read-ahead that fails, or stores fewer than minReadAheadLocationCount locations, keeps its slot for readAheadPauseDuration.
	minReadAheadLocationCount = 4
	readAheadPauseDuration    = 100 * time.Millisecond
	maxReadAheadCount         = 4
)

// readAheadSlots limits the read-aheads of a router.
type readAheadSlots struct{ usedCount atomic.Int32 }

// startReadAhead follows an attempt that has found its row on shard.
func (c *shardConnector) startReadAhead(e *execution, shard string) {
	r := c.router
	if r.readAheadSlots.usedCount.Load() >= maxReadAheadCount {
		return
	}
	readAhead := e.portal.statement.plan.BuildReadAhead(e.shardMap, e.route, e.findTarget(shard))
	if readAhead == nil {
		return
	}
	r.readAheadSlots.usedCount.Add(1)
	ctx, request := c.request.routerCtx, pool.Request{
		Shard: shard, User: c.user, SettingsSQL: c.transaction.Initial.SettingsSQL, Tenant: batchTenant,
	}
	go func() {
		storedCount := 0
		recovery.Run(r.Logger, "read-ahead", func() {
			if connection, err := r.pool.Acquire(ctx, request); err == nil {
				defer connection.Release()
				storedCount = r.lookupCache.storeReadAhead(connection, shard, readAhead)
			}
		})
		if storedCount < minReadAheadLocationCount {
			time.Sleep(readAheadPauseDuration)
		}
		r.readAheadSlots.usedCount.Add(-1)
	}()
}

// storeReadAhead runs readAhead, and returns the number of new locations.
func (c *lookupCache) storeReadAhead(connection *pool.Connection, shard string, readAhead *sqlroute.ReadAhead) (storedCount int) {
	interrupted := make(chan struct{})
	timeout := time.AfterFunc(abandonedBatchTimeout, func() {
		connection.Interrupt()
		close(interrupted)
	})
	defer func() {
		if !timeout.Stop() {
			<-interrupted // The connection must not have its next holder yet.
		}
	}()
	arguments := buildBinaryArguments(readAhead.Values...)
	arguments.ResultFormats = []int16{pgwire.FormatBinary}
	connection.QueueBind("", pool.Statement{SQL: readAhead.SQL}, arguments)
	connection.QueueExecute("", 0)
	if connection.Send() != nil {
		return 0
	}
	var row pgproto3.DataRow
	for {
		message, err := connection.ReadMessage()
		if err != nil || message.GetType() == pgwire.TypeReadyForQuery {
			return storedCount
		} else if message.GetType() != pgwire.TypeDataRow || row.Decode(message.GetBody()) != nil {
			continue
		}
		if locatorHash, err := readAhead.ComputeLocatorHash(row.Values[0]); err == nil && c.storeUnusedLocation(locatorHash, shard) {
			storedCount++
		}
	}
}
