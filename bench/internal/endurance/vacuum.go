package endurance

import (
	"context"
	"fmt"
	"sort"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const maxHoldDuration = 15 * time.Second

// holdQuery returns, as 64-bit transaction IDs, the horizon of vacuum if only the sessions of the application's role $1 existed,
// and the oldest ID that anything else holds. The last column tells whether a logical slot has lost its WAL.
const holdQuery = `
WITH holders (name, id, is_application) AS (
    SELECT format('the session %s (%s)', application_name, left(regexp_replace(query, '\s+', ' ', 'g'), 80)), id, usename = $1
    FROM pg_stat_activity, unnest(ARRAY[backend_xid, backend_xmin]) AS id WHERE backend_type IN ('client backend', 'walsender')
    UNION ALL SELECT format('the slot %s (replay lag %s)', slot_name, coalesce(replay_lag::text, 'unknown')), xmin, false
    FROM pg_replication_slots LEFT JOIN pg_stat_replication ON pid = active_pid
    UNION ALL SELECT 'the prepared transaction ' || gid, transaction, false FROM pg_prepared_xacts
), widened AS (
    SELECT name, is_application, next_id::text::bigint + age(next_id::xid) - age(id) AS id
    FROM holders, pg_snapshot_xmax(pg_current_snapshot()) AS next_id WHERE id IS NOT NULL
)
SELECT coalesce((SELECT min(id) FROM widened WHERE is_application), pg_snapshot_xmax(pg_current_snapshot())::text::bigint),
    name, id, EXISTS (SELECT FROM pg_replication_slots WHERE starts_with(slot_name, 'pgrekey_move') AND wal_status = 'lost')
FROM widened WHERE NOT is_application ORDER BY id LIMIT 1`

// hold is the time for which something has kept dead rows that the application no longer needs.
type hold struct {
	shard, holder string
	duration      time.Duration
}

func (h hold) String() string {
	return fmt.Sprintf("%.0f s, by %s on %s", h.duration.Seconds(), h.holder, h.shard)
}

// horizonLog has the horizons of vacuum on one shard.
type horizonLog struct {
	// horizons has the application's horizon over time. Both fields ascend.
	horizons []horizon
	// releasedID is the furthest that vacuum's horizon has been. A standby that replays from an old checkpoint
	// reports an earlier xmin at first, but the rows before releasedID were not kept for it.
	releasedID int64
}

type horizon struct {
	time          time.Time
	transactionID int64
}

func (l *horizonLog) countUpTo(transactionID int64) int {
	return sort.Search(len(l.horizons), func(index int) bool { return l.horizons[index].transactionID > transactionID })
}

// recordSample returns the time since the application's horizon passed the oldest ID that has been held without interruption.
func (l *horizonLog) recordSample(now time.Time, applicationID, heldID int64) time.Duration {
	// A failover discards the transactions that no standby had.
	l.horizons = append(l.horizons[:l.countUpTo(applicationID)], horizon{now, applicationID})
	l.releasedID = min(max(l.releasedID, heldID), applicationID)
	if index := l.countUpTo(l.releasedID); index < len(l.horizons) {
		return now.Sub(l.horizons[index].time)
	}
	return 0
}

// holdMonitor has the results of all shards.
type holdMonitor struct {
	mutex   sync.Mutex
	longest hold
}

func (b *benchmark) watchHolds(ctx context.Context) error {
	return b.watchPrimaries(ctx, func(shardMap *shardmap.Map) []string {
		if shardMap.Move != nil && shardMap.Move.Phase == shardmap.PhaseStreaming { // The new shards may serve from here on.
			return shardMap.ListShards()
		}
		return shardMap.Current.Shards
	}, b.watchShardHolds)
}

func (b *benchmark) watchShardHolds(ctx context.Context, primary *primaryConnection) {
	var horizons horizonLog
	for successTime := time.Now(); timeutil.Sleep(ctx, sampleInterval) == nil; {
		held, isSlotLost, err := b.sampleHold(ctx, primary, &horizons)
		if err != nil {
			if time.Since(successTime) > stallDuration {
				b.violations.addViolation("availability", "the primary of %s has not answered for %s: %v", primary.shard, stallDuration, err)
			}
			continue
		}
		successTime = time.Now()
		if isSlotLost {
			b.violations.addViolation("retention", "the move's slot on %s has lost its WAL", primary.shard)
		}
		if held.duration > maxHoldDuration {
			b.violations.addViolation("vacuum", "held back for %s", held)
		}
		b.holds.mutex.Lock()
		if held.duration >= b.holds.longest.duration {
			b.holds.longest = held
		}
		b.holds.mutex.Unlock()
	}
}

func (b *benchmark) sampleHold(ctx context.Context, primary *primaryConnection, horizons *horizonLog) (hold, bool, error) {
	held, applicationUser := hold{shard: primary.shard}, b.cluster.Config.Credentials.ApplicationUser
	var horizonID, heldID int64
	var isSlotLost bool
	err := primary.runQuery(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		return conn.QueryRow(ctx, holdQuery, applicationUser).Scan(&horizonID, &held.holder, &heldID, &isSlotLost)
	})
	if err != nil {
		return held, false, err
	}
	held.duration = horizons.recordSample(time.Now(), horizonID, heldID)
	return held, isSlotLost, nil
}
