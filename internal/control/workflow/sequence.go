package workflow

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/control/restore"
	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

const (
	// The positions of the sequences are read every balanceInterval, but for at most 1/balanceIdleFactor of the time.
	// A write that uses a directly created sequence waits for the next pass, so maxBalanceInterval is well below the routers' hold timeout.
	balanceInterval    = time.Second
	balanceIdleFactor  = 50
	maxBalanceInterval = 4 * time.Second
	// balanceTimeout ends the wait for a silent shard. The next attempt continues from the changes that were made.
	balanceTimeout = time.Minute
	// balanceFailureLogDelay keeps the failures of a cut, a migration or a failover out of the log.
	balanceFailureLogDelay = 3 * time.Second
	// closedBoundsTimeout is short, because the last cut has advanced the serving shards past every value that a closed shard stored.
	closedBoundsTimeout = time.Second
)

func (d *driver) openSequences(shardMap *shardmap.Map) *sequence.Cluster {
	return &sequence.Cluster{Map: shardMap, RunOnPrimaries: d.runOnPrimaries, MaxLockTimeout: sequence.RequiredLockTimeout}
}

// acceptSequencesOfSingleShard precedes the record of a move. From then on writes check their sequences,
// but recordSequences has accepted none on a single shard.
func (w *Workflow) acceptSequencesOfSingleShard(ctx context.Context, state *shardmap.State, sequences []shardmap.Sequence) error {
	if len(state.Map.Current.Shards) > 1 {
		return nil
	}
	group, err := state.FindGroup(state.Map.Current.Shards[0])
	if err != nil {
		return err
	}
	cluster := &sequence.Cluster{Map: state.Map, RunOnPrimaries: shardconn.NewFixedPrimaries(w.Connector, state, state.Map.Database).RunOnShards}
	return w.Shuffle.View.RunInTerms(ctx, []*shardmap.Group{group}, func(ctx context.Context) error { return cluster.AcceptPlanned(ctx, sequences) })
}

// prepareSequences precedes the cut of batch. It leaves only the newest values for advanceSequences, which holds writes.
func (d *driver) prepareSequences(ctx context.Context, shardMap *shardmap.Map, batch cutover.Batch) (err error) {
	owners, followers := shardMap.ListOwnersAndFollowers(batch.Ranges, batch.IsRollback)
	destinations := shardMap.AppendDestinations(nil, keyspace.FullInterval, keyspace.FullInterval)
	d.firstOwners = slices.DeleteFunc(slices.Clone(followers), func(shard string) bool {
		return slices.ContainsFunc(destinations, func(owner shardmap.Destination) bool { return owner.Shard == shard })
	})
	d.passedBounds, err = d.openSequences(shardMap).PrepareCut(ctx, owners, followers)
	return err
}

// advanceSequences makes the rows that are inserted after the drained cut of shardMap get higher values than the earlier ones.
func (d *driver) advanceSequences(ctx context.Context, shardMap *shardmap.Map) error {
	cut := shardMap.Move.Cut
	owners, followers := shardMap.ListOwnersAndFollowers(cut.Ranges, cut.IsRollback)
	_, err := d.openSequences(shardMap).AdvanceFollowers(ctx, owners, followers, d.passedBounds)
	return err
}

// advanceFirstOwners follows the closing of the ranges of cut on shard. Until then a write to another
// range can supply a value, past which its router advances only the shards that own a range.
func (d *driver) advanceFirstOwners(ctx context.Context, shard string, cut *shardmap.Cut) error {
	if len(d.firstOwners) == 0 {
		return nil
	}
	shardMap := d.Shuffle.View.GetState().Map
	if shardMap.Move == nil {
		return errors.New("the move has ended")
	}
	// Every owner has passed each supplied value, so one of them suffices.
	if owners, _ := shardMap.ListOwnersAndFollowers(cut.Ranges, cut.IsRollback); shard != owners[0] {
		return nil
	}
	_, err := d.openSequences(shardMap).AdvanceFollowers(ctx, []string{shard}, d.firstOwners, d.passedBounds)
	return err
}

// readClosedBounds returns the last values of each of the closed shards that answers.
func (d *driver) readClosedBounds(ctx context.Context, shardMap *shardmap.Map, shards []string) map[string]sequence.Bounds {
	ctx, cancel := context.WithTimeout(ctx, closedBoundsTimeout)
	defer cancel()
	return fanout.CollectResults(shards, func(shard string) (sequence.Bounds, error) {
		return d.openSequences(shardMap).ReadBounds(ctx, []string{shard})
	})
}

// canBalanceSequences reports whether the map has sequences or can gain some, and every one of its shards has them.
func canBalanceSequences(state *shardmap.State) bool {
	m := state.Map
	return m != nil && (len(m.Sequences) > 0 || canRecordSequences(m)) && !m.IsDetached && m.Migration == nil &&
		(m.Move == nil || m.Move.IsFencedByRange())
}

// canRecordSequences is false during a move, which refuses to cut after DDL that bypassed the routers.
func canRecordSequences(shardMap *shardmap.Map) bool {
	return shardMap.Move == nil && len(shardMap.Current.Shards) > 1
}

// recordSequences adds the sequences that were created without a router, and whose values overlap, to the map and to cluster.Map.
func (d *driver) recordSequences(ctx context.Context, cluster *sequence.Cluster) error {
	if !canRecordSequences(cluster.Map) {
		return nil
	}
	records, disjointNames, err := cluster.FindUnrecorded(ctx)
	if err != nil || len(records)+len(disjointNames) == 0 {
		return err
	}
	if err := cluster.DiscardOriginalValues(ctx, records); err != nil {
		return err
	}
	updated, err := d.UpdateMap(ctx, func(newest *shardmap.Map) error {
		if newest.Epoch != cluster.Map.Epoch+1 { // The store has already raised the epoch.
			return errSuperseded
		}
		kept := slices.DeleteFunc(slices.Clone(newest.Sequences), func(former shardmap.Sequence) bool {
			return slices.Contains(disjointNames, former.Name) ||
				slices.ContainsFunc(records, func(record shardmap.Sequence) bool { return record.Name == former.Name })
		})
		newest.Sequences = slices.Concat(kept, records)
		return nil
	})
	if err != nil {
		return err
	}
	cluster.Map = updated
	return cluster.AcceptSequences(ctx, disjointNames)
}

// balanceSequences runs a sequence.Balancer and recordSequences until ctx ends.
func (w *Workflow) balanceSequences(ctx context.Context) {
	d := &driver{Workflow: w}
	defer d.connections.CloseConnections(ctx)
	var balancer sequence.Balancer
	var recorder sequence.WatermarkRecorder
	var failure balanceFailure
	for interval := balanceInterval; timeutil.Sleep(ctx, interval) == nil; {
		state := w.Shuffle.View.GetState()
		if !canBalanceSequences(state) {
			d.connections.CloseConnections(ctx)
			continue
		}
		cluster, startTime := d.openSequences(state.Map), time.Now()
		cluster.MaxLockTimeout, cluster.Recorder = sequence.BackgroundLockTimeout, &recorder
		if hasUnrepairedLoss(state) {
			d.storeWatermarks(ctx, cluster, true)
			continue
		}
		attemptCtx, cancel := context.WithTimeout(ctx, balanceTimeout)
		recordError := d.recordSequences(attemptCtx, cluster)
		names, err := balancer.BalanceSequences(attemptCtx, cluster)
		err = cmp.Or(err, recordError)
		if len(names) > 0 {
			w.Logger.Info("changed the shards' shares of sequences", "sequences", names, "error", err)
		}
		if ctx.Err() == nil {
			failure.recordAttempt(w.Logger, startTime, err)
		}
		cancel()
		interval = min(max(balanceInterval, balanceIdleFactor*time.Since(startTime)), maxBalanceInterval)
		d.storeWatermarks(ctx, cluster, err != nil)
	}
}

// hasUnrepairedLoss reports whether a class can seem free although an owner has issued its values after the backup that it was restored from.
func hasUnrepairedLoss(state *shardmap.State) bool {
	return slices.ContainsFunc(state.Map.AppendDestinations(nil, keyspace.FullInterval, keyspace.FullInterval), func(owner shardmap.Destination) bool {
		return state.Groups[owner.Shard] != nil && state.Groups[owner.Shard].IsClosedAfterLoss()
	})
}

// storeWatermarks stores the positions that cluster has read. If needsReading is true, it first reads each shard that answers.
func (d *driver) storeWatermarks(ctx context.Context, cluster *sequence.Cluster, needsReading bool) {
	if needsReading {
		readCtx, cancel := context.WithTimeout(ctx, balanceInterval)
		defer cancel()
		fanout.RunOnAll(cluster.Map.ListShards(), func(shard string) { _ = cluster.ObservePositions(readCtx, []string{shard}) })
	}
	err := cluster.Recorder.StoreChanges(func(observed sequence.Watermarks) error { return restore.RaiseWatermarks(ctx, d.Store, observed) })
	if err != nil && ctx.Err() == nil {
		d.Logger.Warn("cannot store the positions of the sequences", "error", err)
	}
}

// balanceFailure is a series of failed attempts. The balancer cannot skip a shard, because only that shard knows its own class.
type balanceFailure struct {
	startTime time.Time
	isLogged  bool
}

// recordAttempt logs a series once, and then its end.
func (f *balanceFailure) recordAttempt(logger *slog.Logger, startTime time.Time, err error) {
	if err == nil {
		if f.isLogged {
			logger.Info("the sequences are balanced again")
		}
		*f = balanceFailure{}
		return
	}
	f.startTime = cmp.Or(f.startTime, startTime)
	if !f.isLogged && time.Since(f.startTime) >= balanceFailureLogDelay {
		f.isLogged = true
		logger.Warn("cannot balance the sequences; their values stay unique, but can grow faster", "error", err)
	}
}
