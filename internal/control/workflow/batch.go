package workflow

import (
	"errors"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// cutHistory is what the driver remembers of the cuts of one request.
type cutHistory struct {
	requestID int64
	scheduler cutover.Scheduler
	delays    cutover.DelayController
	// blockedCount is the number of consecutive cuts that timed out behind a transaction.
	blockedCount int
	// hasBlockedCut is true once any cut of the request has.
	hasBlockedCut bool
	// writeRate is the row changes per second of both layouts, as of the last batch.
	writeRate float64
	// nextCutTime bounds the share of time for which cuts hold writes. Held writes occupy the
	// application's connections, so without a delay its queue grows from one cut to the next.
	// The checks of the next batch run during the delay.
	nextCutTime time.Time
}

func (h *cutHistory) selectRequest(requestID int64) {
	if h.requestID != requestID {
		h.requestID, h.scheduler, h.delays, h.hasBlockedCut = requestID, cutover.Scheduler{}, cutover.DelayController{}, false
	}
}

// chooseWriteDelay returns shardmap.Request.WriteDelay for the rollback or the abort of move.
func (h *cutHistory) chooseWriteDelay(move *shardmap.Move, progress clusterProgress) time.Duration {
	h.selectRequest(move.Request.ID)
	slowest := cutover.StreamSample{Time: time.Now()}
	for _, shard := range move.Target.ListShards(move.ListMovedRanges()) {
		reader := progress.shards[shard].GetReader()
		if lag := time.Duration(reader.GetLagNanoseconds()); lag > slowest.Lag {
			slowest.Lag, slowest.WriteRate, slowest.ApplyRate = lag, reader.GetWriteRate(), reader.GetApplyRate()
		}
	}
	return h.delays.ChooseDelay(move.GetWriteDelay(), slowest)
}

// chooseBatch returns the next ranges for the request of move. New shards that change their primary come last, and in a cutover
// also those that report a problem.
func (h *cutHistory) chooseBatch(move *shardmap.Move, state *shardmap.State, progress clusterProgress, isRollback bool, parkedRanges []int,
) cutover.Batch {
	h.selectRequest(move.Request.ID)
	h.writeRate = 0
	for _, report := range progress.shards {
		h.writeRate += report.GetReader().GetWriteRate()
	}
	var unhealthyShards []string
	for _, shard := range move.Target.Shards {
		report := progress.shards[shard]
		if checkStablePrimaries(state, shard) != nil || !isRollback && (report.GetReader() == nil || !report.GetIsApplierRunning()) {
			unhealthyShards = append(unhealthyShards, shard)
		}
	}
	h.scheduler.DeferShards(unhealthyShards...)
	return h.scheduler.ChooseBatch(move, isRollback, parkedRanges...)
}

// checkStablePrimaries returns a *fanout.ShardError if one of shards is in a failover or a switchover.
func checkStablePrimaries(state *shardmap.State, shards ...string) error {
	for _, shard := range shards {
		if group := state.Groups[shard]; group != nil && (!group.HasPrimary() || group.GetSwitchoverID() != "") {
			return &fanout.ShardError{Shard: shard, Err: errors.New("its primary is changing")}
		}
	}
	return nil
}

// recordFailure defers the new shard that err names. An error of an old shard's stream can be
// caused by any destination, so it defers all new shards of batch.
func (h *cutHistory) recordFailure(move *shardmap.Move, batch cutover.Batch, err error) {
	suspects := move.Target.ListShards(batch.Ranges)
	if errors.Is(err, fence.ErrBlocked) { // The same ranges must come next, so that blockedCount reaches their routers.
		h.blockedCount++
		h.hasBlockedCut, suspects = true, nil
	} else if shardError, hasShard := errors.AsType[*fanout.ShardError](err); hasShard && slices.Contains(suspects, shardError.Shard) {
		suspects = []string{shardError.Shard}
	}
	h.scheduler.RecordFailure(suspects...)
}

// recordCut records the result of cutover.Run.
func (h *cutHistory) recordCut(move *shardmap.Move, batch cutover.Batch, writePause time.Duration, err error) {
	if err != nil {
		h.recordFailure(move, batch, err)
		return
	}
	h.scheduler.RecordCut(writePause, h.writeRate)
	h.blockedCount, h.nextCutTime = 0, time.Now().Add(writePause)
}
