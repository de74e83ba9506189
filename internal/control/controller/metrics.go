package controller

import (
	"context"
	"errors"

	"github.com/pgrekey/pgrekey/internal/base/monitoring"
	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

var (
	leaderMetric       = monitoring.NewGauge("controller_leader", "1 on the leading controller.")
	hasPrimaryMetric   = monitoring.NewGauge("shard_has_primary", "0 while the shard elects a primary.", "shard")
	termMetric         = monitoring.NewGauge("shard_term", "Rises with each failover of the shard.", "shard")
	archiveGapMetric   = monitoring.NewGauge("shard_archive_gap", "1 from a failover that lost unarchived WAL until a base backup.", "shard")
	repairingMetric    = monitoring.NewGauge("shard_repairing", "1 while a shard that can have lost commits waits for its repair.", "shard")
	inconsistentMetric = monitoring.NewGauge("shard_inconsistent", "1 while a restored shard has unacknowledged partial transactions.", "shard")

	phaseMetric         = monitoring.NewGauge("move_phase", "1 for the phase of the running or the last move.", "phase")
	blockedMetric       = monitoring.NewGauge("move_blocked", "1 while the move waits for something; `pgrekey reshard status` names it.")
	pausedMetric        = monitoring.NewGauge("move_paused", "1 while an operator has paused the move.")
	commandFailedMetric = monitoring.NewGauge("move_command_failed", "1 if the last command of the running move failed.")
	mismatchMetric      = monitoring.NewGauge("move_verification_mismatch",
		"1 from a failed verification until its ranges have passed another.")
	rangeMetric          = monitoring.NewGauge("move_ranges", "The ranges of the target layout.")
	movedRangeMetric     = monitoring.NewGauge("move_moved_ranges", "The ranges that the target layout owns.")
	copiedBytesMetric    = monitoring.NewGauge("move_copied_bytes", "The COPY data that the backfill has committed.")
	estimatedBytesMetric = monitoring.NewGauge("move_estimated_bytes", "The plan's estimate of the COPY data.")
	backfillRateMetric   = monitoring.NewGauge("move_backfill_bytes_per_second", "The rate of the backfill of all hosts.")
	writePauseMetric     = monitoring.NewGauge("move_max_write_pause_seconds", "The longest cut of the move.")

	streamLagMetric = monitoring.NewGauge("stream_lag_seconds", "The age of the oldest change that a destination lacks.",
		"shard", "direction")
	streamRetainedWALMetric = monitoring.NewGauge("stream_retained_wal_bytes", "The WAL that the source retains for the stream.",
		"shard", "direction")
	streamWriteRateMetric = monitoring.NewGauge("stream_changes_per_second", "The row changes of the application on the source.",
		"shard", "direction")
	streamInboxMetric = monitoring.NewGauge("stream_inbox_changes", "The changes that wait in the inboxes of the destinations.",
		"shard", "direction")
	streamDivergingMetric = monitoring.NewGauge("stream_diverging", "1 if the stream cannot catch up at the present rates.",
		"shard", "direction")
)

// registerMonitoring reports the controller as ready while it can read from a majority.
// Only the leader exports the state of the cluster, so each of those series exists once.
func (c *controller) registerMonitoring(endpoint *monitoring.Endpoint) {
	endpoint.SetReadinessCheck(func(ctx context.Context) error {
		if _, err := c.store.ListRouters(ctx); err != nil {
			return errors.New("no majority of the controllers answers")
		}
		return nil
	})
	moveWorkflow := c.createWorkflow()
	endpoint.AddCollector(func(ctx context.Context, scrape monitoring.Scrape) {
		isLeader, state := c.member.IsLeader(), c.view.GetState()
		if scrape.AddBool(leaderMetric, isLeader); state.Map == nil {
			return
		}
		if scrape.Add(monitoring.EpochMetric, float64(state.Map.Epoch)); !isLeader {
			return
		}
		collectShardMetrics(scrape, state)
		if status, err := moveWorkflow.GetStatus(ctx); err == nil { // Otherwise the controller is not ready, which is a metric too.
			collectMoveMetrics(scrape, status)
		}
		scrape.AddBool(mismatchMetric, state.Map.Move != nil && state.Map.Move.Mismatch != "")
	})
}

func collectShardMetrics(scrape monitoring.Scrape, state *shardmap.State) {
	for shard, group := range state.Groups {
		if state.FindLayoutID(group) == state.Map.Current.ID || state.Map.Move.IsFencedByRange() && group.LayoutID == state.Map.Move.Target.ID {
			scrape.AddBool(hasPrimaryMetric, group.HasPrimary(), shard)
			scrape.AddBool(repairingMetric, group.NeedsRepair, shard)
			scrape.AddBool(inconsistentMetric, len(group.PartialCommits) > 0, shard)
			scrape.AddBool(archiveGapMetric, group.HasArchiveGap, shard)
			scrape.Add(termMetric, float64(group.Term), shard)
		}
	}
}

func collectMoveMetrics(scrape monitoring.Scrape, status *workflow.Status) {
	scrape.Add(phaseMetric, 1, string(status.Phase))
	scrape.AddBool(blockedMetric, status.BlockedReason != "" && !status.IsPaused)
	scrape.AddBool(pausedMetric, status.IsPaused)
	scrape.AddBool(commandFailedMetric, status.Request != nil && status.Request.Error != "")
	scrape.Add(rangeMetric, float64(status.RangeCount))
	scrape.Add(movedRangeMetric, float64(status.MovedRangeCount))
	scrape.Add(copiedBytesMetric, float64(status.CopiedBytes))
	scrape.Add(estimatedBytesMetric, float64(status.EstimatedBytes))
	scrape.Add(backfillRateMetric, status.Backfill.BytesPerSecond)
	scrape.Add(writePauseMetric, status.MaxWritePauseMS/1000)
	for _, source := range status.Sources {
		scrape.Add(streamLagMetric, source.LagSeconds, source.Shard, source.Direction)
		scrape.Add(streamRetainedWALMetric, float64(source.RetainedWALBytes), source.Shard, source.Direction)
		scrape.Add(streamWriteRateMetric, source.WriteRate, source.Shard, source.Direction)
		scrape.Add(streamInboxMetric, float64(source.InboxChangeCount), source.Shard, source.Direction)
		scrape.AddBool(streamDivergingMetric, source.DivergenceReason != "", source.Shard, source.Direction)
	}
}
