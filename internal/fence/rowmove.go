package fence

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

//go:embed rowmove.sql
var rowMoveSQL string

// RowMoveLabel is the twophase.Transaction.Label of a transaction that moves rows.
const RowMoveLabel = "row_move"

// The SQLSTATE values of the reports of row moves, by the snapshot that they describe. rowmove.sql explains them.
const (
	CodeRowMovesBefore = "PR031"
	CodeRowMovesDuring = "PR032"
	CodeRowMovesAfter  = "PR033"
)

// The statements that report row moves around a statement, and the condition that does so in its snapshot.
const (
	ReportRowMovesBefore = "SELECT pgrekey.report_row_moves('" + CodeRowMovesBefore + "')"
	ReportRowMovesDuring = "(SELECT pgrekey.report_row_moves('" + CodeRowMovesDuring + "'))"
	ReportRowMovesAfter  = "SELECT pgrekey.report_row_moves('" + CodeRowMovesAfter + "')"
	// RefuseRowMoves raises CodeFrozen where ReportRowMovesAfter would send a report.
	RefuseRowMoves = "SELECT pgrekey.report_row_moves(NULL)"
)

// FormatRowMoveRecord returns the statement that records a row move to or from peer.
// epoch is that of a map by which the rows were inserted or of a later one, or 0 outside a move.
func FormatRowMoveRecord(peer string, tag, epoch int64) string {
	return fmt.Sprintf("SELECT pgrekey.record_row_move(%s, %d, %d)", postgres.QuoteLiteral(peer), tag, epoch)
}

// FormatRemovalStart returns the statement that precedes the DELETE of the rows that leave a shard.
// It raises unless the router can move rows of the table called tableName. move may be nil.
func FormatRemovalStart(tableName string, move *shardmap.Move) string {
	sql := "SELECT pgrekey.check_movable(" + postgres.QuoteLiteral(tableName) + ")"
	if move.IsFencedByRange() && move.Moved.CountRanges() > 0 && !move.IsFullyMoved() {
		sql += ", pgrekey.exclude_verification()"
	}
	return sql
}

// HoldEvictions waits for the transactions that move a row away from the shard of conn and can evict
// its follower row, and delays later ones until ReleaseEvictions or the end of conn, but for at most 3 s.
func HoldEvictions(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, `SELECT setval('pgrekey.eviction_hold_deadline', (extract(epoch FROM clock_timestamp()) * 1000)::bigint + 3000);
		SELECT pg_advisory_lock(1380339267, -8)`)
	return err
}

// ReleaseEvictions ends HoldEvictions. It fails if a row move has passed the hold.
func ReleaseEvictions(ctx context.Context, conn *pgx.Conn) error {
	var wasPassed bool
	err := conn.QueryRow(ctx, "SELECT last_value = 0, pg_advisory_unlock(1380339267, -8) FROM pgrekey.eviction_hold_deadline").Scan(&wasPassed, nil)
	if wasPassed {
		return errors.New("a row moved to another shard while the snapshots were taken")
	}
	return err
}

// FormatOwnershipCondition returns the condition under which the row trigger of shard accepts the key
// of a row of the table called tableName. qualifier is as for keyspace.Key.FormatIDExpression.
func FormatOwnershipCondition(shardMap *shardmap.Map, shard, tableName, qualifier string) string {
	if !shardMap.Move.IsFencedByRange() {
		return FormatPlacementCondition(shardMap.GetServingLayout(), shard, tableName, qualifier)
	}
	target := shardMap.Move.Target
	condition := fmt.Sprintf("pg_catalog.get_bit((SELECT readable FROM pgrekey.shard_state), %s) = 1", formatRangeCall(target.ID, target.TableKeys[tableName], qualifier))
	if !target.HasShard(shard) {
		condition += " AND " + FormatPlacementCondition(shardMap.Current, shard, tableName, qualifier)
	}
	return condition
}

// FormatEviction returns the statement that precedes the INSERT of moved rows during a move. oldRows is a JSON array of
// the "old" members of their elements in the result of pgrekey.collect_moved_rows.
func FormatEviction(oldRows string) string {
	return "SELECT pgrekey.evict_follower_rows(" + postgres.QuoteLiteral(oldRows) + ")"
}

// formatEviction returns the statement that replaces the table's part of pgrekey.evict_follower_rows. The function deletes
// the follower rows that have both keys of the given row and conflict with it in a unique index, which makes them its copy.
func (i *installer) formatEviction(table *catalog.Table) string {
	name := table.FormatName()
	function := "pgrekey.evict_row_" + postgres.DigestName(name) + "(old_values jsonb)"
	var deletions []string
	for _, index := range table.UniqueIndexes {
		if i.rangeLayout == nil || index.CoversKey(i.rangeLayout.TableKeys[name]) {
			continue
		}
		condition := fmt.Sprintf("get_bit((SELECT readable FROM pgrekey.shard_state), %s) = 0", formatRangeCall(i.rangeLayout.ID, i.rangeLayout.TableKeys[name], "pgrekey_other."))
		for _, key := range i.listKeys(name) {
			for _, column := range key.Columns {
				condition += fmt.Sprintf(" AND pgrekey_other.%s IS NOT DISTINCT FROM pgrekey_old.%[1]s", postgres.QuoteIdentifier(column.Name))
			}
		}
		deletions = append(deletions, fmt.Sprintf("DELETE FROM ONLY %s WHERE ctid = ANY (ARRAY(SELECT pgrekey_other.ctid %s AND %s));",
			name, table.FormatConflictSource(&index, "pgrekey_old."), condition))
	}
	if deletions == nil {
		return "DROP FUNCTION IF EXISTS " + function
	}
	var values []string // A literal is read by the type's input function, and a text value possibly by a user's cast.
	for _, column := range table.ListStoredColumns() {
		values = append(values, fmt.Sprintf("quote_nullable(old_values ->> %s) || %s",
			postgres.QuoteLiteral(column.Name), postgres.QuoteLiteral("::"+column.TypeName+" AS "+postgres.QuoteIdentifier(column.Name))))
	}
	body := fmt.Sprintf(`#variable_conflict use_column
DECLARE
    pgrekey_old record;
BEGIN
    IF NOT has_table_privilege(session_user, coalesce(pg_partition_root(%[1]s), %[1]s), 'DELETE')
        OR (SELECT relrowsecurity FROM pg_class WHERE oid = coalesce(pg_partition_root(%[1]s), %[1]s)) THEN
        RETURN;
    END IF;
    EXECUTE 'SELECT ' || %[2]s INTO pgrekey_old;
    %[3]s
END`, postgres.QuoteLiteral(name)+"::regclass", strings.Join(values, " || ', ' || "), strings.Join(deletions, "\n    "))
	return fmt.Sprintf(`CREATE OR REPLACE FUNCTION %s RETURNS void LANGUAGE plpgsql SECURITY DEFINER
		SET search_path = pg_catalog, pg_temp SET session_replication_role = replica AS %s; %s`, function, postgres.QuoteLiteral(body), postgres.FormatDefinerChange(function))
}
