package fence

import (
	_ "embed" // Required by go:embed.
	"fmt"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

//go:embed newpartition.sql
var newPartitionSQL string

// newPartitionTriggerPrefix precedes the digest of the root's name, so that one root can become a partition of another.
const newPartitionTriggerPrefix = "pgrekey_check_partitions_"

// formatNewPartitionTrigger returns the statements that replace the trigger of newPartitionSQL on table.
// It changes nothing during a move, which refuses to cut after DDL that bypassed the routers.
func (i *installer) formatNewPartitionTrigger(table *catalog.Table) string {
	if !table.IsPartitioned || i.rangeLayout != nil {
		return ""
	}
	name := table.FormatName()
	statements := "DO " + sqltext.QuoteLiteral(fmt.Sprintf(`DECLARE trigger_name name; BEGIN
		FOR trigger_name IN SELECT tgname FROM pg_trigger WHERE tgrelid = %s::regclass AND tgparentid = 0 AND starts_with(tgname, '%s') LOOP
			EXECUTE format('DROP TRIGGER %%I ON %%s', trigger_name, %[1]s);
		END LOOP; END`, sqltext.QuoteLiteral(name), newPartitionTriggerPrefix))
	if table.Root == "" {
		events, condition, code := "INSERT OR UPDATE OR DELETE", referenceRole+" IN ('leader', 'finished')", "0A000"
		if !table.IsReference {
			events, code = "INSERT OR UPDATE", CodeMisplacedRow
			condition = "NOT " + fencesql.FormatPlacementCondition(i.ownLayout, i.shard, name, "NEW.")
		}
		statements += fmt.Sprintf("; CREATE TRIGGER %s%s AFTER %s ON %s FOR EACH ROW WHEN (%s) EXECUTE FUNCTION pgrekey.check_new_partition('%s')",
			newPartitionTriggerPrefix, sqltext.DigestName(name), events, name, condition, code)
	}
	return postgres.FormatTableDDL(name, statements) // A row trigger evaluates the partition key, which is the owner's code.
}
