package drift

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// irrelevantCatalogs has the reason why each catalog that is not in comparedCatalogs may differ between shards.
var irrelevantCatalogs = map[string]string{
	"pg_foreign_table":      "preflight refuses foreign tables, and pg_class shows a new one",
	"pg_largeobject":        "pg_largeobject_metadata shows whether there is any",
	"pg_replication_origin": "replication progress",
	"pg_shdepend":           "derived from owners, privileges and policies",
	"pg_shdescription":      "comments on the operator's roles and databases",
	"pg_statistic":          "derived from the shard's rows",
	"pg_statistic_ext_data": "derived from the shard's rows",
	"pg_subscription_rel":   "replication progress",
	"pg_tablespace":         "storage of the machine",
}

func TestComparedCatalogs_ClassifiesEveryCatalogAndColumn(t *testing.T) {
	t.Parallel()
	allQueries := regexp.MustCompile(`--.*`).ReplaceAllString(propertiesQuery+collationQuery+schemaQuery+shardQuery+streamQuery, "")
	queryWords := regexp.MustCompile(`\w+`).FindAllString(allQueries, -1)
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		rows, _ := postgrestest.StartServer(t).Connect(t).Query(t.Context(), `SELECT relname, attname FROM pg_class
			JOIN pg_attribute ON attrelid = oid WHERE relnamespace = 'pg_catalog'::regnamespace AND relkind = 'r' AND attnum > 0`)
		var table, column string
		result, err := pgx.ForEachRow(rows, []any{&table, &column}, func() error {
			use, isCompared := comparedCatalogs[table]
			assert.NotEqual(t, isCompared, irrelevantCatalogs[table] != "", "catalog %s must be either compared or irrelevant", table)
			isClassified := slices.Contains(queryWords, column) || slices.Contains(strings.Fields(use.implied+" "+use.ignored), column)
			assert.True(t, isClassified || !isCompared, "column %s.%s is not classified", table, column)
			return nil
		})
		require.NoError(t, err)
		require.Greater(t, result.RowsAffected(), int64(500))
	})
}

// machineSettingNames has the settings in the categories of statement behavior whose server-wide values may differ between shards.
var machineSettingNames = strings.Fields(`allow_alter_system client_encoding createrole_self_grant default_tablespace
	default_toast_compression dynamic_library_path event_triggers extension_control_path extension_destdir gin_pending_list_limit
	icu_validation_level jit_provider
	lc_messages lo_compat_privileges local_preload_libraries session_preload_libraries session_replication_role shared_preload_libraries
	synchronize_seqscans temp_tablespaces transaction_deferrable transaction_isolation transaction_read_only`)

func TestIsTuningSetting_ClassifiesEverySettingOfStatementBehavior(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		rows, _ := postgrestest.StartServer(t).Connect(t).Query(t.Context(),
			"SELECT lower(name) FROM pg_settings WHERE category ~ '^(Client Connection|Version and Platform)' AND name !~ '^vacuum_'")
		names, err := pgx.CollectRows(rows, pgx.RowTo[string])
		require.NoError(t, err)
		require.Contains(t, names, "timezone")
		for _, name := range names {
			assert.Equal(t, slices.Contains(machineSettingNames, name), introspect.IsTuningSetting(name), name)
		}
	})
}
