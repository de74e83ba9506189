package migration

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
)

// During the backfill a new shard is incomplete: it lacks the indexes, foreign keys, triggers and policies of pgrekey.pending_ddl.
// A migration runs there without its foreign keys and concurrent index builds, and adds those and the index attachments of its
// partitions to that table. Apart from them, it must change the same objects on every shard.

const streamingRemedy = "repeat it when `pgrekey reshard status` shows phase streaming"

//go:embed deferred.sql
var deferredQuery string

// deferredObject is a foreign key, an index, or what a partition inherits from its table.
type deferredObject struct {
	// Names has its keys in drift.Digests.
	Names     []string
	TableName string
	// ImmediateSQL runs in the migration, and PendingSQL after the shard's indexes. Either can be empty.
	ImmediateSQL, PendingSQL string
}

func isCopying(shardMap *shardmap.Map) bool {
	return shardMap.Move != nil && shardMap.Move.Phase == shardmap.PhaseCopying
}

func isIncomplete(shardMap *shardmap.Map, shard string) bool {
	return isCopying(shardMap) && shardMap.Move.Target.HasShard(shard)
}

// executeOnIncompleteShards runs sql, which has succeeded on the old shards.
func (m *Migration) executeOnIncompleteShards(client Client, sql string) error {
	err := client.RunOnShards(m.shardMap.Move.Target.Shards, func(ctx context.Context, conn *pgx.Conn, _ int) error {
		return conn.PgConn().ExecParams(ctx, sql, nil, nil, nil, nil).Read().Err
	})
	if strings.HasPrefix(postgres.GetSQLState(err), "42") {
		return newRefusalError(streamingRemedy, "the DDL needs an object that the new shards get only after their copy (%v)", err)
	}
	return err
}

// listChangedObjects returns the keys of drift.Digests that the migration has changed on a shard.
func (d *difference) listChangedObjects(shardIndex int) []string {
	return d.next.shards[shardIndex].schema.ListChangedObjects(d.initial.shards[shardIndex].schema)
}

// checkIncompleteShards refuses DDL after which a completed new shard would differ from the old ones, or could not load its rows.
func (d *difference) checkIncompleteShards() {
	isDeferred := map[string]bool{}
	for _, object := range d.next.shards[0].deferred {
		for _, name := range object.Names {
			isDeferred[name] = true
		}
	}
	expected, actual := d.listChangedObjects(0), d.listChangedObjects(len(d.shardMap.Current.Shards))
	for _, name := range slices.Concat(expected, actual) {
		if slices.Contains(expected, name) != slices.Contains(actual, name) && (!isDeferred[name] || slices.Contains(actual, name)) {
			d.addProblem(streamingRemedy, "the DDL would change %s in one layout only, because the new shards are incomplete", name)
		}
	}
	for _, table := range d.next.schema.Tables {
		earlier := d.earlierTables[table.FormatName()]
		if earlier != nil && !table.IsReference && len(table.UniqueIndexes) > len(earlier.UniqueIndexes) &&
			d.initial.shards[0].byName[table.FormatName()] != nil {
			d.addProblem(streamingRemedy, "table %s cannot get a unique index while its copy has several versions of a row",
				table.FormatName())
		}
	}
}

// listDeferrals returns the statements that make an incomplete shard get the deferred objects of the DDL.
func (d *difference) listDeferrals(shard string) []string {
	changed := d.listChangedObjects(slices.Index(d.shardMap.ListShards(), shard))
	statements := []string{drift.FormatPreparedRemoval(changed)}
	created := d.next.shards[0].schema.ListChangedObjects(d.previous.shards[0].schema)
	for _, object := range d.next.shards[0].deferred {
		if !slices.Contains(created, object.Names[0]) || slices.Contains(changed, object.Names[0]) {
			continue
		}
		if object.ImmediateSQL != "" {
			statements = append(statements, postgres.FormatTableDDL(object.TableName, object.ImmediateSQL))
		}
		if object.PendingSQL != "" {
			statements = append(statements, formatPendingInsert(object))
		}
	}
	return statements
}

// formatPendingInsert puts the attachment of an index before every foreign key, which can need it, and a foreign key last.
func formatPendingInsert(object deferredObject) string {
	return "DO " + sqltext.QuoteLiteral(fmt.Sprintf(`DECLARE
    preceding integer := (SELECT max(ordinal) FROM pgrekey.pending_ddl WHERE is_index OR %t);
BEGIN
    IF NOT EXISTS (SELECT FROM pgrekey.pending_ddl WHERE is_index) THEN
        RAISE lock_not_available USING MESSAGE = 'the copy of the move has finished during the migration; repeat it';
    END IF;
    UPDATE pgrekey.pending_ddl SET ordinal = -ordinal - 1 WHERE ordinal > preceding;
    UPDATE pgrekey.pending_ddl SET ordinal = -ordinal WHERE ordinal < 0;
    INSERT INTO pgrekey.pending_ddl VALUES (preceding + 1, false, %s);
END`, object.ImmediateSQL == "", sqltext.QuoteLiteral(postgres.FormatTableDDL(object.TableName, object.PendingSQL))))
}

// formatLoadedMark returns the statement that excludes a created table from the backfill, since the streams carry all its rows.
func formatLoadedMark(table *change.Table) string {
	return fmt.Sprintf(`INSERT INTO pgrekey.copy_progress
		SELECT source, %d, 0, int8multirange(int8range(0, 9223372036854775807)), 0 FROM pgrekey.stream`, table.Index)
}
