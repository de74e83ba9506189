package fence

import (
	_ "embed"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
)

// A generated key without the shard key is unique across shards while defaults fill it. For a statement that supplies its
// values, the row trigger reports each written key, and the router then searches every other shard for it before it answers.
//
// The search also finds uncommitted rows, and each writer searches after its own write. So of two concurrent writers
// of one key, at least one finds the other. No lock or record outlives a search. See journal/decisions/generated-keys.md.

//go:embed generatedkey.sql
var generatedKeySQL string

// CodeSuppliedKey marks the INFO message that reports a written key. Besides the names of the index, it has a JSON array with the
// text of each of catalog.Table.ListKeyInputs as its message, the hash of the first as its hint, and the row's text as its detail.
// Its column name is INSERT or UPDATE.
const CodeSuppliedKey = "PR060"

// FormatKeySearch returns the query that searches a shard for reported keys of the table called tableName. Its parameters are
// those of WriteAssertion, the name of the index, a JSON array of keys, and null or a JSON array of their rows.
//
// Without rows it only reads, and returns the array index of each key that may have a row, committed or not. With rows it waits for
// the writers of those, and returns the array index and the range (shardmap.NoRange outside a move) of each row that remains.
// An empty array of rows omits that wait.
func FormatKeySearch(tableName string) string {
	return "SELECT * FROM " + formatSearchName(tableName) + "($1::bigint, $2::integer, $3::varbit, $4, $5, $6)"
}

func formatSearchName(tableName string) string {
	return "pgrekey.search_keys_" + sqltext.DigestName(tableName)
}

// UnreportedKeyConstraint is the constraint name of the error for an inserted
// sentinel whose key was not selected. Its detail is the missing fencesql.FormatKeySelector.
const UnreportedKeyConstraint = "pgrekey_unreported_key"

var integerMaxValues = map[string]int64{"smallint": math.MaxInt16, "integer": math.MaxInt32, "bigint": math.MaxInt64}

// DDL that bypassed the routers can have renamed, dropped or retyped the column, which must not fail every INSERT.
const sentinelCheckFormat = `IF TG_OP = 'INSERT' AND pg_catalog.current_setting('%[1]s', true) = 'on'
        AND pg_catalog.strpos(pg_catalog.concat(pg_catalog.current_setting('%[2]s', true)), '%[3]s') = 0 THEN
        BEGIN
            IF NEW.%[4]s BETWEEN %[5]d AND %[6]d THEN
                PERFORM pgrekey.report_signal('` + UnreportedKeyConstraint + `', 'no router checks a key', '%[3]s', NULL);
                RAISE EXCEPTION 'a key of table %% is in the last sixteenth of its type, and no router checks it', TG_RELID::regclass
                    USING ERRCODE = 'assert_failure', CONSTRAINT = '` + UnreportedKeyConstraint + `', DETAIL = '%[3]s';
            END IF;
        EXCEPTION WHEN undefined_column OR undefined_function OR datatype_mismatch THEN
        END;
    END IF;`

// formatSentinelChecks returns the statements of the row trigger that raise UnreportedKeyConstraint for a router.
func (i *installer) formatSentinelChecks(table *catalog.Table) string {
	var checks strings.Builder
	for _, index := range catalog.IterateGeneratedKeys([]catalog.Table{*table}) {
		column := table.FindGeneratedColumn(index)
		maxValue, isInteger := integerMaxValues[column.GetBaseTypeName()]
		lacksKey := slices.ContainsFunc(i.listKeys(table.FormatName()), func(key keyspace.Key) bool { return !index.CoversKey(key) })
		if !isInteger || !lacksKey || index.IsAssumed {
			continue
		}
		fmt.Fprintf(&checks, sentinelCheckFormat, postgres.RoutedSetting, fencesql.KeySelectionSetting,
			fencesql.FormatKeySelector(table.ComputeKeyID(index), true), sqltext.QuoteIdentifier(column.Name),
			sequence.ComputeFirstSentinel(maxValue), maxValue)
	}
	return checks.String()
}

// formatKeyReports returns the statement of the row trigger that reports the selected keys of table.
func formatKeyReports(table *catalog.Table) string {
	const selection = "pg_catalog.current_setting('" + fencesql.KeySelectionSetting + "', true)"
	var reports strings.Builder
	for _, index := range catalog.IterateGeneratedKeys([]catalog.Table{*table}) {
		inputs, hash := table.ListKeyInputs(index), "NULL"
		if column := table.FindGeneratedColumn(index); column.KeyType != "" {
			hash = keyspace.Key{Length: 1, Columns: []keyspace.Column{{Name: column.Name, Type: column.KeyType}}}.FormatIDExpression("NEW.")
		}
		var values []string
		for _, name := range inputs {
			values = append(values, "pgrekey.format_value(NEW."+sqltext.QuoteIdentifier(name)+")")
		}
		fmt.Fprintf(&reports, `
        IF pg_catalog.strpos(%s, TG_OP || '%s') > 0 THEN
            BEGIN
                IF TG_OP = 'INSERT' OR pg_catalog.record_image_ne(ROW(%s), ROW(%s)) THEN
                    is_locked := pgrekey.report_supplied_key(TG_OP, TG_TABLE_SCHEMA, TG_TABLE_NAME, %s,
                        pg_catalog.jsonb_build_array(%s), %s, pgrekey.format_value(NEW));
                END IF;
            EXCEPTION WHEN undefined_column THEN
                PERFORM pgrekey.refuse_outdated_key(TG_RELID, %[5]s);
            END;
        END IF;`, selection, table.ComputeKeyID(index),
			sqltext.FormatColumnList("OLD.", inputs), sqltext.FormatColumnList("NEW.", inputs),
			sqltext.QuoteLiteral(index.Name), strings.Join(values, ", "), hash)
	}
	if reports.Len() == 0 {
		return ""
	}
	return "IF " + selection + " <> '' THEN" + reports.String() + "\n    END IF;"
}

// The caller may not be allowed to read the rows that it conflicts with.
const searchFunctionFormat = `CREATE OR REPLACE FUNCTION %s RETURNS TABLE (pgrekey_index integer, pgrekey_range integer)
	LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off SET client_min_messages = error
	SET enable_seqscan = off SET jit = off SET plan_cache_mode = force_generic_plan SET max_parallel_workers_per_gather = 0 AS %s; %s`

const searchBodyFormat = `#variable_conflict use_column
DECLARE
    pgrekey_relation oid := %s::regclass;
    pgrekey_indexes oid[] := ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = pgrekey_relation);
    pgrekey_values jsonb;
    pgrekey_match_count bigint;
    pgrekey_is_settled boolean;
BEGIN
    pgrekey_index := 0;
    pgrekey_range := -1;
    FOR pgrekey_values IN SELECT jsonb_array_elements(pgrekey_key_list) LOOP
        pgrekey_match_count := pgrekey.count_index_matches(pgrekey_relation, pgrekey_indexes);
        CASE pgrekey_index_name %s
        ELSE RAISE EXCEPTION 'this shard does not have index %% yet', pgrekey_index_name USING ERRCODE = '` + CodeNotOwner + `';
        END CASE;
        pgrekey_index := pgrekey_index + 1;
    END LOOP;
    PERFORM pgrekey.assert_readable($1, $2, $3);
END`

// Only an INSERT can wait for the writer of an invisible row. It is rolled back, and the errors that follow its wait do not matter.
// A check precedes that wait, and can fail because the INSERT has another role. The search then waits for every writer of the table.
const searchCaseFormat = `
        WHEN %[1]s THEN
            SELECT pgrekey_other.xmax = '0'::xid INTO pgrekey_is_settled %[2]s;
            IF pgrekey_rows IS NULL THEN
                IF (pgrekey.count_index_matches(pgrekey_relation, pgrekey_indexes) = pgrekey_match_count) IS NOT TRUE THEN
                    RETURN NEXT;
                END IF;
            ELSE
                IF pgrekey_is_settled IS NOT TRUE AND pgrekey_rows <> '[]' THEN
                    BEGIN
                        PERFORM set_config('session_replication_role', 'replica', true), set_config('pgrekey.ignores_signals', 'on', true);
                        %[3]s;
                        RAISE unique_violation;
                    EXCEPTION WHEN unique_violation OR exclusion_violation OR SQLSTATE 'PR000' OR assert_failure THEN
                    WHEN check_violation OR raise_exception THEN
                        PERFORM pgrekey.wait_for_table_writers(pgrekey_relation);
                    END;
                END IF;
                RETURN QUERY SELECT pgrekey_index, CASE WHEN $2 IS NULL AND $3 IS NULL THEN -1 ELSE %[4]s END %[2]s;
            END IF;`

// formatKeySearchFunction returns the statement that replaces the function of FormatKeySearch.
func (i *installer) formatKeySearchFunction(table *catalog.Table) string {
	name, rowRange := table.FormatName(), "-1"
	if i.rangeLayout != nil {
		rowRange = fencesql.FormatRangeCall(i.rangeLayout.ID, i.rangeLayout.TableKeys[name], "pgrekey_other.")
	}
	var cases strings.Builder
	for _, index := range catalog.IterateGeneratedKeys([]catalog.Table{*table}) {
		fmt.Fprintf(&cases, searchCaseFormat, sqltext.QuoteLiteral(index.Name), formatKeySource(table, index),
			formatTrialInsert(table, index), rowRange)
	}
	function := formatSearchName(name) + "(bigint, integer, varbit, pgrekey_index_name text, pgrekey_key_list jsonb, pgrekey_rows jsonb)"
	if cases.Len() == 0 {
		return "DROP FUNCTION IF EXISTS " + function
	}
	body := fmt.Sprintf(searchBodyFormat, sqltext.QuoteLiteral(name), cases.String())
	return fmt.Sprintf(searchFunctionFormat, function, sqltext.QuoteLiteral(body), postgres.FormatDefinerChange(function))
}

// formatKeySource returns the FROM and WHERE clauses of a query for the row, with the alias pgrekey_other, that has a reported key.
func formatKeySource(table *catalog.Table, index *catalog.UniqueIndex) string {
	var inputs []string
	for inputIndex, name := range table.ListKeyInputs(index) {
		typeName := table.FindColumn(name).TypeName
		inputs = append(inputs, fmt.Sprintf("(pgrekey_values ->> %d)::%s AS %s", inputIndex, typeName, sqltext.QuoteIdentifier(name)))
	}
	return fmt.Sprintf("FROM (SELECT %s FROM (SELECT %s) AS reported WHERE %s) AS pgrekey_keys, ONLY %s AS pgrekey_other WHERE %s",
		index.FormatKeyList(), strings.Join(inputs, ", "), index.FormatPredicate(), table.FormatName(), index.FormatKeyCondition())
}

// formatTrialInsert returns the INSERT of a reported row. ON CONFLICT checks index before the others, but a table with rules refuses it.
func formatTrialInsert(table *catalog.Table, index *catalog.UniqueIndex) string {
	var names []string
	for _, column := range table.ListStoredColumns() {
		names = append(names, column.Name)
	}
	insert := fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %[2]s FROM CAST(pgrekey_rows ->> pgrekey_index AS %[1]s)",
		table.FormatName(), sqltext.FormatColumnList("", names))
	if table.HasRules {
		return insert
	}
	return fmt.Sprintf("%s ON CONFLICT (%s) WHERE %s DO NOTHING", insert, index.FormatExpressionList(), index.FormatPredicate())
}
