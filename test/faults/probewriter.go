package faults

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// WriteKind is the statement of a Probe.
type WriteKind string

// The kinds.
const (
	WriteInsert     WriteKind = "insert"
	WriteUpsert     WriteKind = "upsert"
	WriteKeyUpdate  WriteKind = "key update"
	WriteCrossShard WriteKind = "cross-shard insert"
	WriteReference  WriteKind = "reference write"
)

// countRows returns the number of rows that one write leaves in the table probes.
func (k WriteKind) countRows() int {
	return map[WriteKind]int{WriteInsert: 1, WriteUpsert: 1, WriteKeyUpdate: 1, WriteCrossShard: 2}[k]
}

func (k WriteKind) getInterval() time.Duration {
	if k == WriteInsert {
		return probeInterval
	}
	return 8 * probeInterval
}

// probeWriter sends the writes of one kind on one connection.
type probeWriter struct {
	dsn         string
	kind        WriteKind
	lastAttempt *atomic.Int64
	conn        *pgx.Conn
	// keys and attempt identify the rows of the current write. A kind with one key uses the first.
	keys    [2]history.Key
	attempt int64
}

func (w *probeWriter) closeConnection() {
	if w.conn != nil {
		_ = w.conn.PgConn().Conn().Close() // Does not block on a paused router.
	}
}

func (w *probeWriter) ensureConnection(ctx context.Context) (err error) {
	if w.conn == nil || w.conn.IsClosed() {
		w.conn, err = pgx.Connect(ctx, w.dsn)
	}
	return err
}

// prepareWrite does the work that is not measured: it connects, and inserts the row that the write will change.
func (w *probeWriter) prepareWrite(ctx context.Context, keys [2]history.Key) error {
	w.keys = keys
	_ = w.ensureConnection(ctx) // sendWrite connects again.
	if w.kind == WriteUpsert || w.kind == WriteKeyUpdate {
		return w.repeatWrite(ctx, WriteInsert)
	}
	return nil
}

// repeatWrite fails only when ctx ends.
func (w *probeWriter) repeatWrite(ctx context.Context, kind WriteKind) error {
	for w.sendWrite(ctx, kind) != nil {
		if err := timeutil.Sleep(ctx, probeRetryInterval); err != nil {
			return err
		}
	}
	return nil
}

// sendWrite can be repeated after an unknown outcome: it inserts new rows, or has the same effect again.
func (w *probeWriter) sendWrite(ctx context.Context, kind WriteKind) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if err := w.ensureConnection(ctx); err != nil {
		return err
	}
	if kind == WriteInsert || kind == WriteCrossShard {
		w.attempt = w.lastAttempt.Add(1)
	}
	sql, arguments := w.formatStatement(kind)
	_, err := w.conn.Exec(ctx, sql, arguments...)
	return err
}

func (w *probeWriter) formatStatement(kind WriteKind) (sql string, arguments []any) {
	const insert = "INSERT INTO probes (customer_id, tenant_id, account_id, attempt) VALUES ($1, $2, $3, $4)"
	first, second := w.keys[0], w.keys[1]
	arguments = []any{first.CustomerID, first.TenantID, first.AccountID, w.attempt, second.CustomerID, second.TenantID, second.AccountID}
	switch kind {
	case WriteUpsert:
		return insert + " ON CONFLICT (customer_id, tenant_id, account_id, attempt) DO UPDATE SET revision = 1", arguments[:4]
	case WriteKeyUpdate:
		return `UPDATE probes SET customer_id = $5, tenant_id = $6, account_id = $7
			WHERE customer_id = $1 AND tenant_id = $2 AND account_id = $3 AND attempt = $4`, arguments
	case WriteCrossShard:
		return insert + ", ($5, $6, $7, $4)", arguments
	case WriteReference:
		return "UPDATE currencies SET name = name WHERE code = 'EUR'", nil
	default:
		return insert, arguments[:4]
	}
}

// listRequiredShards returns the shards that the current write needs in shardMap. A key in a running cut needs both of its shards.
func (w *probeWriter) listRequiredShards(shardMap *shardmap.Map) (shards []string) {
	keys := w.keys[:]
	switch w.kind {
	case WriteReference:
		return shardMap.ListShards()
	case WriteInsert, WriteUpsert:
		keys = keys[:1]
	default:
	}
	for _, key := range keys {
		if owner := findOwner(shardMap, key); owner != "" {
			shards = append(shards, owner)
		} else {
			shards = append(shards, findShard(shardMap.Current, key), findShard(shardMap.Move.Target, key))
		}
	}
	return shards
}
