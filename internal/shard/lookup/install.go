package lookup

import (
	"context"
	_ "embed"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

//go:embed schema.sql
var schemaSQL string

// InstallSchema creates the tables and functions of the indexes on a shard of layout that has the fence. It is idempotent.
func InstallSchema(ctx context.Context, conn *pgx.Conn, layout *shardmap.Layout) error {
	if len(layout.Lookups) == 0 {
		return nil
	}
	if _, err := conn.Exec(ctx, schemaSQL+postgres.ProtectionSQL); err != nil {
		return fmt.Errorf("create the tables of the lookup indexes: %w", err)
	}
	return nil
}

// UpgradeSchema is InstallSchema, and also replaces the trigger functions that an earlier release has created.
func UpgradeSchema(ctx context.Context, conn *pgx.Conn, layout *shardmap.Layout, tables []catalog.Table) error {
	if err := InstallSchema(ctx, conn, layout); err != nil {
		return err
	}
	for _, table := range tables {
		name := table.FormatName()
		indexes := listTableIndexes(layout, name)
		if len(indexes) == 0 {
			continue
		}
		// The script that a new shard has not run yet creates the function.
		_, err := conn.Exec(ctx, "DO "+sqltext.QuoteLiteral(fmt.Sprintf("BEGIN IF to_regprocedure('%s') IS NOT NULL THEN %s; END IF; END",
			formatFunctionName(name), formatTriggerFunction(layout, name, indexes))))
		if err != nil {
			return fmt.Errorf("replace the lookup trigger of table %s: %w", name, err)
		}
	}
	return nil
}

// FormatBuildScripts returns a script for each indexed table, which a shard of layout
// runs in one transaction. It creates the triggers, and leaves the existing rows to ScannedEntries.
func FormatBuildScripts(layout *shardmap.Layout, tables []catalog.Table) []string {
	var scripts []string
	for _, table := range tables {
		// A partition inherits the triggers of its root, also if it is created later.
		if indexes := listTableIndexes(layout, table.FormatName()); len(indexes) > 0 && table.Root == "" {
			scripts = append(scripts, formatBuildScript(layout, table.FormatName(), indexes))
		}
	}
	return scripts
}

// tableIndex is one index as it applies to one table.
type tableIndex struct {
	// position is that in Layout.Lookups.
	position int
	*shardmap.LookupIndex
}

func listTableIndexes(layout *shardmap.Layout, tableName string) (indexes []tableIndex) {
	for position := range layout.Lookups {
		if _, isIndexed := layout.Lookups[position].TableKeys[tableName]; isIndexed {
			indexes = append(indexes, tableIndex{position, &layout.Lookups[position]})
		}
	}
	return indexes
}

// formatEntry returns the SQL of a row's value_hash, range_index and needs_receipt.
func (i tableIndex) formatEntry(layout *shardmap.Layout, tableName, qualifier string) string {
	return fmt.Sprintf("%s # (%d)::bigint, %s, %t", i.TableKeys[tableName].FormatIDExpression(qualifier),
		lookupindex.ComputeHash(i.position, 0),
		fencesql.FormatRangeExpression(layout.GetEntryLayout(), layout.TableKeys[tableName].FormatIDExpression(qualifier)), !i.IsUnique)
}

func formatFunctionName(tableName string) string {
	return "pgrekey.index_row_" + sqltext.DigestName(tableName) + "()"
}

// formatTriggerFunction returns the statement that replaces the function of a table's triggers.
func formatTriggerFunction(layout *shardmap.Layout, tableName string, indexes []tableIndex) string {
	var checks strings.Builder
	for _, index := range indexes {
		condition := "TG_OP = 'INSERT'"
		for _, column := range slices.Concat(index.TableKeys[tableName].Columns, layout.TableKeys[tableName].Columns) {
			condition += fmt.Sprintf(" OR NEW.%s IS DISTINCT FROM OLD.%[1]s", sqltext.QuoteIdentifier(column.Name))
		}
		fmt.Fprintf(&checks, "IF %s THEN is_indexed := pgrekey.require_lookup_entry(%s); END IF;\n",
			condition, index.formatEntry(layout, tableName, "NEW."))
	}
	return fmt.Sprintf("CREATE OR REPLACE FUNCTION %s RETURNS trigger LANGUAGE plpgsql AS %s", formatFunctionName(tableName),
		sqltext.QuoteLiteral("DECLARE is_indexed boolean;\nBEGIN\n"+checks.String()+"RETURN NULL;\nEND"))
}

// formatBuildScript creates an AFTER trigger, which sees the final values.
// Its name sorts after that of the fence's, whose refusal comes first.
// A second trigger never fires. It makes PostgreSQL refuse to drop an indexed column or to change its type, which would change the hashes.
func formatBuildScript(layout *shardmap.Layout, tableName string, indexes []tableIndex) string {
	var indexedColumns []string
	for _, index := range indexes {
		for _, column := range index.TableKeys[tableName].Columns {
			indexedColumns = append(indexedColumns, column.Name)
		}
	}
	slices.Sort(indexedColumns)
	triggers := fmt.Sprintf(`CREATE TRIGGER pgrekey_lookup AFTER INSERT OR UPDATE ON %[2]s FOR EACH ROW EXECUTE FUNCTION %[1]s;
		ALTER TABLE %[2]s ENABLE ALWAYS TRIGGER pgrekey_lookup;
		CREATE TRIGGER pgrekey_lookup_columns AFTER UPDATE OF %[3]s ON %[2]s FOR EACH ROW EXECUTE FUNCTION %[1]s;
		ALTER TABLE %[2]s DISABLE TRIGGER pgrekey_lookup_columns;`,
		formatFunctionName(tableName), tableName, sqltext.FormatColumnList("", slices.Compact(indexedColumns)))
	return formatTriggerFunction(layout, tableName, indexes) + "; " + postgres.FormatTableDDL(tableName, triggers)
}
