package controller

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/base/tcputil"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// probeTimeout only replaces a dead connection. failover.Decider measures the silence.
	probeTimeout = 5 * time.Second
	// A controller that does not lead probes every backgroundProbeInterval, so that as the next leader it has seen a whole silence.
	// Once an answer is overdue, it probes like the leader for at least fullProbeDuration.
	backgroundProbeInterval = 2 * failover.ProbeInterval
	overdueAnswerAge        = backgroundProbeInterval + 100*time.Millisecond
	fullProbeDuration       = 5 * time.Second
	// cannotConnectNowState is the SQLSTATE of a server that is starting or stopping.
	cannotConnectNowState = "57P03"
)

// probeQuery returns the fields of failover.Probe. $1 is the number of synchronous standbys.
// A standby that has replayed more than it was sent may have diverged, so its position must not raise the watermark.
const probeQuery = `
SELECT true, (pg_current_wal_flush_lsn() - '0/0')::bigint,
       coalesce((SELECT (replay_lsn - '0/0')::bigint FROM pg_stat_get_wal_senders() WHERE sync_priority > 0 AND replay_lsn <= sent_lsn
                 ORDER BY replay_lsn DESC NULLS LAST OFFSET $1 - 1 LIMIT 1), 0),
       ('x' || left(pg_walfile_name(pg_current_wal_flush_lsn()), 8))::bit(32)::bigint,
       pg_current_wal_insert_lsn() > pg_current_wal_flush_lsn()
           AND EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE wait_event ~* '^wal(init)?(write|sync)$')
WHERE NOT pg_is_in_recovery()
UNION ALL
SELECT false, coalesce(pg_last_wal_receive_lsn() - '0/0', 0)::bigint, (pg_last_wal_replay_lsn() - '0/0')::bigint, 0,
       EXISTS (SELECT FROM pg_stat_get_wal_receiver() AS receiver, pg_stat_get_activity(receiver.pid) WHERE wait_event_type = 'IO'
           AND receiver.pid IS NOT NULL)
WHERE pg_is_in_recovery()`

// syncDiskSQL makes a standby sync a file and its directory. It is the only write that a standby does on request.
const syncDiskSQL = `SELECT pg_drop_replication_slot(slot_name)
FROM pg_create_physical_replication_slot('pgrekey_disk_probe_' || pg_backend_pid(), false, true)`

type replicaProbe struct {
	failover.Probe
	replicaIndex int
	time         time.Time
	// isRefusal is true, with a zero Probe, if the replica accepts no connection yet.
	isRefusal bool
}

// groupProber probes the replicas of one group.
type groupProber struct {
	*controller
	probes       chan replicaProbe
	fullProbeEnd time.Time
	// hasFullRate is also read by the goroutines of probeReplica.
	hasFullRate atomic.Bool
	// diskStallTime is when two consecutive answers of a primary last showed the same unfinished write, or nil.
	diskStallTime atomic.Pointer[time.Time]
}

// startGroupProber probes every replica of group until ctx ends.
func startGroupProber(ctx context.Context, c *controller, state *shardmap.State, group *shardmap.Group) *groupProber {
	prober := &groupProber{controller: c, probes: make(chan replicaProbe, len(group.Replicas))}
	for index := range group.Replicas {
		go prober.probeReplica(ctx, state, group, index)
	}
	return prober
}

// selectRate sets the interval of the next probes.
func (p *groupProber) selectRate(isLeading bool, primaryAnswerTime time.Time) {
	if time.Since(primaryAnswerTime) > overdueAnswerAge {
		p.fullProbeEnd = time.Now().Add(fullProbeDuration)
	}
	p.hasFullRate.Store(isLeading || time.Now().Before(p.fullProbeEnd))
}

func (p *groupProber) waitForNextProbe(ctx context.Context) error {
	if p.hasFullRate.Load() {
		return timeutil.Sleep(ctx, failover.ProbeInterval)
	}
	return timeutil.Sleep(ctx, backgroundProbeInterval)
}

// probeReplica sends the answers of one replica to probes until ctx ends. It
// asks PostgreSQL itself, so the failure of an agent does not look like that of its instances.
func (p *groupProber) probeReplica(ctx context.Context, state *shardmap.State, group *shardmap.Group, replicaIndex int) {
	for replica := group.Replicas[replicaIndex]; ; {
		// The host's address can change, and the host can be removed before ctx ends.
		if newest := p.view.GetState(); newest.Hosts[replica.Host] != nil {
			state = newest
		}
		connConfig := p.connector.WithShardName(group.Name).BuildConfig(state.FormatReplicaAddress(replica), state.Settings.Database)
		connConfig.DialFunc = tcputil.DialWithPeerTimeout
		connConfig.RuntimeParams["application_name"] = "pgrekey_probe"
		connConfig.RuntimeParams["plan_cache_mode"] = "force_generic_plan"
		if conn, err := pgx.ConnectConfig(ctx, connConfig); err == nil {
			p.repeatProbe(ctx, conn, group.CountSynchronousStandbys(), replicaIndex)
			_ = conn.Close(ctx) // The connection has failed or ctx has ended.
		} else if serverErr, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && serverErr.Code == cannotConnectNowState {
			p.sendProbe(ctx, replicaProbe{replicaIndex: replicaIndex, time: time.Now(), isRefusal: true})
		}
		if p.waitForNextProbe(ctx) != nil {
			return
		}
	}
}

func (p *groupProber) sendProbe(ctx context.Context, probe replicaProbe) {
	select {
	case p.probes <- probe:
	case <-ctx.Done():
	}
}

// repeatProbe returns when a probe fails.
func (p *groupProber) repeatProbe(ctx context.Context, conn *pgx.Conn, synchronousStandbyCount, replicaIndex int) {
	for previous := (failover.Probe{}); ; {
		var probe failover.Probe
		queryCtx, cancel := context.WithTimeout(ctx, probeTimeout)
		err := conn.QueryRow(queryCtx, probeQuery, synchronousStandbyCount).
			Scan(&probe.IsPrimary, &probe.FlushLSN, &probe.ReplayLSN, &probe.Timeline, &probe.IsWaitingForDisk)
		// The replicas of a single machine share their disk.
		if stallTime := p.diskStallTime.Load(); err == nil && !probe.IsPrimary && !p.node.IsSingleMachine &&
			stallTime != nil && time.Since(*stallTime) < backgroundProbeInterval {
			_, syncErr := conn.Exec(queryCtx, syncDiskSQL)
			probe.HasSyncedDisk = syncErr == nil
		}
		cancel()
		if err != nil || conn.IsClosed() {
			return
		}
		if probe.IsPrimary && probe.IsWaitingForDisk && previous.IsWaitingForDisk && probe.FlushLSN == previous.FlushLSN {
			p.diskStallTime.Store(new(time.Now()))
		}
		previous = probe
		p.sendProbe(ctx, replicaProbe{Probe: probe, replicaIndex: replicaIndex, time: time.Now()})
		if p.waitForNextProbe(ctx) != nil {
			return
		}
	}
}
