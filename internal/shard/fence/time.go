package fence

import (
	_ "embed"
	"fmt"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

//go:embed time.sql
var timeSQL string

// timeTriggerName follows the application's BEFORE triggers, and precedes the other ones of the fence.
const timeTriggerName = `"~pgrekey_adjust_time"`

// formatTimeTrigger returns the statement that creates or drops the trigger that applies a TimeCorrection.
func formatTimeTrigger(table *catalog.Table) string {
	if !table.HasTimeWriter || table.IsPartitioned {
		return fmt.Sprintf("DROP TRIGGER IF EXISTS %s ON %s", timeTriggerName, table.FormatName())
	}
	return fmt.Sprintf(`CREATE OR REPLACE TRIGGER %s BEFORE INSERT OR UPDATE ON %s FOR EACH ROW
		WHEN (pg_catalog.current_setting('pgrekey.time_corrections', true) <> '') EXECUTE FUNCTION pgrekey.adjust_time(%s)`,
		timeTriggerName, table.FormatName(), sqltext.QuoteLiteral(table.GetRootName()))
}
