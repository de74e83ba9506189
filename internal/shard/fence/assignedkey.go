package fence

import (
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// assignedKeyTriggerName precedes the application's BEFORE triggers. If an UPDATE assigns a key of another shard, those find only
// follower rows by that key, or none. They could then skip the row, which trigger rowTriggerName would never see.
const assignedKeyTriggerName = `"!pgrekey_check_assigned_key"`

// formatAssignedKeyTrigger returns the statements that replace the trigger assignedKeyTriggerName of table.
func (i *installer) formatAssignedKeyTrigger(table *catalog.Table) string {
	name := table.FormatName()
	var columnNames []string
	for _, key := range i.listKeys(name) {
		for _, column := range key.Columns {
			columnNames = append(columnNames, column.Name)
		}
	}
	if !table.HasBeforeUpdateTrigger || columnNames == nil {
		return fmt.Sprintf("DROP TRIGGER IF EXISTS %s ON %s", assignedKeyTriggerName, name)
	}
	slices.Sort(columnNames)
	// The router authorizes no row move if a trigger reads sharded rows.
	body := fmt.Sprintf("DECLARE is_locked boolean; row_range integer; BEGIN IF %s OR %s <> '' THEN RETURN NEW; END IF; %s RETURN NEW; END",
		i.formatUnchangedKey(name), rowMoveXID, i.formatOwnershipCheck(name, "NEW"))
	return fmt.Sprintf(`CREATE OR REPLACE FUNCTION pgrekey.check_row_key_%s() RETURNS trigger LANGUAGE plpgsql AS %s;
		CREATE OR REPLACE TRIGGER %s BEFORE UPDATE OF %s ON %s FOR EACH ROW EXECUTE FUNCTION pgrekey.check_row_key_%[1]s()`,
		sqltext.DigestName(name), sqltext.QuoteLiteral(body), assignedKeyTriggerName, sqltext.FormatColumnList("", slices.Compact(columnNames)), name)
}
