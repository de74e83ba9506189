package attach

import (
	"context"
	"regexp"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// probeQuery returns the fields of probe.
const probeQuery = `WITH walsender AS MATERIALIZED (SELECT application_name, backend_start, reply_time, sync_state, flush_lsn
	FROM pg_stat_replication)
SELECT system_identifier::text, pg_postmaster_start_time(),
	CASE WHEN pg_is_in_recovery() THEN 0 ELSE ('x' || left(pg_walfile_name(pg_current_wal_flush_lsn()), 8))::bit(32)::bigint END,
	current_setting('synchronous_standby_names'), current_setting('wal_level'), current_setting('max_prepared_transactions')::integer,
	(SELECT count(*) FROM pg_stat_get_wal_senders() WHERE sync_state IN ('sync', 'quorum')),
	coalesce(current_setting('max_active_replication_origins', true), current_setting('max_replication_slots'))::integer,
	(SELECT count(*) FROM pg_replication_origin WHERE NOT starts_with(roname, 'pgrekey_')),
	pg_last_wal_receive_lsn() IS NOT NULL,
	CASE WHEN pg_is_in_recovery() THEN 0 ELSE pg_current_wal_flush_lsn() - '0/0' END::bigint,
	(SELECT count(*) FROM walsender WHERE sync_state <> 'async' AND NOT EXISTS (SELECT FROM walsender AS later WHERE later.sync_state <> 'async'
		AND later.application_name = walsender.application_name AND later.backend_start > greatest(walsender.backend_start, walsender.reply_time))),
	ARRAY(SELECT split_part(application_name, ' ', 1) FROM walsender WHERE sync_state <> 'async' AND application_name IS NOT NULL),
	coalesce(CASE WHEN pg_is_in_recovery() THEN (SELECT coalesce(substring(conninfo FROM ' application_name=([^ ]{1,63})'),
		substring(conninfo FROM ' fallback_application_name=([^ ]{1,63})')) FROM pg_stat_wal_receiver) END, ''),
	coalesce((SELECT received_tli FROM pg_stat_wal_receiver), 0)::bigint, coalesce(pg_last_wal_receive_lsn() - '0/0', 0)::bigint,
	` + shardmap.IncarnationSQL + `::text,
	(SELECT coalesce(max(flush_lsn) - '0/0', 0) FROM walsender WHERE sync_state <> 'async')::bigint,
	(coalesce(pg_last_wal_replay_lsn(), (pg_control_checkpoint()).checkpoint_lsn) - '0/0')::bigint,
	pg_last_wal_replay_lsn() IS NOT NULL, coalesce((pg_last_wal_replay_lsn() - '0/0') % pg_size_bytes(current_setting('wal_segment_size')) = 0, false),
	ARRAY(SELECT split_part(application_name, ' ', 1) FROM walsender WHERE sync_state = 'async' AND application_name IS NOT NULL)
FROM pg_control_system()`

var (
	standbyCountPattern = regexp.MustCompile(`(?i)^\s*(?:(?:ANY|FIRST)\s+)?(\d+)\s*\(`)
	// readerNamePattern matches a standby name that the walsender of a reader would also have.
	readerNamePattern = regexp.MustCompile(`(?i)(^|[\s,("])(\*|pgrekey_term_\d+)($|[\s,)"])`)
)

// probe is the replication state of one server.
type probe struct {
	SystemID  string
	StartTime time.Time
	// Timeline is 0 on a standby.
	Timeline                uint32
	SynchronousStandbyNames string
	WALLevel                string
	MaxPreparedCount        int
	ConnectedStandbyCount   int
	// MaxOriginCount limits the replication origins that the server can track. ForeignOriginCount counts those of other programs.
	MaxOriginCount, ForeignOriginCount int
	// WasStandby is shardmap.Attachment.WasStandby.
	WasStandby bool
	// FlushedWALBytes is the flush position of a primary, and 0 on a standby.
	FlushedWALBytes int64
	// DistinctStandbyCount counts the synchronous and potential standbys, without the former walsender of one that has reconnected.
	// That walsender has had no reply since the start of another with its application_name.
	DistinctStandbyCount int
	// CountedStandbyNames has the first word of the application_name of each of those standbys.
	CountedStandbyNames []string
	// StandbyName is the first word of the application_name of the server's WAL receiver, or empty without one.
	StandbyName string
	// ReceivedTimeline is the timeline of the server's WAL receiver, or 0 without one. ReceivedWALBytes is its flush position.
	ReceivedTimeline uint32
	ReceivedWALBytes int64
	// Incarnation is shardmap.Attachment.Incarnation.
	Incarnation string
	// ReplicatedWALBytes is the highest flush position of a primary's synchronous and potential standbys.
	ReplicatedWALBytes int64
	// RecoveredWALBytes is the end of the server's recovery, or the position of its last checkpoint if it started without one.
	RecoveredWALBytes int64
	// HasRecovered is false after a start that followed a clean shutdown.
	HasRecovered bool
	// HasRecoveredWholeSegments is true if that recovery ended at the end of a WAL segment.
	HasRecoveredWholeSegments bool
	// AsynchronousStandbyNames is CountedStandbyNames for the other standbys.
	AsynchronousStandbyNames []string
	// LastStandbyName is the last StandbyName other than "" that a Monitor has seen of Incarnation.
	LastStandbyName string `db:"-"`
	// LastReceivedTimeline is the last ReceivedTimeline other than 0 that a Monitor has seen of Incarnation.
	LastReceivedTimeline uint32 `db:"-"`
}

func readProbe(ctx context.Context, conn *pgx.Conn) (probe, error) {
	rows, _ := conn.Query(ctx, probeQuery)
	return pgx.CollectOneRow(rows, pgx.RowToStructByPos[probe])
}

// countSynchronousStandbys returns how many standbys a commit waits for.
func (p *probe) countSynchronousStandbys() int {
	if match := standbyCountPattern.FindStringSubmatch(p.SynchronousStandbyNames); match != nil {
		count, _ := strconv.Atoi(match[1]) // The server has parsed it as an integer.
		return count
	}
	return min(len(p.SynchronousStandbyNames), 1)
}
