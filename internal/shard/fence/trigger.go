package fence

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// Triggers fire in the order of their names. The first one precedes those of the constraints, which must
// not check a row that leaves the shard. The last one follows the application's BEFORE triggers, which may change the key.
const (
	rowTriggerName       = `"!pgrekey_check_row"`
	statementTriggerName = "pgrekey_refuse_statement"
	inlineTriggerName    = `"~pgrekey_inline_toasted_values"`
)

func (i *installer) replaceTriggers(ctx context.Context, table *catalog.Table) error {
	// The lock also waits for locking reads, which hold no range lock under the previous triggers.
	lockSQL := "LOCK TABLE ONLY " + table.FormatName() + " IN EXCLUSIVE MODE"
	if i.assertedLayout == nil {
		// DROP TRIGGER needs ACCESS EXCLUSIVE. An upgrade to it would deadlock with a transaction that has read the table and then writes it.
		lockSQL = "DO " + sqltext.QuoteLiteral(fmt.Sprintf(`BEGIN IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = %s::regclass AND tgname = '%s')
			THEN LOCK TABLE ONLY %s IN ACCESS EXCLUSIVE MODE; END IF; END`,
			sqltext.QuoteLiteral(table.FormatName()), statementTriggerName, table.FormatName())) + "; " + lockSQL
	}
	if !table.IsPartitioned {
		// A row trigger on a partitioned table that has taken the name would evaluate its owner's partition key as the administrator.
		lockSQL += "; DO " + sqltext.QuoteLiteral(fmt.Sprintf(`BEGIN IF (SELECT relkind FROM pg_class WHERE oid = %[1]s::regclass) <> 'r' THEN
			RAISE undefined_table USING MESSAGE = %[1]s || ' is no longer an ordinary table'; END IF; END`,
			sqltext.QuoteLiteral(table.FormatName())))
	}
	statements := i.formatTriggers(table)
	if i.rangeLayout == nil {
		statements = formatFunctionDetachment(table) + ";\n" + statements
	}
	return i.executeAtEpoch(ctx, lockSQL, statements)
}

// formatTriggers returns the statements that replace the fence triggers of table.
func (i *installer) formatTriggers(table *catalog.Table) string {
	name := table.FormatName()
	statements := []string{formatTimeTrigger(table) + ";\n" + i.formatNewPartitionTrigger(table)}
	setTrigger := func(trigger string, isNeeded bool, events, action string) {
		if isNeeded {
			statements = append(statements, fmt.Sprintf("CREATE OR REPLACE TRIGGER %s %s ON %s %s", trigger, events, name, action))
		} else {
			statements = append(statements, fmt.Sprintf("DROP TRIGGER IF EXISTS %s ON %s", trigger, name))
		}
	}
	isInMove := i.rangeLayout != nil
	if table.IsReference {
		return statements[0] + ";\n" + formatReferenceTriggers(table, i.assertedLayout != nil) + ";\n" + i.formatSubscriptionTriggers(table) + ";\n" +
			i.formatFollowerCode(table)
	}
	statements = append(statements, i.formatEarlyFilterFunction(name))
	setTrigger(statementTriggerName, isInMove, "BEFORE TRUNCATE", "FOR EACH STATEMENT EXECUTE FUNCTION pgrekey.refuse_statement()")
	statements = append(statements,
		formatReplicaTrigger(table, statementTriggerName, isInMove, "BEFORE TRUNCATE", "STATEMENT", "pgrekey.refuse_statement()"))
	if table.IsPartitioned { // Each partition has its own row triggers.
		return strings.Join(statements, ";\n")
	}

	// The row trigger is an AFTER trigger, so that it sees the final key values.
	function := "pgrekey.check_row_" + sqltext.DigestName(name) + "()"
	statements = append(statements, fmt.Sprintf("CREATE OR REPLACE FUNCTION %s RETURNS trigger LANGUAGE plpgsql AS %s",
		function, sqltext.QuoteLiteral(i.formatRowCheck(table))))
	rowEvents := "AFTER INSERT OR UPDATE"
	if assumedKeys, _ := i.listAssumedKeys(table); isInMove || assumedKeys != nil {
		rowEvents += " OR DELETE"
	}
	setTrigger(rowTriggerName, true, rowEvents, "FOR EACH ROW WHEN ("+fencesql.RowTriggerCondition+") EXECUTE FUNCTION "+function)
	statements = append(statements, formatReplicaTrigger(table, rowTriggerName, true, rowEvents, "ROW", function))
	setTrigger("pgrekey_check_row", false, "", "") // Format version 1 used this name.
	statements = append(statements, formatMovedRowTrigger(table, rowTriggerName, "AFTER", function))

	statements = append(statements, i.formatFollowerCode(table), i.formatTextTrigger(table), i.formatKeySearchFunction(table))
	statements = append(statements, i.formatAssignedKeyTrigger(table), i.formatRemovedKeySearchFunction(table))

	identity := table.ListIdentityColumns(i.listKeys(name)...)
	hasToastableColumn := slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return column.IsToastable })
	inlinesValues := isInMove && hasToastableColumn && !table.IsKeyless()
	statements = append(statements,
		formatReplicaTrigger(table, inlineTriggerName, inlinesValues, "BEFORE UPDATE", "ROW", "pgrekey.inline_toasted_values()"))
	// PostgreSQL parses a WHEN clause for each statement that has the event. A column list misses a value that another trigger assigns.
	inlineEvent := "BEFORE UPDATE"
	if !table.HasBeforeUpdateTrigger {
		inlineEvent += " OF " + sqltext.FormatColumnList("", identity)
	}
	setTrigger(inlineTriggerName, inlinesValues, inlineEvent,
		fmt.Sprintf("FOR EACH ROW WHEN (pg_catalog.record_image_ne(ROW(%s), ROW(%s))) EXECUTE FUNCTION pgrekey.inline_toasted_values()",
			sqltext.FormatColumnList("OLD.", identity), sqltext.FormatColumnList("NEW.", identity)))
	return strings.Join(statements, ";\n")
}

// listKeys returns the keys of a table that the fence checks.
func (i *installer) listKeys(tableName string) []keyspace.Key {
	if i.rangeLayout == nil {
		return []keyspace.Key{i.ownLayout.TableKeys[tableName]}
	}
	return []keyspace.Key{i.shardMap.Current.TableKeys[tableName], i.rangeLayout.TableKeys[tableName]}
}

// formatRowCheck returns the body of the row trigger function.
func (i *installer) formatRowCheck(table *catalog.Table) string {
	name := table.FormatName()
	var admission string
	if i.rangeLayout != nil {
		admission = admitClient
	}
	return fmt.Sprintf(`
DECLARE
    is_locked boolean;
    row_range integer;
BEGIN
    %s
    %s
    %s
    RETURN NULL;
END`, admission+formatShardTimeCheck(table), i.formatRangeChecks(table)+i.formatSentinelChecks(table)+formatKeyReports(table),
		i.formatRemovedKeyLog(table)+i.formatDeparture(name)+i.formatOwnershipCheck(name, "NULL"))
}

// formatUnchangedKey returns the condition that NEW has the keys of OLD.
func (i *installer) formatUnchangedKey(tableName string) string {
	condition := "true"
	for _, key := range i.listKeys(tableName) {
		for _, column := range key.Columns {
			condition += fmt.Sprintf(" AND NEW.%s IS NOT DISTINCT FROM OLD.%[1]s", sqltext.QuoteIdentifier(column.Name))
		}
	}
	return condition
}

// formatOwnershipCheck returns the statements that check that a changed key belongs
// on the shard and, in a move, lock the ranges of the old and the new row. They return result unless the key has changed.
func (i *installer) formatOwnershipCheck(tableName, result string) string {
	var lockOldRange, lockNewRange string
	if i.rangeLayout != nil {
		lockOldRange = formatRangeLock(i.formatRowRange(tableName, "OLD."), sqltext.QuoteLiteral(CodeNotOwner))
		lockNewRange = formatRangeLock(i.formatRowRange(tableName, "NEW."),
			fmt.Sprintf("CASE TG_OP WHEN 'INSERT' THEN '%s' ELSE '%s' END", CodeNotOwner, CodeMisplacedRow)) + recordRangeEntry
	}
	return fmt.Sprintf(`IF TG_OP <> 'INSERT' THEN
        %s
        IF TG_OP = 'DELETE' OR (%s) THEN
            RETURN %s;
        END IF;
    END IF;
    IF NOT %s THEN
        PERFORM pgrekey.raise_refusal('%s',
            pg_catalog.format('the shard key of the new row of table %%s.%%s belongs to another shard', TG_TABLE_SCHEMA, TG_TABLE_NAME));
    END IF;
    %s`, lockOldRange, i.formatUnchangedKey(tableName), result,
		fencesql.FormatPlacementCondition(i.ownLayout, i.shard, tableName, "NEW."), CodeMisplacedRow, lockNewRange)
}

// formatRangeLock returns the statements that run the write protocol for the SQL expression rowRange, unless the assertion has.
// Assignment uses the simple-expression evaluator; PERFORM would start an executor.
func formatRangeLock(rowRange, unownedSQLState string) string {
	return fmt.Sprintf(`row_range := %s;
    IF row_range::text IS DISTINCT FROM pg_catalog.current_setting('%s', true) THEN
        is_locked := pgrekey.lock_range(row_range, NULL, %s);
    END IF;`, rowRange, fencesql.LockedRangeSetting, unownedSQLState)
}
