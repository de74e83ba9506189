package fence

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/keyspace"
	"github.com/pgrekey/pgrekey/internal/postgres"
)

// Triggers fire in the order of their names. The last two follow the
// application's BEFORE triggers, which may change the key.
const (
	rowTriggerName       = "pgrekey_check_row"
	statementTriggerName = "pgrekey_refuse_statement"
	followerTriggerName  = `"~pgrekey_check_follower_rows"`
	inlineTriggerName    = `"~pgrekey_inline_toasted_values"`
)

func (i *installer) replaceTriggers(ctx context.Context, table *catalog.Table) error {
	// The lock also waits for locking reads, which hold no range lock under the previous triggers.
	lockSQL := postgres.FormatVacuumExclusion("ONLY "+table.FormatName()) + "LOCK TABLE ONLY " + table.FormatName() + " IN EXCLUSIVE MODE"
	if !table.IsPartitioned {
		// A row trigger on a partitioned table that has taken the name would evaluate its owner's partition key as the administrator.
		lockSQL += "; DO " + postgres.QuoteLiteral(fmt.Sprintf(`BEGIN IF (SELECT relkind FROM pg_class WHERE oid = %[1]s::regclass) <> 'r' THEN
			RAISE undefined_table USING MESSAGE = %[1]s || ' is no longer an ordinary table'; END IF; END`, postgres.QuoteLiteral(table.FormatName())))
	}
	return i.executeAtEpoch(ctx, lockSQL, i.formatTriggers(table))
}

// formatTriggers returns the statements that replace the fence triggers of table.
func (i *installer) formatTriggers(table *catalog.Table) string {
	name := table.FormatName()
	var statements []string
	setTrigger := func(trigger string, isNeeded bool, events, action string) {
		if isNeeded {
			statements = append(statements, fmt.Sprintf("CREATE OR REPLACE TRIGGER %s %s ON %s %s", trigger, events, name, action))
		} else {
			statements = append(statements, fmt.Sprintf("DROP TRIGGER IF EXISTS %s ON %s", trigger, name))
		}
	}
	isInMove := i.rangeLayout != nil
	if table.IsReference {
		return formatReferenceTriggers(table, isInMove)
	}
	setTrigger(statementTriggerName, isInMove, "BEFORE TRUNCATE", "FOR EACH STATEMENT EXECUTE FUNCTION pgrekey.refuse_statement()")
	if table.IsPartitioned { // Each partition has its own row triggers.
		return strings.Join(statements, ";\n")
	}

	// The row trigger is an AFTER trigger, so that it sees the final key values.
	function := "pgrekey.check_row_" + postgres.DigestName(name) + "()"
	statements = append(statements, fmt.Sprintf("CREATE OR REPLACE FUNCTION %s RETURNS trigger LANGUAGE plpgsql AS %s",
		function, postgres.QuoteLiteral(i.formatRowCheck(table))))
	setTrigger(rowTriggerName, true, "AFTER INSERT OR UPDATE OR DELETE", "FOR EACH ROW EXECUTE FUNCTION "+function)

	events, body := i.formatFollowerCheck(table)
	function = "pgrekey.check_follower_rows_" + postgres.DigestName(name) + "()"
	if body != "" {
		// The writer may not be allowed to read the rows that it conflicts with.
		statements = append(statements, fmt.Sprintf(
			"CREATE OR REPLACE FUNCTION %s RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS %s", function, postgres.QuoteLiteral(body)),
			postgres.FormatDefinerChange(function))
		setTrigger(followerTriggerName, true, events, "FOR EACH ROW EXECUTE FUNCTION "+function)
	} else {
		statements = append(statements, "DROP FUNCTION IF EXISTS "+function+" CASCADE")
	}

	statements = append(statements, i.formatEviction(table))

	identity := table.ListIdentityColumns(i.listKeys(name)...)
	hasToastableColumn := slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return column.IsToastable })
	setTrigger(inlineTriggerName, isInMove && hasToastableColumn && !table.IsKeyless(), "BEFORE UPDATE",
		fmt.Sprintf("FOR EACH ROW WHEN (pg_catalog.record_image_ne(ROW(%s), ROW(%s))) EXECUTE FUNCTION pgrekey.inline_toasted_values()",
			postgres.FormatColumnList("OLD.", identity), postgres.FormatColumnList("NEW.", identity)))
	return strings.Join(statements, ";\n")
}

// listKeys returns the keys of a table that the fence checks.
func (i *installer) listKeys(tableName string) []keyspace.Key {
	if i.rangeLayout == nil {
		return []keyspace.Key{i.ownLayout.TableKeys[tableName]}
	}
	return []keyspace.Key{i.shardMap.Current.TableKeys[tableName], i.rangeLayout.TableKeys[tableName]}
}

// formatRowCheck returns the body of the row trigger function. It checks that a
// new key belongs on the shard and, in a move, locks the ranges of the old and the new row.
func (i *installer) formatRowCheck(table *catalog.Table) string {
	name := table.FormatName()
	isKeyUnchanged := "true"
	for _, key := range i.listKeys(name) {
		for _, column := range key.Columns {
			isKeyUnchanged += fmt.Sprintf(" AND NEW.%s IS NOT DISTINCT FROM OLD.%[1]s", postgres.QuoteIdentifier(column.Name))
		}
	}
	var admission, lockOldRange, lockNewRange string
	if layout := i.rangeLayout; layout != nil {
		admission = admitClient
		// Assignment uses the simple-expression evaluator; PERFORM would start an executor.
		lockOldRange = fmt.Sprintf("is_locked := pgrekey.lock_range(%s);", formatRangeCall(layout.ID, layout.TableKeys[name], "OLD."))
		lockNewRange = fmt.Sprintf("is_locked := pgrekey.lock_range(%s, NULL, CASE TG_OP WHEN 'INSERT' THEN '%s' ELSE '%s' END);",
			formatRangeCall(layout.ID, layout.TableKeys[name], "NEW."), CodeNotOwner, CodeMisplacedRow)
	}
	return fmt.Sprintf(`
DECLARE
    is_locked boolean;
BEGIN
    %s
    IF TG_OP <> 'INSERT' THEN
        %s
        IF TG_OP = 'DELETE' OR (%s) THEN
            RETURN NULL;
        END IF;
    END IF;
    IF NOT %s THEN
        RAISE EXCEPTION 'the shard key of the new row of table %%.%% belongs to another shard', TG_TABLE_SCHEMA, TG_TABLE_NAME
            USING ERRCODE = '%s';
    END IF;
    %s
    RETURN NULL;
END`, admission, lockOldRange, isKeyUnchanged, FormatPlacementCondition(i.ownLayout, i.shard, name, "NEW."), CodeMisplacedRow, lockNewRange)
}
