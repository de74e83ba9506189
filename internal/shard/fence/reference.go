package fence

import (
	"context"
	_ "embed"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

//go:embed reference.sql
var referenceSQL string

//go:embed referencecopy.sql
var referenceCopySQL string

// FormatReferenceWriteStart returns the statement that precedes the client's on the leader. move may be nil.
func FormatReferenceWriteStart(move *shardmap.Move) string {
	if move != nil && move.Phase == shardmap.PhasePreparing {
		return fmt.Sprintf("SELECT pgrekey.begin_preparing_reference_write(%d)", move.Target.ID)
	}
	return "SELECT pgrekey.begin_reference_write('leader')"
}

// FormatReferenceWriteEnd returns the statement that follows the client's on the leader, which has reported changeCount changes.
func FormatReferenceWriteEnd(changeCount int) string {
	return fmt.Sprintf("SELECT pgrekey.finish_reference_write(%d)", changeCount)
}

// FormatReferenceInclusion returns the statement after which the leader's writes include the shards of layoutID, and are not logged.
// It must end a hold during which those shards have the leader's rows.
func FormatReferenceInclusion(layoutID int) string {
	return fmt.Sprintf("SELECT setval('pgrekey.reference_copy_layout', greatest(last_value, %d)) FROM pgrekey.reference_copy_layout", layoutID)
}

const referenceRole = "pg_catalog.current_setting('pgrekey.reference_role', true)"

// formatReferenceTriggers returns the statements that replace the triggers of a reference table.
// In a move, a write that no router copies to the other shards is refused.
func formatReferenceTriggers(table *catalog.Table, isInMove bool) string {
	name := table.FormatName()
	statements := fmt.Sprintf("DROP TRIGGER IF EXISTS %s ON %s", statementTriggerName, name)
	if isInMove {
		statements = fmt.Sprintf(`CREATE OR REPLACE TRIGGER %s BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s
			FOR EACH STATEMENT WHEN (coalesce(%s, '') = '') EXECUTE FUNCTION pgrekey.refuse_statement()`, statementTriggerName, name, referenceRole)
	}
	statements += ";" + formatReplicaTrigger(table, statementTriggerName, isInMove,
		"BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE", "STATEMENT", "pgrekey.refuse_statement()")
	if table.IsPartitioned {
		return statements
	}
	var keyColumns []string
	for _, column := range table.PrimaryKey {
		keyColumns = append(keyColumns, sqltext.QuoteLiteral(column))
	}
	for _, event := range []struct{ name, rows string }{{"insert", "NULL, NEW"}, {"update", "OLD, NEW"}, {"delete", "OLD, NULL"}} {
		statements += fmt.Sprintf(`; CREATE OR REPLACE TRIGGER pgrekey_report_reference_%s AFTER %[1]s ON %s FOR EACH ROW
			WHEN (CASE WHEN %s <> '' THEN pgrekey.report_reference_row(%s, ARRAY[%s]::text[], %s) END)
			EXECUTE FUNCTION pgrekey.report_reference_change()`,
			event.name, name, referenceRole, sqltext.QuoteLiteral(name), strings.Join(keyColumns, ", "), event.rows)
	}
	// Format version 1 had the dropped trigger.
	return statements + fmt.Sprintf(`; DROP TRIGGER IF EXISTS pgrekey_report_reference_change ON %[1]s;
		CREATE OR REPLACE TRIGGER "~pgrekey_copy_reference_row" BEFORE INSERT OR UPDATE OR DELETE ON %[1]s
			FOR EACH ROW WHEN (%[2]s = 'copy') EXECUTE FUNCTION pgrekey.copy_reference_row()`, name, referenceRole)
}

// IsReferenceLeader reports whether the shard of conn, which is in ownLayout, is the leader during the move to rangeLayout.
func IsReferenceLeader(ctx context.Context, conn *pgx.Conn, shard string, ownLayout, rangeLayout *shardmap.Layout) (bool, error) {
	owned, err := ReadOwnedRanges(ctx, conn, rangeLayout.ID)
	return err == nil && owned.Contains(rangeLayout.FindLeaderRange()) && (rangeLayout.IsPartial() || shard == ownLayout.Shards[0]), err
}
