package fence

import (
	"context"
	_ "embed"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

//go:embed reference.sql
var referenceSQL string

// The statement and the report of a write to a reference table. reference.sql explains them.
const (
	// CodeReferenceChange marks an INFO message of the leader whose text is one change, in JSON.
	CodeReferenceChange = "PR030"
	// ApplyReferenceChanges runs on every other shard. Its parameter is the JSON array of the changes.
	ApplyReferenceChanges = "SELECT pgrekey.apply_reference_changes($1::json)"
)

// FormatReferenceWriteStart returns the statement that precedes the client's on the leader. move may be nil.
func FormatReferenceWriteStart(move *shardmap.Move) string {
	if move != nil && move.Phase == shardmap.PhasePreparing {
		return fmt.Sprintf("SELECT pgrekey.begin_uncopied_reference_write(%d)", move.Target.ID)
	}
	return "SELECT pgrekey.begin_reference_write('leader')"
}

// FormatReferenceWriteEnd returns the statement that follows the client's on the leader, which has reported changeCount changes.
func FormatReferenceWriteEnd(changeCount int) string {
	return fmt.Sprintf("SELECT pgrekey.finish_reference_write(%d)", changeCount)
}

// BeginReferenceCopy makes the leader refuse the writes that omit the shards of layoutID, and waits for those that it has accepted.
// Every old shard must have the move's fence, which refuses the routers that do not know of the move's PhasePreparing.
func BeginReferenceCopy(ctx context.Context, leader *pgx.Conn, layoutID int) error {
	return postgres.RunLiveDDL(ctx, leader, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, fmt.Sprintf(`SELECT pg_advisory_xact_lock(1380339267, -7);
			SELECT setval('pgrekey.reference_copy_layout', greatest(last_value, %d)) FROM pgrekey.reference_copy_layout`, layoutID))
		return err
	})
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
	if table.IsPartitioned {
		return statements
	}
	var keyColumns []string
	for _, column := range table.PrimaryKey {
		keyColumns = append(keyColumns, postgres.QuoteLiteral(column))
	}
	return statements + fmt.Sprintf(`;
		CREATE OR REPLACE TRIGGER pgrekey_report_reference_change AFTER INSERT OR UPDATE OR DELETE ON %[1]s
			FOR EACH ROW WHEN (%[2]s IN ('leader', 'finished')) EXECUTE FUNCTION pgrekey.report_reference_change(%[3]s);
		CREATE OR REPLACE TRIGGER "~pgrekey_copy_reference_row" BEFORE INSERT OR UPDATE OR DELETE ON %[1]s
			FOR EACH ROW WHEN (%[2]s = 'copy') EXECUTE FUNCTION pgrekey.copy_reference_row()`, name, referenceRole, strings.Join(keyColumns, ", "))
}

// HoldReferenceWrites waits for the open and prepared writes to reference tables on the shard of conn, and delays
// later ones until ReleaseReferenceWrites or the end of conn. While the leader holds them, each other shard that
// holds them has the leader's rows. A caller that holds another shard first can deadlock with a write.
func HoldReferenceWrites(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "SELECT pg_advisory_lock(1380339267, -7)")
	return err
}

// ReleaseReferenceWrites ends one HoldReferenceWrites.
func ReleaseReferenceWrites(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "SELECT pg_advisory_unlock(1380339267, -7)")
	return err
}

// IsReferenceLeader reports whether the shard of conn, which is in ownLayout, is the leader during the move to rangeLayout.
func IsReferenceLeader(ctx context.Context, conn *pgx.Conn, shard string, ownLayout, rangeLayout *shardmap.Layout) (bool, error) {
	owned, err := ReadOwnedRanges(ctx, conn, rangeLayout.ID)
	return err == nil && owned.Contains(0) && (ownLayout.ID == rangeLayout.ID || shard == ownLayout.Shards[0]), err
}
