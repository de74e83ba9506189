package fence

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// The writer of an assumed key contacts no other shard. So a key can be removed on shard A after a statement's snapshot there,
// and be inserted on shard B before its snapshot there. The statement then has that key twice. See journal/decisions/key-reuse.md.
//
//   - The row trigger logs each removed key. An INSERT logs nothing.
//   - When a statement has all its snapshots, the router lists the keys that each shard has removed since its own.
//     The removal on A precedes the insertion on B, so it has committed by then.
//   - If there are any, it searches the other shards for them. A key of B's snapshot is still in B's table, or else in B's log.

//go:embed removedkey.sql
var removedKeySQL string

// ListRemovedKeys returns one row for each table with keys that were removed since a snapshot: its name, and the comma-separated
// JSON of the keys. That is null if the keys are unknown or too many. Its parameters are those of WriteAssertion, a proof for
// routerproof.PurposeLookup, the snapshot, a JSON array of root names, whether row moves count, and the limit in bytes.
const ListRemovedKeys = "SELECT * FROM pgrekey.list_removed_keys($1, $2, $3, $4, $5, $6, $7, $8)"

// FormatRemovedKeySearch returns the query that searches the table called tableName for keys that other shards have removed.
// Its first five parameters are those of ListRemovedKeys, and the sixth is a JSON array of the keys.
// It returns the range of each row with one of them, and shardmap.NoRange outside a move or if the snapshot can have had a removed one.
func FormatRemovedKeySearch(tableName string) string {
	return "SELECT * FROM " + formatRemovedKeySearchName(tableName) + "($1, $2, $3, $4, $5, $6)"
}

func formatRemovedKeySearchName(tableName string) string {
	return "pgrekey.find_removed_keys_" + sqltext.DigestName(tableName)
}

// PruneRemovedKeys deletes the entries of the log that are older than minAge. A statement whose snapshot lacks one of them starts over.
func PruneRemovedKeys(ctx context.Context, conn *pgx.Conn, minAge time.Duration) (err error) {
	const batchSize = 100000
	for deletedCount := batchSize; err == nil && deletedCount == batchSize; {
		err = conn.QueryRow(ctx, "SELECT pgrekey.prune_removed_keys($1, $2)", minAge, batchSize).Scan(&deletedCount)
	}
	return err
}

// listAssumedKeys returns the assumed keys of table, and the columns that they use.
func (i *installer) listAssumedKeys(table *catalog.Table) (indexes []*catalog.UniqueIndex, inputs []string) {
	indexes = table.ListAssumedKeys(i.listKeys(table.FormatName()))
	for _, index := range indexes {
		inputs = append(inputs, table.ListIndexInputs(index)...)
	}
	slices.Sort(inputs)
	return indexes, slices.Compact(inputs)
}

// DDL that bypassed the routers can have renamed, dropped or retyped a column. The entry then has no values.
// The DELETE of a row move removes the version that its UPDATE has written, and that UPDATE has logged the key.
const removedKeyLogFormat = `IF TG_OP <> 'INSERT' THEN
    DECLARE
        is_changed boolean := true;
        is_row_move boolean := (%[1]s <> '') IS TRUE;
        old_values text[];
    BEGIN
        BEGIN
            is_changed := CASE TG_OP WHEN 'DELETE' THEN NOT is_row_move OR OLD.xmin::text <> %[1]s
                                     ELSE pg_catalog.record_image_ne(ROW(%[2]s), ROW(%[3]s)) END;
            IF is_changed OR is_row_move AND TG_OP = 'UPDATE' THEN
                old_values := ARRAY[%[4]s]::text[];
            END IF;
        EXCEPTION WHEN undefined_column OR undefined_function OR datatype_mismatch THEN
            is_changed := true;
        END;
        IF is_changed OR old_values IS NOT NULL THEN
            is_locked := pgrekey.log_removed_key(%[5]s, %[6]s, ARRAY[%[7]s]::text[], old_values, NOT is_changed);
        END IF;
    END;
    END IF;`

// formatRemovedKeyLog returns the statement of the row trigger that logs the removed keys of table, or "" if it has no assumed key.
func (i *installer) formatRemovedKeyLog(table *catalog.Table) string {
	indexes, inputs := i.listAssumedKeys(table)
	if indexes == nil {
		return ""
	}
	var names, values []string
	for _, name := range inputs {
		names = append(names, sqltext.QuoteLiteral(name))
		values = append(values, "pgrekey.format_value(OLD."+sqltext.QuoteIdentifier(name)+")")
	}
	return fmt.Sprintf(removedKeyLogFormat, rowMoveXID, sqltext.FormatColumnList("OLD.", inputs), sqltext.FormatColumnList("NEW.", inputs),
		strings.Join(values, ", "), sqltext.QuoteLiteral(table.GetRootName()), sqltext.QuoteLiteral(table.FormatName()), strings.Join(names, ", "))
}

// STABLE gives the table and the log one snapshot.
const removedKeySearchFormat = `CREATE OR REPLACE FUNCTION %s RETURNS SETOF integer
	LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off SET client_min_messages = error
	SET enable_seqscan = off SET jit = off SET plan_cache_mode = force_generic_plan SET max_parallel_workers_per_gather = 0 AS %s; %s`

const removedKeySearchBodyFormat = `#variable_conflict use_column
BEGIN
    IF NOT pgrekey.check_removed_key_log($1, $2, $3, $4, $5)
        OR EXISTS (SELECT FROM pgrekey.select_removed_keys($5) WHERE table_name = %s AND key_values IS NULL) THEN
        RETURN NEXT -1;
    END IF;%s
END`

// INTERSECT compares the keys in linear time whatever the planner estimates. The LATERAL subquery makes each key use the index.
const removedKeyQueryFormat = `
    RETURN QUERY SELECT DISTINCT pgrekey_range FROM (%[1]s) AS pgrekey_keys,
        LATERAL (SELECT %[2]s AS pgrekey_range FROM ONLY %[3]s AS pgrekey_other WHERE %[4]s OFFSET 0) AS pgrekey_found;
    RETURN QUERY SELECT -1 FROM (%[1]s INTERSECT %[5]s) AS pgrekey_found LIMIT 1;`

// formatRemovedKeySearchFunction returns the statement that replaces the function of FormatRemovedKeySearch.
func (i *installer) formatRemovedKeySearchFunction(table *catalog.Table) string {
	name, rowRange := table.FormatName(), "-1"
	function := formatRemovedKeySearchName(name) + "(bigint, integer, varbit, text, pg_snapshot, jsonb)"
	indexes, _ := i.listAssumedKeys(table)
	if indexes == nil {
		return "DROP FUNCTION IF EXISTS " + function
	}
	if i.rangeLayout != nil {
		rowRange = i.formatRowRange(name, "pgrekey_other.")
	}
	var queries strings.Builder
	for _, index := range indexes {
		fmt.Fprintf(&queries, removedKeyQueryFormat, formatLoggedKeys(table, index, "jsonb_array_elements($6) AS listed (key_values)"),
			rowRange, name, index.FormatKeyCondition(),
			formatLoggedKeys(table, index, "pgrekey.select_removed_keys($5) WHERE table_name = "+sqltext.QuoteLiteral(name)))
	}
	body := fmt.Sprintf(removedKeySearchBodyFormat, sqltext.QuoteLiteral(name), queries.String())
	return fmt.Sprintf(removedKeySearchFormat, function, sqltext.QuoteLiteral(body), postgres.FormatDefinerChange(function))
}

// formatLoggedKeys returns the query for the catalog.UniqueIndex.FormatKeyList of each row of source, which has the column key_values.
func formatLoggedKeys(table *catalog.Table, index *catalog.UniqueIndex, source string) string {
	var inputs []string
	for _, name := range table.ListIndexInputs(index) {
		// The null field gives the value the collation of its column.
		inputs = append(inputs, fmt.Sprintf("coalesce((key_values ->> %s)::%s, (NULL::%s).%s) AS %[4]s",
			sqltext.QuoteLiteral(name), table.FindColumn(name).TypeName, table.FormatName(), sqltext.QuoteIdentifier(name)))
	}
	return fmt.Sprintf("SELECT %s FROM (SELECT %s FROM %s OFFSET 0) AS logged WHERE CASE WHEN %s THEN %s END",
		index.FormatKeyList(), strings.Join(inputs, ", "), source, index.FormatPredicate(), index.FormatConflictScope())
}
