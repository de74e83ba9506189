package workflow_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// parallelSchema has a second unique index, out-of-line values, a key whose equal values differ in their bytes, and a keyless table.
const parallelSchema = `
	CREATE TABLE items (id numeric PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL,
		number bigint, total bigint NOT NULL DEFAULT 0, body text, UNIQUE (tenant_id, number));
	ALTER TABLE items ALTER body SET STORAGE EXTERNAL;
	CREATE TABLE events (customer_id bigint NOT NULL, tenant_id bigint NOT NULL, kind int)`

// failAfterWorkers makes every second commit of a watermark fail once the applier has workers, whose own commits remain.
const failAfterWorkers = `
	CREATE SEQUENCE pgrekey.commit_count;
	GRANT USAGE ON pgrekey.commit_count TO PUBLIC;
	CREATE FUNCTION pgrekey.fail_commit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		PERFORM pg_stat_clear_snapshot();
		IF EXISTS (SELECT FROM pg_stat_activity WHERE application_name LIKE 'pgrekey_worker%') AND nextval('pgrekey.commit_count') % 2 = 1 THEN
			RAISE EXCEPTION 'injected failure';
		END IF;
		RETURN NULL;
	END $$;
	CREATE CONSTRAINT TRIGGER fail AFTER UPDATE OF lsn ON pgrekey.stream INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION pgrekey.fail_commit();
	ALTER TABLE pgrekey.stream ENABLE ALWAYS TRIGGER fail`

// parallelTransactions each change enough rows for several workers.
var parallelTransactions = []string{
	"INSERT INTO items SELECT id, :customer, :tenant, id, 0, CASE WHEN id % 10 = 0 THEN repeat(md5(id::text), " +
		"100) END FROM generate_series(1, 1500) AS id",
	"UPDATE items SET total = total + 1",
	// Each unique value moves to the next row, and then all are exchanged.
	"UPDATE items SET number = NULL; UPDATE items SET number = id + 1",
	"UPDATE items SET number = NULL; UPDATE items SET number = 1502 - id",
	"UPDATE items SET id = id * 1.0",
	"DELETE FROM items WHERE id % 2 = 0; INSERT INTO items SELECT id + 2000, :customer, :tenant, 1502 - id FROM generate_series(2, " +
		"1500, 2) AS id",
	"UPDATE items SET body = repeat(md5(id::text), 100) WHERE id % 5 = 0",
	"UPDATE items SET total = total + 1; DELETE FROM items WHERE id % 3 = 0",
	"DELETE FROM events WHERE kind = 1; UPDATE items SET total = total + 1",
}

func TestWorkflow_AppliesInParallel(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		for _, hasFailures := range []bool{false, true} {
			t.Run(fmt.Sprint("failures=", hasFailures), func(t *testing.T) {
				t.Parallel()
				testParallelApply(t, hasFailures)
			})
		}
	})
}

func testParallelApply(t *testing.T, hasFailures bool) {
	f := newFixture(t, parallelSchema)
	f.startMove()
	f.waitUntilStreaming()
	source, destination := f.layouts[0][0], f.conns[f.findHotDestination()]
	if hasFailures {
		f.executeSQL(destination, failAfterWorkers)
	}
	for index, statements := range parallelTransactions {
		f.writeHotRows(fmt.Sprintf("%s; INSERT INTO events SELECT :customer, :tenant, unnest(ARRAY[0, 1, 1, %d])", statements, -1-index))
		if hasFailures && index%2 == 1 {
			// A new reader divides the repeated changes differently.
			f.waitForRowCount(destination, "SELECT 'failed' FROM pgrekey.commit_count WHERE is_called", 1)
			f.restartAgent(source)
		}
		f.waitForRowCount(destination, fmt.Sprintf("SELECT DISTINCT kind::text FROM events WHERE kind = %d", -1-index), 1)
		f.requireLayoutsEqualOracle()
	}
	require.NotEmpty(t,
		f.queryTexts(destination, "SELECT external_id FROM pg_replication_origin_status WHERE external_id LIKE 'pgrekey_worker%'"))
	f.executeSQL(destination, "DROP FUNCTION IF EXISTS pgrekey.fail_commit CASCADE; DROP SEQUENCE IF EXISTS pgrekey.commit_count")
	f.runRequest(shardmap.CommandVerify, 0)
	require.EqualValues(t, 1, findSource(f.getStatus(), source).Generation)
}

// The rows of one statement have the same xmin and cmin.
func TestWorkflow_AppliesManyInsertsInFewStatements(t *testing.T) {
	t.Parallel()
	f := newFixture(t, parallelSchema)
	f.startMove()
	f.waitUntilStreaming()
	destination := f.conns[f.findHotDestination()]
	f.writeHotRows("INSERT INTO items SELECT id, :customer, :tenant, id, 0, (ARRAY[NULL, '', repeat(md5(id::text), 100)])[id % 3 + 1] " +
		"FROM generate_series(1, 9000) AS id")
	f.waitForRowCount(destination, "SELECT id::text FROM items", 9000)
	f.requireLayoutsEqualOracle()
	require.Less(t, len(f.queryTexts(destination, "SELECT DISTINCT format('%s %s', xmin, cmin) FROM items")), 4500, "INSERT or COPY statements")
}
