package lookup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	// rescanChunkRowCount is the size of a chunk, without the further rows that have its last value. It also bounds a stored batch.
	rescanChunkRowCount = 1 << 15
	// rescanPauseFactor is the pause after a chunk, as a multiple of its duration.
	rescanPauseFactor = 3

	transactionPollInterval = 100 * time.Millisecond

	// leadingColumnQuery reports whether a B-tree has all rows of table $1 in the order of column $2.
	leadingColumnQuery = `SELECT EXISTS (SELECT FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[0]
		WHERE indrelid = to_regclass($1) AND attname = $2 AND indisvalid AND indpred IS NULL AND indcollation[0] = attcollation
			AND pg_indexam_has_property((SELECT relam FROM pg_class WHERE oid = indexrelid), 'can_order'))`
)

// Rescan finds every entry that one shard relies on, for index shards that have lost some. Clients keep writing meanwhile.
//
// It reads each relation in the order of the indexed value. A write cannot move a row from the unread to the read part without
// changing that value, and the trigger then requires a new entry or finds a receipt, which Rescan reads too.
type Rescan struct {
	Layout *shardmap.Layout
	Tables []catalog.Table
	// Store must make entries durable on the index shards that can lack them.
	Store func(ctx context.Context, entries *lookupindex.Batch) error

	// sources has the remaining work. It is nil until the transactions from before the first call of Run have ended.
	sources []*entrySource
}

// entrySource is a relation with entries, and the position of its scan.
type entrySource struct {
	tableName, columnName string
	// entrySQL has the hash and the range index of a row's entry, and one more value.
	entrySQL           string
	isApplicationTable bool
	// lastValue is the text of the highest value of columnName that has been read, or nil.
	lastValue *string
}

// Run needs the administrator's conn to the shard's primary. After an error, another call continues at the failed chunk.
func (r *Rescan) Run(ctx context.Context, conn *pgx.Conn) error {
	if r.sources == nil {
		// A transaction stores its entries before it commits, so an open one can have lost them.
		if err := waitForOpenTransactions(ctx, conn); err != nil {
			return err
		}
		r.sources = r.listSources()
	}
	return postgres.RunRestricted(ctx, conn, func(restrictedConn *pgx.Conn) error {
		if _, err := restrictedConn.Exec(ctx, "SET row_security = off"); err != nil {
			return err
		}
		for ; len(r.sources) > 0; r.sources = r.sources[1:] {
			source, sourceConn := r.sources[0], conn
			if source.isApplicationTable {
				sourceConn = restrictedConn
			}
			if err := r.scanSource(ctx, sourceConn, source); err != nil {
				return fmt.Errorf("read the lookup entries of %s: %w", source.tableName, err)
			}
		}
		return nil
	})
}

func waitForOpenTransactions(ctx context.Context, conn *pgx.Conn) error {
	var limit string
	if err := conn.QueryRow(ctx, "SELECT pg_current_xact_id()::text").Scan(&limit); err != nil {
		return err
	}
	for {
		var haveEnded bool
		err := conn.QueryRow(ctx, "SELECT pg_snapshot_xmin(pg_current_snapshot()) > $1::text::xid8", limit).Scan(&haveEnded)
		if err != nil || haveEnded {
			return err
		}
		if err := timeutil.Sleep(ctx, transactionPollInterval); err != nil {
			return err
		}
	}
}

// listSources has the queue before the receipts, because an entry moves in that direction.
func (r *Rescan) listSources() (sources []*entrySource) {
	for _, tableName := range []string{"pgrekey.lookup_queue", "pgrekey.lookup_receipt"} {
		sources = append(sources, &entrySource{tableName: tableName, columnName: "value_hash", entrySQL: "value_hash, range_index, true"})
	}
	for _, table := range r.Tables {
		rootName := table.GetRootName()
		for _, index := range listTableIndexes(r.Layout, rootName) {
			sources = append(sources, &entrySource{
				tableName: table.FormatName(), columnName: index.TableKeys[rootName].Columns[0].Name,
				entrySQL: index.formatEntry(r.Layout, rootName, ""), isApplicationTable: true,
			})
		}
	}
	return sources
}

// scanSource reads a relation without a B-tree on the indexed value in one chunk.
func (r *Rescan) scanSource(ctx context.Context, conn *pgx.Conn, source *entrySource) error {
	var isOrdered bool
	if err := conn.QueryRow(ctx, leadingColumnQuery, source.tableName, source.columnName).Scan(&isOrdered); err != nil {
		return err
	} else if !isOrdered {
		return r.storeEntries(ctx, conn, source, "true")
	}
	column := "scanned." + sqltext.QuoteIdentifier(source.columnName)
	for {
		startTime, condition := time.Now(), column+" IS NOT NULL"
		if source.lastValue != nil {
			condition = column + " > " + sqltext.QuoteLiteral(*source.lastValue)
		}
		var endValue string
		err := conn.QueryRow(ctx, fmt.Sprintf("SELECT %[1]s::text FROM ONLY %[2]s AS scanned WHERE %[3]s ORDER BY %[1]s OFFSET %[4]d LIMIT 1",
			column, source.tableName, condition, rescanChunkRowCount), pgx.QueryExecModeExec).Scan(&endValue)
		if errors.Is(err, pgx.ErrNoRows) {
			return r.storeEntries(ctx, conn, source, condition+" OR "+column+" IS NULL")
		} else if err != nil {
			return err
		}
		if err := r.storeEntries(ctx, conn, source, condition+" AND "+column+" <= "+sqltext.QuoteLiteral(endValue)); err != nil {
			return err
		}
		source.lastValue = &endValue
		if err := timeutil.Sleep(ctx, rescanPauseFactor*time.Since(startTime)); err != nil {
			return err
		}
	}
}

// storeEntries passes the entries of the rows of source that satisfy condition to Store.
func (r *Rescan) storeEntries(ctx context.Context, conn *pgx.Conn, source *entrySource, condition string) error {
	var entry lookupindex.Entry
	entries := &lookupindex.Batch{}
	rows, _ := conn.Query(ctx, fmt.Sprintf("SELECT DISTINCT %s FROM ONLY %s AS scanned WHERE %s", source.entrySQL, source.tableName, condition),
		pgx.QueryExecModeExec)
	_, err := pgx.ForEachRow(rows, []any{&entry.Hash, &entry.RangeIndex, nil}, func() error {
		if entries.Append(entry); len(entries.Hashes) < rescanChunkRowCount {
			return nil
		}
		defer func() { entries = &lookupindex.Batch{} }()
		return r.Store(ctx, entries)
	})
	if err != nil {
		return err
	}
	return r.Store(ctx, entries)
}
