package workflow_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

// unsampledTypesQuery selects the types that TypesSQL lacks,
// other than the storage types of GiST indexes, of which no value can be created.
const unsampledTypesQuery = `SELECT oid::regtype::text FROM pg_type
	WHERE typtype IN ('b', 'd', 'r', 'm') AND oid NOT IN (SELECT typarray FROM pg_type)
		AND (oid < 10000 OR oid IN (SELECT objid FROM pg_depend WHERE classid = 'pg_type'::regclass AND deptype = 'e'))
		AND oid NOT IN (SELECT type_name::regtype FROM samples) AND oid NOT IN (SELECT opckeytype FROM pg_opclass)`

// describedValuesQuery returns the SQL for what a client can read of each column of table %s: the text and the binary format,
// the stored text of xml, and the binary format of a nested value. It uses no function of the product.
const describedValuesQuery = `
	SELECT format('format(''%%%%s %%%%s: %%%%L %%%%L'', id, %%L, %%I, %%s)', type_name, attname, CASE
		WHEN type_name IN ('xml', 'refcursor') THEN inner_value || '::text'
		WHEN typsend = 0 THEN 'NULL' ELSE format('%%s(%%s::%%s)', typsend, inner_value, type_name) END)
	FROM pg_attribute JOIN samples ON attname = 'c' || md5(type_name) JOIN pg_type ON pg_type.oid = type_name::regtype,
		format(CASE split_part('%[1]s', '_', 2) WHEN 'array' THEN '%%I[-1][5]' WHEN 'composite' THEN '%%I[1].value'
			WHEN 'range' THEN 'lower(%%I)' ELSE '%%I' END, attname) AS inner_value
	WHERE attrelid = '%[1]s'::regclass`

var valueShapes = []string{"plain", "domain", "array", "composite", "range"}

func (f *fixture) formatValueQuery(table string) string {
	expressions := f.queryTexts(f.oracle, fmt.Sprintf(describedValuesQuery, table))
	return fmt.Sprintf("SELECT description FROM %s, unnest(ARRAY[%s]) AS description", table, strings.Join(expressions, ", "))
}

// requireRefusedTypes requires that the plan refuses a column of each of typeNames.
func (f *fixture) requireRefusedTypes(typeNames []string) {
	var definitions []string
	for index, name := range typeNames {
		definitions = append(definitions, fmt.Sprintf("c%d %s", index, name))
	}
	f.executeSQL(f.oracle, "BEGIN; CREATE TABLE refused ("+strings.Join(definitions, ", ")+")")
	problems, err := preflight.ListUnsupported(f.t.Context(), f.oracle)
	require.NoError(f.t, err)
	require.Len(f.t, problems, len(typeNames), "each of %v must have samples or be refused", typeNames)
	f.executeSQL(f.oracle, "ROLLBACK")
}

// writeSamples inserts, updates and deletes every sample through the router. The rows of round have the ids 10*round + 1 to 7.
func (f *migrationFixture) writeSamples(round int) {
	for _, shape := range valueShapes {
		columns := f.queryTexts(f.oracle, "SELECT string_agg(attname, ', ' ORDER BY attnum) FROM pg_attribute "+
			"WHERE attnum > 4 AND attrelid = 'keyed_"+shape+"'::regclass")[0]
		for _, kind := range []string{"keyed_", "keyless_", "deferred_", "reference_"} {
			const owned = " WHERE customer_id = 1 AND tenant_id = 1 AND id / 10 = "
			f.run(fmt.Sprintf("INSERT INTO %s SELECT customer_id, tenant_id, id + 10, 0, %s FROM %[1]s"+owned+"%[3]d", kind+shape, columns, round),
				fmt.Sprint("UPDATE ", kind, shape, " SET version = 1", owned, round), fmt.Sprint("DELETE FROM ", kind, shape, owned, round-1))
		}
	}
}

func (f *fixture) requireExactValues() {
	f.t.Helper()
	f.runRequest(shardmap.CommandVerify, 0)
	for _, shape := range valueShapes {
		for _, kind := range []string{"keyed_", "keyless_", "deferred_"} {
			f.requireShardedRows(f.formatValueQuery(kind + shape))
		}
		query := f.formatValueQuery("reference_" + shape)
		for shard := range f.conns {
			f.requireOracleRows(query, shard)
		}
	}
}

func TestWorkflow_PreservesEveryType(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		f := newRoutedFixture(t, postgrestest.TypesSQL)
		f.requireRefusedTypes(append(f.queryTexts(f.oracle, unsampledTypesQuery), "isbn[]"))
		f.startMove()
		f.setPaused(true)
		f.waitUntil("the streams are open", f.isCopying)
		f.writeSamples(0) // These changes pass through the inbox.
		f.setPaused(false)
		f.requireExactValues()
		f.runRequest(shardmap.CommandCutover, 100)
		f.writeSamples(1)
		ownShardIndex := f.getMap().Move.Target.RangeShards[f.findRange(1)]
		tenantID := f.findTenant(func(_ bool, shardIndex int) bool { return shardIndex != ownShardIndex })
		for _, shape := range valueShapes {
			f.run(fmt.Sprintf("UPDATE keyed_%s SET tenant_id = %d WHERE customer_id = 1 AND tenant_id = 1 AND id > 20", shape, tenantID))
		}
		f.runRequest(shardmap.CommandRollback, 0)
		f.requireExactValues()
	})
}

const documentSchema = `GRANT CREATE ON SCHEMA public TO PUBLIC; SET ROLE app;
	CREATE FUNCTION build_document(newline_count int, body text) RETURNS xml IMMUTABLE
		RETURN ('<?xml version="1.0" encoding="ISO-8859-1"?>' || repeat(E'\n', newline_count) || '<é>' || body || '</é>')::xml;
	CREATE TABLE documents (customer_id int, tenant_id int, query tsquery, version int, document xml, parts xml[],
		PRIMARY KEY (customer_id, tenant_id, query));
	ALTER TABLE documents ALTER document SET STORAGE EXTERNAL, ALTER parts SET STORAGE EXTERNAL;
	INSERT INTO documents SELECT owner, owner, '', 0, large, ARRAY[large]
		FROM generate_series(1, 12) AS owner, build_document(2, repeat('x', 9000)) AS large;
	CREATE TABLE drafts AS SELECT customer_id, tenant_id, build_document(newline_count, '') AS document
		FROM documents, generate_series(0, 1) AS newline_count;
	RESET ROLE`

func TestWorkflow_StreamsTextValuesOfEveryKindOfWrite(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		f := newRoutedFixture(t, documentSchema)
		f.startMove()
		f.waitUntilStreaming()
		f.run("ALTER TABLE drafts ADD summary xml, ADD area circle")
		// The applier fetches the out-of-line values of an updated row that it lacks.
		f.executeSQL(f.conns[f.layouts[1][0]], "SET LOCAL session_replication_role = replica; DELETE FROM documents")
		f.runForOwners(
			"UPDATE documents SET version = 1 WHERE OWNED",
			"INSERT INTO documents VALUES (@, @, '', 0, build_document(1, '')), (@, @, 'b', 0, '<é></é>') ON CONFLICT DO NOTHING",
			"INSERT INTO documents VALUES (@, @, 'b', 0, build_document(1, '')) ON CONFLICT (customer_id, tenant_id, query) "+
				"DO UPDATE SET parts = ARRAY[build_document(2, 'upsert')]",
			"DELETE FROM drafts WHERE OWNED AND document::text = build_document(@ % 2, '')::text",
			"BEGIN", "SAVEPOINT attempt", "UPDATE drafts SET summary = build_document(1, 'undone') WHERE OWNED", "ROLLBACK TO attempt",
			"UPDATE drafts SET summary = build_document(0, 'kept') WHERE OWNED", "COMMIT")
		requireExactDocuments := func() {
			f.runRequest(shardmap.CommandVerify, 0)
			f.requireShardedRows("SELECT ROW(tenant_id, query, version, md5(document::text), md5(parts[1]::text))::text FROM documents")
			f.requireShardedRows("SELECT ROW(tenant_id, document::text, summary::text)::text FROM drafts")
		}
		requireExactDocuments()
		f.runForOwners("UPDATE documents SET query = 'a' WHERE OWNED AND version = 1")
		requireExactDocuments()

		for _, assignment := range []string{"summary = xmlelement(name a, chr(1))", "area = circle(point(0, 0), -1)"} {
			_, err := f.client.Exec(t.Context(), "UPDATE drafts SET "+assignment+" WHERE customer_id = 1 AND tenant_id = 1")
			require.ErrorContains(t, err, "not valid input for its type")
			require.Equal(t, "0A000", postgres.GetSQLState(err))
		}
	})
}

func TestWorkflow_DoesNotCutOverARecomputedGeneratedValue(t *testing.T) {
	t.Parallel()
	const definitionSQL = "CREATE OR REPLACE FUNCTION compute_tax(int) RETURNS int IMMUTABLE RETURN $1 * "
	f := newFixture(t, definitionSQL+`21; CREATE TABLE orders (customer_id int, tenant_id int,
		tax int GENERATED ALWAYS AS (compute_tax(tenant_id)) STORED, PRIMARY KEY (customer_id, tenant_id))`)
	f.startMove()
	f.waitUntilStreaming()
	// This row stands for one that the plan's sample has missed.
	f.write(1, 1, definitionSQL+"19; INSERT INTO orders VALUES (1, 1); "+definitionSQL+"21")
	f.submitRequest(shardmap.CommandCutover, 100)
	require.Contains(t, f.waitForRequest(), "customer_id=1, tenant_id=1")
	require.Zero(t, f.getStatus().MovedRangeCount)
}
