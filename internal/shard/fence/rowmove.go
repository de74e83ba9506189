package fence

import (
	_ "embed" // Required by go:embed.
	"fmt"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// rowMoveSQL explains the steps of a row move.
//
//go:embed rowmove.sql
var rowMoveSQL string

// rowMoveOwnersSQL keeps the administrator's privileges from the functions that use the application's tables.
var rowMoveOwnersSQL = strings.Join([]string{
	postgres.FormatDefinerChange("pgrekey.depart_row"), postgres.FormatDefinerChange("pgrekey.end_departures"),
	postgres.FormatDefinerChange("pgrekey.begin_arrivals"), postgres.FormatDefinerChange("pgrekey.end_arrivals"),
}, ";")

// The statements of a row move.
const (
	// AuthorizeRowMove precedes BeginDepartures or StoreMovedRows. Its parameters are the result
	// of routerproof.ComputeProof, and whether a row that the statement itself inserts may leave the shard.
	AuthorizeRowMove = "SELECT pgrekey.authorize_row_move($1, $2)"
	BeginDepartures  = "SELECT pgrekey.begin_departures()"
	EndDepartures    = "SELECT pgrekey.end_departures()"
	// StoreMovedRows has a JSON array of the results of EndDepartures as its parameter.
	StoreMovedRows = "SELECT pgrekey.store_moved_rows($1::json)"
)

// rowMoveXID is the text of the xmin of the rows that the statement of a row move writes. It is empty or null outside one.
const rowMoveXID = "pg_catalog.current_setting('pgrekey.row_move_xid', true)"

// formatDeparture returns the statement of the row trigger that replaces its other checks during the statement of a row move.
func (i *installer) formatDeparture(tableName string) string {
	layouts := []*shardmap.Layout{i.ownLayout}
	var checkOldRow, lockNewRange string
	if i.rangeLayout != nil {
		layouts = []*shardmap.Layout{i.shardMap.Current, i.rangeLayout}
		lockNewRange = fmt.Sprintf("is_locked := pgrekey.lock_range(%s);", i.formatRowRange(tableName, "NEW."))
		checkOldRow = fmt.Sprintf(`IF TG_OP = 'INSERT' THEN
        ELSIF %s THEN
            is_locked := pgrekey.lock_range(%s);
        ELSIF OLD.xmin::text <> %s THEN
            PERFORM pgrekey.raise_refusal('`+CodeNotOwner+`', pg_catalog.concat('this shard does not own range ', %[2]s));
        END IF;`, i.formatStayCondition(tableName, "OLD."), i.formatRowRange(tableName, "OLD."), rowMoveXID)
	}
	var keyspaceIDs []string
	for _, layout := range layouts {
		keyspaceIDs = append(keyspaceIDs, fmt.Sprintf("%d, %s", layout.ID, layout.TableKeys[tableName].FormatIDExpression("NEW.")))
	}
	return fmt.Sprintf(`IF %s <> '' THEN
        %s
        IF TG_OP = 'DELETE' THEN
        ELSIF %s THEN
            %s
        ELSE
            is_locked := pgrekey.depart_row(TG_RELID, NEW.ctid, TG_OP, pg_catalog.json_build_object(%s));
        END IF;
        RETURN NULL;
    END IF;`, rowMoveXID, checkOldRow, i.formatStayCondition(tableName, "NEW."), lockNewRange, strings.Join(keyspaceIDs, ", "))
}

func (i *installer) formatRowRange(tableName, qualifier string) string {
	return fencesql.FormatRangeCall(i.rangeLayout.ID, i.rangeLayout.TableKeys[tableName], qualifier)
}

// formatStayCondition returns the condition that the shard owned the key of a row at BeginDepartures.
func (i *installer) formatStayCondition(tableName, qualifier string) string {
	condition := fencesql.FormatPlacementCondition(i.ownLayout, i.shard, tableName, qualifier)
	if i.rangeLayout == nil {
		return condition
	}
	return fmt.Sprintf("%s AND pg_catalog.substr(pg_catalog.current_setting('pgrekey.row_move_ranges'), %s + 1, 1) = '1'",
		condition, i.formatRowRange(tableName, qualifier))
}

// formatMovedRowTrigger returns the statements that replace the copy of a row trigger of table which fires while
// pgrekey.store_moved_rows suppresses the others. trigger is its quoted name, and timing is BEFORE or AFTER.
func formatMovedRowTrigger(table *catalog.Table, trigger, timing, function string) string {
	name := sqltext.QuoteIdentifier(strings.Trim(trigger, `"`) + "_moved")
	if !table.HasInsertCode {
		return fmt.Sprintf("DROP TRIGGER IF EXISTS %s ON %s", name, table.FormatName())
	}
	return fmt.Sprintf(`CREATE OR REPLACE TRIGGER %s %s INSERT ON %s FOR EACH ROW
		WHEN (pg_catalog.current_setting('pgrekey.stores_moved_rows', true) = 'on') EXECUTE FUNCTION %s;
		ALTER TABLE %[3]s ENABLE REPLICA TRIGGER %[1]s`, name, timing, table.FormatName(), function)
}
