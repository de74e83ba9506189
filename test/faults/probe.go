package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/keyspace"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/test/harness"
	"github.com/pgrekey/pgrekey/test/history"
)

const probeSchema = `
CREATE TABLE probes (
    customer_id bigint NOT NULL,
    tenant_id bigint NOT NULL,
    account_id bigint NOT NULL,
    attempt bigint NOT NULL,
    PRIMARY KEY (customer_id, tenant_id, account_id, attempt)
);
`

const (
	probeInterval      = 25 * time.Millisecond
	probeRetryInterval = 10 * time.Millisecond
	probeTimeout       = 30 * time.Second
)

// Probe is one insert, repeated until it was acknowledged.
type Probe struct {
	Router string
	// Shard owned the row at StartTime. It is empty if the row was in a running cut.
	Shard              string
	StartTime, EndTime history.Time
	// attempt identifies the acknowledged row.
	attempt int64
}

// Prober measures how long writes wait. The load generator cannot: its requests also wait for a connection
// that another shard blocks, and for the row locks of a paused router. So each router has one connection
// for each shard and one for the ranges of the running cut, and every probe inserts a row of its own.
type Prober struct {
	cluster     *Cluster
	lastAttempt atomic.Int64
	cancel      context.CancelFunc
	running     sync.WaitGroup

	mutex  sync.Mutex
	probes []Probe
	// rangeKeys has a key for each range of the target layout that has a seeded row.
	rangeKeys map[int]history.Key
}

// StartProber starts to probe the first move of the cluster. The caller must call Stop.
func (c *Cluster) StartProber(ctx context.Context) *Prober {
	p := &Prober{cluster: c}
	var scheduleCtx context.Context
	scheduleCtx, p.cancel = context.WithCancel(ctx)
	current := c.View.GetState().Map.Current
	shards := append([]string{""}, current.Shards...)
	for shardIndex := range NewShardCount {
		shards = append(shards, shardmap.FormatShardName(current.ID+1, shardIndex))
	}
	for routerIndex, router := range c.ListRouters() {
		for _, shard := range shards {
			p.running.Go(func() { p.sendProbes(ctx, scheduleCtx, c.RouterDSNs[routerIndex], Probe{Router: router, Shard: shard}) })
		}
	}
	return p
}

// Stop waits for the probes in flight, and returns all probes.
func (p *Prober) Stop() []Probe {
	p.cancel()
	p.running.Wait()
	return p.probes
}

func (p *Prober) sendProbes(ctx, scheduleCtx context.Context, dsn string, probe Probe) {
	var conn *pgx.Conn
	for harness.Sleep(scheduleCtx, probeInterval/2+rand.N(probeInterval)) == nil {
		if conn == nil || conn.IsClosed() {
			conn, _ = pgx.Connect(ctx, dsn) // insertRow connects again.
		}
		key, isFound := p.chooseKey(probe.Shard)
		if !isFound {
			continue
		}
		probe.StartTime = history.GetTime()
		for probe.attempt = p.lastAttempt.Add(1); insertRow(ctx, dsn, &conn, key, probe.attempt) != nil; probe.attempt = p.lastAttempt.Add(1) {
			if harness.Sleep(ctx, probeRetryInterval) != nil {
				return
			}
		}
		probe.EndTime = history.GetTime()
		p.mutex.Lock()
		p.probes = append(p.probes, probe)
		p.mutex.Unlock()
	}
}

func insertRow(ctx context.Context, dsn string, conn **pgx.Conn, key history.Key, attempt int64) (err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if *conn == nil || (*conn).IsClosed() {
		if *conn, err = pgx.Connect(ctx, dsn); err != nil {
			return err
		}
	}
	_, err = (*conn).Exec(ctx, "INSERT INTO probes (customer_id, tenant_id, account_id, attempt) VALUES ($1, $2, $3, $4)",
		key.CustomerID, key.TenantID, key.AccountID, attempt)
	return err
}

// chooseKey returns a key that shard owns outside the running cut or, if shard is empty, a key in that cut.
func (p *Prober) chooseKey(shard string) (key history.Key, isFound bool) {
	shardMap := p.cluster.View.GetState().Map
	move := shardMap.Move
	if move == nil {
		move = shardMap.LastMove
	}
	if move != nil {
		candidates := p.listKeys(move, shard)
		if len(candidates) == 0 {
			return key, false
		}
		key = candidates[rand.IntN(len(candidates))]
	}
	oldIndex := slices.Index(shardMap.Current.Shards, shard)
	if move == nil && oldIndex < 0 {
		return key, false
	}
	if oldIndex < 0 || move != nil && move.Target.HasShard(shard) {
		oldIndex = rand.IntN(OldShardCount)
	}
	key.CustomerID = p.cluster.Dataset.FindCustomer(oldIndex, 1)
	return key, true
}

func (p *Prober) listKeys(move *shardmap.Move, shard string) (keys []history.Key) {
	target := move.Target
	for rangeIndex, key := range p.getRangeKeys(target) {
		isSelected := move.Cut != nil && slices.Contains(move.Cut.Ranges, rangeIndex)
		switch {
		case shard == "":
		case move.Moved.Contains(rangeIndex):
			isSelected = !isSelected && target.Shards[target.RangeShards[rangeIndex]] == shard
		default:
			isSelected = !isSelected && !target.HasShard(shard)
		}
		if isSelected {
			keys = append(keys, key)
		}
	}
	return keys
}

func (p *Prober) getRangeKeys(target *shardmap.Layout) map[int]history.Key {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.rangeKeys == nil {
		p.rangeKeys = map[int]history.Key{}
		dataset, shardKey := p.cluster.Dataset, keyspace.Key{Length: len(target.KeyColumns)}
		for id := -dataset.CountRows(); id < 0; id++ {
			key := dataset.GetKey(id)
			p.rangeKeys[target.FindRange(shardKey.ComputeID([]uint64{keyspace.HashInteger(key.TenantID), keyspace.HashInteger(key.AccountID)}))] = key
		}
	}
	return p.rangeKeys
}

// CheckProbes returns an error unless the primaries at dsns together have each acknowledged row of probes exactly once.
func CheckProbes(ctx context.Context, probes []Probe, dsns []string) error {
	attempts, err := QueryColumn[int64](ctx, dsns, "SELECT attempt FROM public.probes")
	if err != nil {
		return err
	}
	counts := map[int64]int{}
	for _, attempt := range attempts {
		counts[attempt]++
	}
	for _, probe := range probes {
		if count := counts[probe.attempt]; count != 1 {
			return fmt.Errorf("the probe %+v that was acknowledged at %s is stored %d times", probe, history.FormatTime(probe.EndTime), count)
		}
	}
	return nil
}

// QueryColumn returns the single column of the results of sql on each of dsns.
func QueryColumn[Value any](ctx context.Context, dsns []string, sql string, arguments ...any) (values []Value, err error) {
	for _, dsn := range dsns {
		conn, err := pgx.Connect(ctx, dsn)
		if err != nil {
			return nil, err
		}
		rows, _ := conn.Query(ctx, sql, arguments...) // AppendRows returns the error.
		values, err = pgx.AppendRows(values, rows, pgx.RowTo[Value])
		if err = errors.Join(err, conn.Close(ctx)); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// FindLongestWait returns the longest time that a probe which isSelected accepts waited after startTime, of those that began by endTime.
func FindLongestWait(probes []Probe, startTime, endTime history.Time, isSelected func(Probe) bool) (longest time.Duration, isFound bool) {
	for _, probe := range probes {
		if probe.EndTime >= startTime && probe.StartTime <= endTime && isSelected(probe) {
			longest, isFound = max(longest, time.Duration(probe.EndTime-max(probe.StartTime, startTime))), true
		}
	}
	return longest, isFound
}
