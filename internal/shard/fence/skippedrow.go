package fence

import (
	"fmt"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// skipTriggerName precedes the application's BEFORE triggers.
const skipTriggerName = `"!pgrekey_skip_follower_row"`

// formatSkipTrigger returns the statements that replace or drop the trigger of fencesql.FormatTriggerFilter.
func (i *installer) formatSkipTrigger(table *catalog.Table) string {
	name := table.FormatName()
	function := "pgrekey.skip_follower_row_" + sqltext.DigestName(name) + "()"
	if i.rangeLayout == nil || !table.HasRestrictedWriter {
		return "DROP FUNCTION IF EXISTS " + function + " CASCADE"
	}
	body := fmt.Sprintf(`BEGIN
    IF pgrekey.is_row_skipped(%s) THEN
        RETURN NULL;
    END IF;
    RETURN coalesce(NEW, OLD);
END`, i.formatRowRange(name, "OLD."))
	return fmt.Sprintf(`CREATE OR REPLACE FUNCTION %s RETURNS trigger LANGUAGE plpgsql AS %s;
		CREATE OR REPLACE TRIGGER %s BEFORE UPDATE OR DELETE ON %s FOR EACH ROW
		WHEN (pg_catalog.current_setting('pgrekey.filtered_statement', true) <> '' AND pg_catalog.pg_trigger_depth() = 0)
		EXECUTE FUNCTION %[1]s`, function, sqltext.QuoteLiteral(body), skipTriggerName, name)
}
