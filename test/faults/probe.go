package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// ProbeSchema creates the table that a Prober writes to.
const ProbeSchema = `
CREATE TABLE probes (
    customer_id bigint NOT NULL,
    tenant_id bigint NOT NULL,
    account_id bigint NOT NULL,
    attempt bigint NOT NULL,
    revision bigint NOT NULL DEFAULT 0,
    PRIMARY KEY (customer_id, tenant_id, account_id, attempt)
);
`

const (
	probeInterval      = 25 * time.Millisecond
	probeRetryInterval = 10 * time.Millisecond
	probeTimeout       = 30 * time.Second
	// maxSampledRowCount bounds the work of assigning keys to shards, which every change of the map repeats.
	maxSampledRowCount = 4096
)

// Probe is one write, repeated until it was acknowledged.
type Probe struct {
	Kind   WriteKind
	Router string
	// Shard owned the row of a WriteInsert at StartTime. It is empty if the row was in a running cut, and for other kinds.
	Shard string
	// RequiredShards has the shards that the write can have needed, by the maps at StartTime and EndTime.
	RequiredShards     []string
	StartTime, EndTime history.Time
	// SchedulingDelay is the part of that interval in which the machine had no core for a runnable thread.
	SchedulingDelay time.Duration
	// attempt identifies the acknowledged row.
	attempt int64
}

// Prober measures how long writes wait. The load generator cannot: its requests also wait for a connection
// that another shard blocks, and for the row locks of a paused router. So each router has one connection
// for each shard and one for the ranges of the running cut, and every probe inserts a row of its own.
type Prober struct {
	view        *shardmap.View
	keys        []history.Key
	lastAttempt atomic.Int64
	cancel      context.CancelFunc
	running     sync.WaitGroup
	routerDSNs  map[string]string
	// scheduleCtx ends at Stop.
	scheduleCtx context.Context
	delayMeter  schedulingDelayMeter

	mutex  sync.Mutex
	probes []Probe
	// shardKeys has the keys that each shard owns in indexedMap. Those of the running cut are under the empty name.
	shardKeys  map[string][]history.Key
	indexedMap *shardmap.Map
}

// StartProber probes the cluster through all of its routers.
func (c *Cluster) StartProber(ctx context.Context) *Prober {
	routerDSNs := map[string]string{}
	for index, router := range c.ListRouters() {
		routerDSNs[router] = c.RouterDSNs[index]
	}
	return StartProber(ctx, c.View, c.Dataset, routerDSNs)
}

// StartProber probes every present and future shard in view with keys of dataset.
// routerDSNs is indexed by Probe.Router. The caller must call Stop.
func StartProber(ctx context.Context, view *shardmap.View, dataset *workload.Dataset, routerDSNs map[string]string) *Prober {
	p := &Prober{view: view, keys: sampleKeys(dataset), routerDSNs: routerDSNs}
	p.scheduleCtx, p.cancel = context.WithCancel(ctx)
	p.running.Go(func() { p.delayMeter.run(p.scheduleCtx) })
	isProbed := map[string]bool{}
	p.running.Go(func() {
		_, _ = view.WaitUntil(p.scheduleCtx, func(state *shardmap.State) bool { // It returns when scheduleCtx ends.
			for _, shard := range append(slices.Collect(maps.Keys(state.Groups)), "") {
				for router := range routerDSNs {
					if !isProbed[shard] {
						p.running.Go(func() { p.sendProbes(ctx, Probe{Kind: WriteInsert, Router: router, Shard: shard}) })
					}
				}
				isProbed[shard] = true
			}
			return false
		})
	})
	return p
}

// sampleKeys returns distinct combinations of both shard keys.
func sampleKeys(dataset *workload.Dataset) []history.Key {
	isSampled := map[history.Key]bool{}
	// An odd stride reaches every combination of a block's interleaved accounts and customers.
	for id, stride := -dataset.CountRows(), dataset.CountRows()/maxSampledRowCount|1; id < 0; id += stride {
		key := dataset.GetKey(id)
		isSampled[history.Key{CustomerID: key.CustomerID, TenantID: key.TenantID, AccountID: key.AccountID}] = true
	}
	return slices.Collect(maps.Keys(isSampled))
}

// Stop waits for the probes in flight, and returns all probes.
func (p *Prober) Stop() []Probe {
	p.cancel()
	p.running.Wait()
	return p.probes
}

func (p *Prober) sendProbes(ctx context.Context, probe Probe) {
	writer := &probeWriter{dsn: p.routerDSNs[probe.Router], kind: probe.Kind, lastAttempt: &p.lastAttempt}
	defer writer.closeConnection()
	interval := probe.Kind.getInterval()
	for timeutil.Sleep(p.scheduleCtx, interval/2+rand.N(interval)) == nil && !p.view.GetState().WasGroupDeleted(probe.Shard) {
		keys := [2]history.Key{p.keys[rand.IntN(len(p.keys))], p.keys[rand.IntN(len(p.keys))]}
		isFound := keys[0] != keys[1]
		if probe.Kind == WriteInsert {
			keys[0], isFound = p.chooseKey(probe.Shard)
		}
		if writer.prepareWrite(ctx, keys) != nil || !isFound {
			continue
		}
		startMap, startDelay := p.view.GetState().Map, p.delayMeter.getTotal()
		probe.StartTime = history.GetTime()
		if writer.repeatWrite(ctx, probe.Kind) != nil {
			return
		}
		probe.EndTime, probe.attempt, probe.SchedulingDelay = history.GetTime(), writer.attempt, p.delayMeter.getTotal()-startDelay
		probe.RequiredShards = append(writer.listRequiredShards(startMap), writer.listRequiredShards(p.view.GetState().Map)...)
		p.mutex.Lock()
		p.probes = append(p.probes, probe)
		p.mutex.Unlock()
	}
}

// AddOtherKinds also sends each of the other kinds of write through each router, and returns p.
func (p *Prober) AddOtherKinds(ctx context.Context) *Prober {
	for router := range p.routerDSNs {
		for _, kind := range []WriteKind{WriteUpsert, WriteKeyUpdate, WriteCrossShard, WriteReference} {
			p.running.Go(func() { p.sendProbes(ctx, Probe{Kind: kind, Router: router}) })
		}
	}
	return p
}

// chooseKey returns a key that shard owns outside the running cut or, if shard is empty, a key in that cut.
func (p *Prober) chooseKey(shard string) (key history.Key, isFound bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if shardMap := p.view.GetState().Map; shardMap != p.indexedMap {
		p.indexedMap, p.shardKeys = shardMap, map[string][]history.Key{}
		for _, key := range p.keys {
			owner := findOwner(shardMap, key)
			p.shardKeys[owner] = append(p.shardKeys[owner], key)
		}
	}
	candidates := p.shardKeys[shard]
	if len(candidates) == 0 {
		return key, false
	}
	return candidates[rand.IntN(len(candidates))], true
}

// findOwner returns the shard that owns key, or the empty name if key is in the running cut.
func findOwner(shardMap *shardmap.Map, key history.Key) string {
	layout := shardMap.Current
	if move := shardMap.Move; move != nil {
		rangeIndex := move.Target.FindRange(computeID(move.Target, key))
		if move.Cut != nil && slices.Contains(move.Cut.Ranges, rangeIndex) {
			return ""
		} else if move.IsMoved(rangeIndex) {
			layout = move.Target
		}
	}
	return findShard(layout, key)
}

func findShard(layout *shardmap.Layout, key history.Key) string {
	return layout.Shards[layout.FindShardIndex(computeID(layout, key))]
}

// computeID requires that the key of layout is workload.OldKey or workload.NewKey.
func computeID(layout *shardmap.Layout, key history.Key) keyspace.ID {
	hashes := []uint64{keyspace.HashInteger(key.CustomerID)}
	if len(layout.KeyColumns) > 1 {
		hashes = []uint64{keyspace.HashInteger(key.TenantID), keyspace.HashInteger(key.AccountID)}
	}
	return keyspace.Key{Length: len(hashes)}.ComputeID(hashes)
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
		if count := counts[probe.attempt]; count != probe.Kind.countRows() {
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
