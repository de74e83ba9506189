package fence

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	// followerTriggerName follows the application's BEFORE triggers, which may change the row.
	followerTriggerName = `"~pgrekey_check_follower_rows"`
	// newKeyTriggerName is for a row that can leave its range, and so conflict with a follower row in any unique index.
	newKeyTriggerName = `"~pgrekey_check_new_key"`
	// newPartitionKeyTriggerName is newKeyTriggerName for a row that also changes its partition, which sees an INSERT.
	newPartitionKeyTriggerName = `"~pgrekey_check_new_key_of_partition"`
	// referrerTriggerName also follows the trigger that skips a copy's own writes to a reference table.
	referrerTriggerName  = `"~pgrekey_park_referring_rows"`
	storedRowTriggerName = "pgrekey_report_stored_row"

	reportsWrittenRows = "pg_catalog.current_setting('pgrekey.conflict_reports', true) = '" + string(ReportWrittenRows) + "'"
)

// followerCode generates one table's part of followerSQL.
type followerCode struct {
	*installer
	table *catalog.Table
	// These are the signatures of the table's functions.
	triggerFunction, newKeyFunction, conflictFunction, parkingFunction, descriptionFunction string
	// indexes has the unique indexes that lack the new key.
	indexes []catalog.UniqueIndex
}

// formatFollowerCode returns the statements that replace the functions and triggers of table.
func (i *installer) formatFollowerCode(table *catalog.Table) string {
	digest := sqltext.DigestName(table.FormatName())
	c := &followerCode{
		installer: i, table: table, triggerFunction: "pgrekey.check_follower_rows_" + digest + "()",
		newKeyFunction:      "pgrekey.check_new_key_" + digest + "()",
		conflictFunction:    "pgrekey.find_conflicts_" + digest + "(pgrekey_operation text, pgrekey_row_text text)",
		parkingFunction:     "pgrekey.park_conflicts_" + digest + "(pgrekey_operation text, pgrekey_row_texts text[])",
		descriptionFunction: "pgrekey.describe_rows_" + digest + "(OUT ownership_sql text, OUT parking_sql text)",
	}
	// Only format versions 1 to 4 have the last four functions.
	statements := []string{fmt.Sprintf(`DROP FUNCTION IF EXISTS %s, %s, %s, %s, %s, pgrekey.evict_row_%s,
		pgrekey.park_read_rows_%[6]s, pgrekey.find_read_rows_%[6]s, pgrekey.skip_follower_row_%[6]s CASCADE`,
		c.triggerFunction, c.newKeyFunction, c.conflictFunction, c.parkingFunction, c.descriptionFunction, digest)}
	switch {
	case i.rangeLayout == nil, table.IsPartitioned:
	case table.IsReference:
		statements = append(statements, c.listReferenceStatements()...)
	default:
		statements = append(append(statements, c.formatDescription()), c.listIndexStatements()...)
	}
	return strings.Join(statements, ";\n")
}

// formatDefinerFunction defines a function for a writer that may not be allowed to read the rows that it conflicts with.
func formatDefinerFunction(signature, resultAndOptions, body string) string {
	return fmt.Sprintf("CREATE FUNCTION %s RETURNS %s LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS %s; %s",
		signature, resultAndOptions, sqltext.QuoteLiteral("#variable_conflict use_column\n"+body), postgres.FormatDefinerChange(signature))
}

func (c *followerCode) formatTrigger(name, events, condition string) string {
	return fmt.Sprintf("CREATE OR REPLACE TRIGGER %s %s ON %s FOR EACH ROW %s EXECUTE FUNCTION %s",
		name, events, c.table.FormatName(), condition, c.triggerFunction)
}

// formatParkingFunction defines the function that runs statement for each pgrekey_row.
// It sets session_replication_role once for all rows, because each change of it discards the session's plans.
func (c *followerCode) formatParkingFunction(statement string) string {
	return formatDefinerFunction(c.parkingFunction, "void SET session_replication_role = replica", fmt.Sprintf(
		`DECLARE pgrekey_row %s; pgrekey_row_text text;
		BEGIN FOREACH pgrekey_row_text IN ARRAY pgrekey_row_texts LOOP pgrekey_row := pgrekey_row_text::%[1]s; %s END LOOP; END`,
		c.table.FormatName(), statement))
}

func (c *followerCode) listReferenceStatements() []string {
	return []string{
		formatDefinerFunction(c.conflictFunction, "bigint[] STABLE", fmt.Sprintf(
			"BEGIN RETURN pgrekey.find_owned_referrers(%s, pgrekey_operation, pgrekey_row_text::%s); END",
			sqltext.QuoteLiteral(c.table.FormatName()), c.table.FormatName())),
		c.formatParkingFunction(fmt.Sprintf("PERFORM pgrekey.park_referring_rows(%s, pgrekey_operation, pgrekey_row, NULL, true);",
			sqltext.QuoteLiteral(c.table.FormatName()))),
		formatDefinerFunction(c.triggerFunction, "trigger",
			"BEGIN PERFORM pgrekey.park_referring_rows(TG_RELID, TG_OP, OLD, NEW, false); RETURN coalesce(NEW, OLD); END"),
		c.formatTrigger(referrerTriggerName, "BEFORE UPDATE OR DELETE", ""),
	}
}

// formatOwnership returns the condition that the shard owns the row pgrekey_other, or that a running row move has written it.
func (c *followerCode) formatOwnership() string {
	return fmt.Sprintf("(get_bit((SELECT readable FROM pgrekey.shard_state), %s) = 1 OR pgrekey_other.xmin::text IS NOT DISTINCT FROM %s)",
		fencesql.FormatRangeCall(c.rangeLayout.ID, c.rangeLayout.TableKeys[c.table.FormatName()], "pgrekey_other."), rowMoveXID)
}

// formatDescription defines the function that returns formatOwnership, and the statement that
// parks the rows with the ctid values $1. That statement returns one row for each range and old shard.
func (c *followerCode) formatDescription() string {
	name, current := c.table.FormatName(), c.shardMap.Current
	parked := change.DescribeParkedTable(c.shardMap, c.table)
	parkingSQL := fmt.Sprintf(`WITH moved AS (DELETE FROM ONLY %s WHERE ctid = ANY ($1) RETURNING *),
			parked AS (INSERT INTO %s (%s) SELECT %[3]s FROM moved)
		SELECT range_index, min(id) AS current_id FROM (SELECT %s AS range_index, %s AS id FROM moved) AS located GROUP BY 1, %s`,
		name, parked.FormatParkedName(), parked.FormatColumnList(), fencesql.FormatRangeCall(c.rangeLayout.ID, c.rangeLayout.TableKeys[name], ""),
		current.TableKeys[name].FormatIDExpression(""), fencesql.FormatRangeExpression(current, "id"))
	return fmt.Sprintf("CREATE FUNCTION %s LANGUAGE sql STABLE AS %s", c.descriptionFunction,
		sqltext.QuoteLiteral("SELECT "+sqltext.QuoteLiteral(c.formatOwnership())+", "+sqltext.QuoteLiteral(parkingSQL)))
}

func (c *followerCode) listIndexStatements() []string {
	key := c.rangeLayout.TableKeys[c.table.FormatName()]
	c.indexes = slices.DeleteFunc(slices.Clone(c.table.UniqueIndexes), func(index catalog.UniqueIndex) bool { return index.CoversKey(key) })
	if len(c.table.UniqueIndexes) == 0 {
		return nil
	}
	declaration := fmt.Sprintf("DECLARE pgrekey_row %s := pgrekey_row_text::%[1]s; ", c.table.FormatName())
	ownedConflicts := c.joinConflictQueries(c.table.UniqueIndexes, "pgrekey_row.", " || ", func(source string) string {
		return fmt.Sprintf("ARRAY(SELECT %s %s AND %s)", c.formatHash("pgrekey_other."), source, c.formatOwnership())
	})
	statements := []string{
		formatDefinerFunction(c.conflictFunction, "bigint[] STABLE", declaration+"BEGIN RETURN "+ownedConflicts+"; END"),
	}
	if len(c.indexes) < len(c.table.UniqueIndexes) && len(key.Columns) > 0 {
		statements = append(statements, c.listNewKeyStatements(key)...)
	}
	if len(c.indexes) == 0 {
		return statements
	}
	return append(statements,
		c.formatParkingFunction(c.formatParking(c.indexes, "pgrekey_row")),
		formatDefinerFunction(c.triggerFunction, "trigger", c.formatTriggerBody()),
		c.formatTrigger(followerTriggerName, "BEFORE "+c.formatEvents(), ""),
		formatMovedRowTrigger(c.table, followerTriggerName, "BEFORE", c.triggerFunction),
		c.formatTrigger(storedRowTriggerName, "AFTER "+c.formatEvents(), "WHEN ("+reportsWrittenRows+")"),
		formatMovedRowTrigger(c.table, storedRowTriggerName, "AFTER", c.triggerFunction))
}

// listNewKeyStatements defines the trigger newKeyTriggerName for the indexes that have key.
func (c *followerCode) listNewKeyStatements(key keyspace.Key) []string {
	indexes := slices.DeleteFunc(slices.Clone(c.table.UniqueIndexes), func(index catalog.UniqueIndex) bool { return !index.CoversKey(key) })
	var names []string
	for _, column := range key.Columns {
		names = append(names, column.Name)
	}
	statements := []string{
		formatDefinerFunction(c.newKeyFunction, "trigger", "BEGIN "+c.formatParking(indexes, "NEW")+" RETURN NEW; END"),
		fmt.Sprintf(`CREATE TRIGGER %s BEFORE UPDATE OF %s ON %s FOR EACH ROW
			WHEN (pg_catalog.record_image_ne(ROW(%s), ROW(%s))) EXECUTE FUNCTION %s`, newKeyTriggerName, sqltext.FormatColumnList("", names),
			c.table.FormatName(), sqltext.FormatColumnList("OLD.", names), sqltext.FormatColumnList("NEW.", names), c.newKeyFunction),
	}
	if c.table.Root == "" {
		return statements
	}
	return append(statements, fmt.Sprintf("CREATE TRIGGER %s BEFORE INSERT ON %s FOR EACH ROW EXECUTE FUNCTION %s",
		newPartitionKeyTriggerName, c.table.FormatName(), c.newKeyFunction))
}

// joinConflictQueries calls format with the catalog.Table.FormatConflictSource of each of indexes.
func (c *followerCode) joinConflictQueries(indexes []catalog.UniqueIndex, qualifier, separator string, format func(string) string) string {
	queries := make([]string, len(indexes))
	for position := range indexes {
		queries[position] = format(c.table.FormatConflictSource(&indexes[position], qualifier))
	}
	return strings.Join(queries, separator)
}

func (c *followerCode) formatHash(qualifier string) string {
	identity := c.table.ListIdentityColumns(c.listKeys(c.table.FormatName())...)
	return "pgrekey.hash_identity(ROW(" + sqltext.FormatColumnList(qualifier, identity) + "))"
}

// formatReportHash returns the hash that pairs the reports before and after the write of NEW. It includes the indexed
// columns, because an exception handler can store the same row with another value after a conflict that no trigger saw.
func (c *followerCode) formatReportHash() string {
	names := c.table.ListIdentityColumns(c.listKeys(c.table.FormatName())...)
	for _, column := range c.table.ListStoredColumns() {
		isIndexed := func(index catalog.UniqueIndex) bool {
			return strings.Contains(index.FormatExpressionList()+index.Predicate, column.Name)
		}
		if slices.ContainsFunc(c.indexes, isIndexed) && !slices.Contains(names, column.Name) {
			names = append(slices.Clip(names), column.Name)
		}
	}
	return "pgrekey.hash_identity(ROW(" + sqltext.FormatColumnList("NEW.", names) + "))"
}

// formatEvents omits the updates that assign no indexed column. A generated column counts as updated with those that it depends on.
func (c *followerCode) formatEvents() string {
	var columns []string
	for _, index := range c.indexes {
		if index.Predicate != "" || len(index.Columns) != len(index.Expressions) {
			return "INSERT OR UPDATE"
		}
		columns = append(columns, index.Columns...)
	}
	slices.Sort(columns)
	return "INSERT OR UPDATE OF " + sqltext.FormatColumnList("", slices.Compact(columns))
}

// formatExistence returns the condition that the row with qualifier conflicts in one of indexes with a row that satisfies condition.
func (c *followerCode) formatExistence(indexes []catalog.UniqueIndex, qualifier, condition string) string {
	return c.joinConflictQueries(indexes, qualifier, " OR ", func(source string) string {
		return "EXISTS (SELECT " + source + " AND " + condition + ")"
	})
}

// formatParkableCondition returns the condition that pgrekey_other is a follower row whose conflict no owner has confirmed.
func (c *followerCode) formatParkableCondition() string {
	return fmt.Sprintf("CASE WHEN NOT %s THEN %s <> ALL (pgrekey.list_live_row_hashes()) END",
		c.formatOwnership(), c.formatHash("pgrekey_other."))
}

// formatParking returns the PL/pgSQL statement that parks the follower rows that conflict with the row in variable.
func (c *followerCode) formatParking(indexes []catalog.UniqueIndex, variable string) string {
	return c.formatParkingAfter("", indexes, variable)
}

// formatParkingAfter is formatParking, and runs firstStatement between the test for such rows and their parking, or instead of that.
func (c *followerCode) formatParkingAfter(firstStatement string, indexes []catalog.UniqueIndex, variable string) string {
	isParkable := c.formatParkableCondition()
	calls := c.joinConflictQueries(indexes, "($1).", " ", func(source string) string {
		return fmt.Sprintf("PERFORM pgrekey.park_follower_rows(%s, %s, NULL, %[1]s, NULL, %[3]s);", sqltext.QuoteLiteral(c.table.FormatName()),
			sqltext.QuoteLiteral("SELECT pgrekey_other.ctid "+source+" AND "+isParkable), variable)
	})
	return fmt.Sprintf("IF %s THEN %s %s ELSE %[2]s END IF;", c.formatExistence(indexes, variable+".", isParkable), firstStatement, calls)
}

func (c *followerCode) formatTriggerBody() string {
	hasDeferrableIndex := slices.ContainsFunc(c.indexes, func(index catalog.UniqueIndex) bool { return index.IsDeferrable })
	// The stream can commit a follower row between the two queries, so only one that its owner has confirmed counts.
	isConflictReal := fmt.Sprintf("pgrekey_other.ctid IS DISTINCT FROM OLD.ctid AND (%s OR %s = ANY (pgrekey.list_live_row_hashes()))",
		c.formatOwnership(), c.formatHash("pgrekey_other."))
	return fmt.Sprintf(`DECLARE
    pgrekey_reuses_key boolean;
BEGIN
    IF TG_WHEN = 'AFTER' THEN
        RAISE INFO '%%', %[1]s USING ERRCODE = '`+CodeStoredRow+`';
        RETURN NULL;
    END IF;
    %[2]s
    IF pgrekey_reuses_key THEN
        PERFORM pgrekey.park_former_referrers(TG_RELID, NEW);
    END IF;
    IF (`+reportsWrittenRows+`) IS NOT TRUE THEN
        RETURN NEW;
    ELSIF %[3]s THEN
        RAISE INFO '%%', %[1]s USING ERRCODE = '`+CodeVisibleConflict+`';
        PERFORM pgrekey.report_deferred_conflict(TG_RELID, NULL, NEW) WHERE %[4]t;
    ELSE
        RAISE INFO '%%', %[1]s USING ERRCODE = '`+CodeNoVisibleConflict+`';
    END IF;
    RETURN NEW;
END`, c.formatReportHash(), c.formatParkingAfter(c.formatReuseTest(), c.indexes, "NEW"),
		c.formatExistence(c.table.UniqueIndexes, "NEW.", isConflictReal), hasDeferrableIndex)
}
