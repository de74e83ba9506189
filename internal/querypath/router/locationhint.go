package router

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/base/recovery"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// This file runs the queries of sqlroute/locationhint.go. They only select the shard of a probe, so a failure needs no handling.

const (
	// minReadAheadShardCount is the number of searched shards from which a read costs more than its read-ahead.
	minReadAheadShardCount = 3
	// A read-ahead that fails, or stores fewer than minReadAheadLocationCount locations, keeps its slot for readAheadPauseDuration.
	minReadAheadLocationCount = 4
	readAheadPauseDuration    = 100 * time.Millisecond
	maxReadAheadCount         = 4
	// maxSearchWait limits the delay of a statement by a search, after which its ordinary route handles the shards that have not answered.
	maxSearchWait = time.Second
	// maxSearchesPerShard limits the connections of a blocked shard that are held by searches for which no client waits any longer.
	maxSearchesPerShard = 8
	// locationQueryTimeout closes the connection.
	locationQueryTimeout = 5 * time.Second
)

// readAheadSlots limits the read-aheads of a router.
type readAheadSlots struct{ usedCount atomic.Int32 }

// searchCounts has the number of a router's running searches, as an *atomic.Int32 by shard.
type searchCounts struct{ byShard sync.Map }

// runWithinLimit calls search unless shard already has maxSearchesPerShard.
func (s *searchCounts) runWithinLimit(shard string, search func()) {
	value, _ := s.byShard.LoadOrStore(shard, new(atomic.Int32))
	count, _ := value.(*atomic.Int32)
	defer count.Add(-1)
	if count.Add(1) <= maxSearchesPerShard {
		search()
	}
}

func (c *shardConnector) buildLocationRequest(shard string) pool.Request {
	return pool.Request{Shard: shard, User: c.user, SettingsSQL: c.transaction.Initial.SettingsSQL, Tenant: batchTenant}
}

// searchLocation asks all candidates at once for the row of route's locator, and returns the index of the first that has it, or -1.
// It does not wait for the other shards, and each connection is released when its own shard has answered.
func (c *shardConnector) searchLocation(shardMap *shardmap.Map, route *sqlroute.Route, candidates []shardmap.Destination) int {
	ctx, cancel := context.WithTimeout(c.request.ctx, maxSearchWait)
	defer cancel()
	results := make(chan int, len(candidates))
	for index := range candidates {
		r, request, query := c.router, c.buildLocationRequest(candidates[index].Shard), route.BuildSearch(shardMap, &candidates[index])
		go func() {
			result := -1
			r.searchCounts.runWithinLimit(request.Shard, func() { r.runLocationQuery(ctx, request, query, func(uint64) { result = index }) })
			results <- result
		}()
	}
	for range candidates {
		select {
		case index := <-results:
			if index >= 0 {
				return index
			}
		case <-ctx.Done():
			return -1
		}
	}
	return -1
}

// canSearchLocation is false for a session with connections, which others can wait for, and if a candidate would delay the search.
func (c *shardConnector) canSearchLocation(candidates []shardmap.Destination) bool {
	return len(c.request.participants) == 0 &&
		!slices.ContainsFunc(candidates, func(candidate shardmap.Destination) bool { return c.router.pool.IsUnresponsive(candidate.Shard) })
}

// startReadAhead follows a read that has found its row on shard. It stores the locations of that row's neighbors, and does not wait.
func (c *shardConnector) startReadAhead(e *execution, shard string) {
	r, plan := c.router, e.portal.statement.plan
	if r.readAheadSlots.usedCount.Load() >= maxReadAheadCount || plan.Kind != sqlroute.KindRead || !plan.AllowsLocationQuery(e.route) {
		return
	}
	query := e.route.BuildReadAhead(e.shardMap, &e.findTarget(shard).Destination)
	if query == nil {
		return
	}
	r.readAheadSlots.usedCount.Add(1)
	ctx, request := c.request.routerCtx, c.buildLocationRequest(shard)
	go func() {
		storedCount := 0
		r.runLocationQuery(ctx, request, query, func(locatorHash uint64) {
			if r.lookupCache.storeUnusedLocation(locatorHash, shard) {
				storedCount++
			}
		})
		if storedCount < minReadAheadLocationCount {
			time.Sleep(readAheadPauseDuration)
		}
		r.readAheadSlots.usedCount.Add(-1)
	}()
}

// runLocationQuery calls handleRow for each row of query. ctx ends only the wait for a connection.
func (r *router) runLocationQuery(ctx context.Context, request pool.Request, query *sqlroute.LocationQuery, handleRow func(locatorHash uint64)) {
	recovery.Run(r.Logger, "location query", func() {
		connection, err := r.pool.Acquire(ctx, request)
		if err != nil {
			return
		}
		defer connection.Release()
		interrupted := make(chan struct{})
		timeout := time.AfterFunc(locationQueryTimeout, func() {
			connection.Interrupt()
			close(interrupted)
		})
		defer func() {
			if !timeout.Stop() {
				<-interrupted // The connection must not have its next holder yet.
			}
		}()
		readLocations(connection, query, handleRow)
	})
}

func readLocations(connection *pool.Connection, query *sqlroute.LocationQuery, handleRow func(locatorHash uint64)) {
	arguments := buildBinaryArguments(query.Values...)
	arguments.ResultFormats = []int16{pgwire.FormatBinary}
	connection.QueueBind("", pool.Statement{SQL: query.SQL}, arguments)
	connection.QueueExecute("", 0)
	if connection.Send() != nil {
		return
	}
	var row pgproto3.DataRow
	for {
		message, err := connection.ReadMessage()
		if err != nil || message.GetType() == pgwire.TypeReadyForQuery {
			return
		} else if message.GetType() != pgwire.TypeDataRow || row.Decode(message.GetBody()) != nil {
			continue
		}
		if locatorHash, err := query.ComputeLocatorHash(row.Values[0]); err == nil {
			handleRow(locatorHash)
		}
	}
}
