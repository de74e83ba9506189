package controller

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/failover"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/timeutil"
)

// probeTimeout only replaces a dead connection. failover.Decider measures the silence.
const probeTimeout = 5 * time.Second

// probeQuery returns the fields of failover.Probe. $1 is the number of synchronous standbys.
const probeQuery = `
SELECT true, (pg_current_wal_flush_lsn() - '0/0')::bigint,
       coalesce((SELECT (replay_lsn - '0/0')::bigint FROM pg_stat_get_wal_senders() WHERE sync_priority > 0
                 ORDER BY replay_lsn DESC NULLS LAST OFFSET $1 - 1 LIMIT 1), 0),
       ('x' || left(pg_walfile_name(pg_current_wal_flush_lsn()), 8))::bit(32)::bigint, false
WHERE NOT pg_is_in_recovery()
UNION ALL
SELECT false, (greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0')::bigint, (pg_last_wal_replay_lsn() - '0/0')::bigint, 0,
       EXISTS (SELECT FROM pg_stat_get_wal_receiver() AS receiver, pg_stat_get_activity(receiver.pid) WHERE wait_event_type = 'IO' AND receiver.pid IS NOT NULL)
WHERE pg_is_in_recovery()`

type replicaProbe struct {
	failover.Probe
	replicaIndex int
	time         time.Time
}

// probeReplica sends the answers of one replica to probes until ctx ends. It
// asks PostgreSQL itself, so the failure of an agent does not look like that of its instances.
func (c *controller) probeReplica(ctx context.Context, state *shardmap.State, group *shardmap.Group, replicaIndex int, probes chan<- replicaProbe) {
	for replica := group.Replicas[replicaIndex]; ; {
		// The host's address can change, and the host can be removed before ctx ends.
		if newest := c.view.GetState(); newest.Hosts[replica.Host] != nil {
			state = newest
		}
		connConfig := c.connector.BuildConfig(state.FormatReplicaAddress(replica), state.Settings.Database)
		connConfig.RuntimeParams["application_name"] = "pgrekey_probe"
		connConfig.RuntimeParams["plan_cache_mode"] = "force_generic_plan"
		if conn, err := pgx.ConnectConfig(ctx, connConfig); err == nil {
			repeatProbe(ctx, conn, group.CountSynchronousStandbys(), replicaIndex, probes)
			_ = conn.Close(ctx) // The connection has failed or ctx has ended.
		}
		if timeutil.Sleep(ctx, failover.ProbeInterval) != nil {
			return
		}
	}
}

// repeatProbe returns when a probe fails.
func repeatProbe(ctx context.Context, conn *pgx.Conn, synchronousStandbyCount, replicaIndex int, probes chan<- replicaProbe) {
	for {
		var probe failover.Probe
		queryCtx, cancel := context.WithTimeout(ctx, probeTimeout)
		err := conn.QueryRow(queryCtx, probeQuery, synchronousStandbyCount).
			Scan(&probe.IsPrimary, &probe.FlushLSN, &probe.ReplayLSN, &probe.Timeline, &probe.IsWaitingForDisk)
		cancel()
		if err != nil {
			return
		}
		select {
		case probes <- replicaProbe{Probe: probe, replicaIndex: replicaIndex, time: time.Now()}:
		case <-ctx.Done():
		}
		if timeutil.Sleep(ctx, failover.ProbeInterval) != nil {
			return
		}
	}
}
