package workflow_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// formatInvoiceSchema returns a table whose row i has customer i % 50, tenant i % 37 and an out-of-line body.
func formatInvoiceSchema(rowCount int) string {
	return fmt.Sprintf(`
		CREATE FUNCTION create_body(seed bigint) RETURNS text LANGUAGE sql IMMUTABLE RETURN repeat(md5(seed::text), 125);
		CREATE TABLE invoices (id bigint PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL,
			number bigint, total bigint NOT NULL DEFAULT 0, body text, UNIQUE (tenant_id, number));
		ALTER TABLE invoices ALTER body SET STORAGE EXTERNAL;
		INSERT INTO invoices SELECT id, id %% 50, id %% 37, id, 0, create_body(id) FROM generate_series(1, %d) AS id;`, rowCount)
}

// writeRandomRow changes one of the rows 1 to rowCount of formatInvoiceSchema, whether or not it still exists.
func (f *fixture) writeRandomRow(random *rand.Rand, rowCount int64) {
	id := 1 + random.Int64N(rowCount)
	statements := []string{
		"UPDATE invoices SET total = total + 1 WHERE id = %[1]d",
		"UPDATE invoices SET total = total + 1 WHERE id = %[1]d; UPDATE invoices SET number = -number WHERE id = %[1]d",
		"UPDATE invoices SET body = create_body(total + %[1]d + 1) WHERE id = %[1]d",
		"DELETE FROM invoices WHERE id = %[1]d",
		"INSERT INTO invoices VALUES (%[1]d, %[1]d %% 50, %[1]d %% 37, %[1]d, 7, create_body(-%[1]d)) ON CONFLICT DO NOTHING",
	}
	f.write(id%50, id%37, fmt.Sprintf(statements[random.IntN(len(statements))], id))
}

func (f *fixture) writeUntil(description string, random *rand.Rand, rowCount int64, condition func(*workflow.Status) bool) {
	f.t.Helper()
	f.waitUntil(description, func(status *workflow.Status) bool {
		for range 20 {
			f.writeRandomRow(random, rowCount)
		}
		return condition(status)
	})
}

func isRequestDone(status *workflow.Status) bool { return status.Request.IsDone }

func findSource(status *workflow.Status, shard string) workflow.SourceStatus {
	index := slices.IndexFunc(status.Sources, func(source workflow.SourceStatus) bool { return source.Shard == shard })
	if index < 0 {
		return workflow.SourceStatus{}
	}
	return status.Sources[index]
}

// readGeneration returns the generation of the stream of shard. A status has none if the agent answers too late.
func (f *fixture) readGeneration(shard string) (generation int64) {
	f.t.Helper()
	f.waitUntil("the agent of "+shard+" reports its stream", func(status *workflow.Status) bool {
		generation = findSource(status, shard).Generation
		return generation > 0
	})
	return generation
}

// submitResynchronization repeats the command as the API's client does, because it fails if an agent answers too late.
func (f *fixture) submitResynchronization(sources []string) {
	f.t.Helper()
	f.waitUntil("the resynchronization is accepted", func(*workflow.Status) bool {
		err := f.workflow.ResynchronizeRows(f.t.Context(), f.getMap().Epoch, workflow.ResyncRequest{Sources: sources})
		if err != nil {
			require.ErrorContains(f.t, err, "is not running")
		}
		return err == nil
	})
}

func TestWorkflow_MovesEveryKindOfColumn(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `
		CREATE TYPE state AS ENUM ('open', 'paid');
		CREATE TYPE pair AS (state state, amount numeric);
		CREATE DOMAIN code AS varchar(8) CHECK (VALUE <> '');
		CREATE TABLE "Odd ""Name" ("Id" uuid PRIMARY KEY, dropped int, customer_id int NOT NULL, tenant_id smallint,
			serial_number int GENERATED ALWAYS AS IDENTITY, states state[], pair pair, code code, fixed char(3), ratio float8,
			document jsonb, data bytea, doubled int GENERATED ALWAYS AS (customer_id * 2) STORED);
		ALTER TABLE "Odd ""Name" DROP dropped;
		CREATE TABLE memberships (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
		CREATE TABLE settings (name text PRIMARY KEY, value text);
		INSERT INTO settings VALUES ('a', ''), ('b', NULL);
		INSERT INTO memberships SELECT n, n % 5 FROM generate_series(1, 100) AS n;
		INSERT INTO "Odd ""Name" ("Id", customer_id, tenant_id, states, pair, code, fixed, ratio, document, data)
		SELECT md5(n::text)::uuid, n, nullif(n % 5, 0), '{open,paid}', ('paid', -5.250)::pair, 'c', 'x', 'NaN', '{"a": [1]}', '' FROM generate_series(1, 100) AS n`)
	changeRows := func(round int64) {
		for customerID := int64(1); customerID <= 20; customerID++ {
			if tenantID := customerID % 5; tenantID != 0 {
				f.write(customerID, tenantID, fmt.Sprintf(`
					UPDATE "Odd ""Name" SET states = states || 'open'::state, ratio = %[2]d, code = NULL, "Id" = md5("Id"::text)::uuid WHERE customer_id = %[1]d;
					UPDATE "Odd ""Name" SET data = data || '\x00' WHERE customer_id = %[1]d;
					UPDATE memberships SET tenant_id = tenant_id WHERE customer_id = %[1]d`, customerID, round))
			}
		}
	}
	f.startMove()
	changeRows(1)
	f.waitUntilStreaming()
	f.writeToOldShards(
		`UPDATE "Odd ""Name" SET ratio = -0.0 WHERE tenant_id IS NULL; UPDATE "Odd ""Name" SET tenant_id = NULL WHERE customer_id > 90;
		DELETE FROM "Odd ""Name" WHERE customer_id = 50; UPDATE settings SET value = 'changed' WHERE name = 'b'`)
	f.runRequest(shardmap.CommandCutover, 50)
	changeRows(2)
	f.runRequest(shardmap.CommandCutover, 100)
	changeRows(3)
	f.runRequest(shardmap.CommandRetire, 0)
	f.requireLayoutsEqualOracle()
}

func TestWorkflow_AbortRestoresTheSchema(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(100))
	server := f.servers[f.layouts[0][0]]
	describeShard := func() []string {
		dump, err := server.Installation.CreateClientCommand(t.Context(), server.Connector, server.Address,
			f.getMap().Database, "pg_dump", "--schema-only").Output()
		require.NoError(t, err)
		lines := slices.DeleteFunc(strings.Split(string(dump), "\n"), func(line string) bool { return strings.HasPrefix(line, `\`) })
		return append(lines, f.queryTexts(server.Connect(t),
			"SELECT slot_name::text FROM pg_replication_slots UNION ALL SELECT roname FROM pg_replication_origin")...)
	}
	before := describeShard()
	f.startMove()
	f.runRequest(shardmap.CommandCutover, 50)
	require.NotEqual(t, before, describeShard())
	f.runRequest(shardmap.CommandAbort, 0)
	require.Equal(t, before, describeShard())
	require.Equal(t, shardmap.PhaseAborted, f.getStatus().Phase)
}

// Rows that move to another block between the two snapshots of a resumed copy are copied twice or not at all.
func TestWorkflow_ResumesTheCopyFromANewSnapshot(t *testing.T) {
	t.Parallel()
	const rowCount = 24000
	f := newFixture(t, formatInvoiceSchema(rowCount))
	// The free space at the start of the table attracts updated rows, and a stopped destination holds back the end of the copy.
	f.writeToOldShards("DELETE FROM invoices WHERE id < 2000")
	f.writeToOldShards("VACUUM invoices")
	slowShard := f.layouts[1][0]
	f.startMove()
	f.setPaused(true)
	f.waitUntil("the streams are open", func(status *workflow.Status) bool {
		return findSource(status, f.layouts[0][0]).State == workflow.StateCopying &&
			findSource(status, f.layouts[0][1]).State == workflow.StateCopying
	})
	f.executeSQL(f.conns[slowShard],
		`CREATE FUNCTION refuse_high_ids() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE EXCEPTION ''refused''; END';
		CREATE TRIGGER refuse BEFORE INSERT ON invoices FOR EACH ROW WHEN (NEW.id > 22000) EXECUTE FUNCTION refuse_high_ids();
		ALTER TABLE invoices ENABLE ALWAYS TRIGGER refuse`)
	f.setPaused(false)
	f.waitUntil("the copy is stuck", func(status *workflow.Status) bool {
		return strings.Contains(status.BlockedReason, "refused") && status.CopiedBytes > status.EstimatedBytes*7/10
	})
	for _, shard := range f.layouts[0] {
		f.stopAgent[shard]()
	}
	f.executeSQL(f.conns[slowShard], "DROP FUNCTION refuse_high_ids CASCADE")
	f.writeToOldShards("UPDATE invoices SET total = 1 WHERE id > 23000; UPDATE invoices SET total = 2 WHERE id % 5 = 0; " +
		"DELETE FROM invoices WHERE id % 15 = 0")
	for _, shard := range f.layouts[0] {
		f.startAgent(shard)
	}
	f.runRequest(shardmap.CommandVerify, 0)
	f.requireLayoutsEqualOracle()
	for _, shard := range f.layouts[0] {
		require.EqualValues(t, 1, f.readGeneration(shard), "the copy started over")
	}
}

func TestWorkflow_SurvivesRestartsOfEveryAgent(t *testing.T) {
	t.Parallel()
	const rowCount = 8000
	f := newFixture(t, formatInvoiceSchema(rowCount))
	random, shards := rand.New(rand.NewPCG(1, 2)), slices.Concat(f.layouts[:]...)
	f.startMove()
	for _, percent := range []int{30, 100} {
		f.submitRequest(shardmap.CommandCutover, percent)
		restartCount := 0
		f.writeUntil("the cutover is done", random, rowCount, func(status *workflow.Status) bool {
			if restartCount < 15 && status.Phase != shardmap.PhaseProvisioning && status.Phase != shardmap.PhasePreparing && random.IntN(3) == 0 {
				f.restartAgent(shards[random.IntN(len(shards))])
				restartCount++
			}
			return status.Request.IsDone
		})
		require.Empty(t, f.waitForRequest())
	}
	f.submitRequest(shardmap.CommandRollback, 0)
	f.writeUntil("the rollback is done", random, rowCount, isRequestDone)
	f.runRequest(shardmap.CommandVerify, 0)
	f.requireLayoutsEqualOracle()
}

func TestWorkflow_ResynchronizesASourceThatLostItsSlot(t *testing.T) {
	t.Parallel()
	const rowCount = 1000
	f := newFixture(t, formatInvoiceSchema(rowCount))
	random := rand.New(rand.NewPCG(3, 4))
	f.startMove()
	f.runRequest(shardmap.CommandCutover, 50)
	lostShards := []string{f.layouts[0][0], f.layouts[1][0]}
	for _, shard := range lostShards {
		f.stopAgent[shard]()
		f.executeSQL(f.conns[shard], "SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots; "+
			"SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
	}
	for range 1000 {
		f.writeRandomRow(random, rowCount)
	}
	for _, shard := range lostShards {
		f.startAgent(shard)
	}
	f.submitRequest(shardmap.CommandVerify, 0)
	f.writeUntil("the verification is done", random, rowCount, isRequestDone)
	require.Empty(t, f.waitForRequest())
	for _, source := range f.getStatus().Sources {
		require.Equal(t, slices.Contains(lostShards, source.Shard), f.readGeneration(source.Shard) == 2, "generation of %s", source.Shard)
	}
	f.runRequest(shardmap.CommandAbort, 0)
	f.layouts[1] = f.layouts[0] // The new layout is closed and stale.
	f.requireLayoutsEqualOracle()
}

func TestWorkflow_ParksRowsThatArriveOutOfOrder(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, testRowsThatArriveOutOfOrder)
}

func testRowsThatArriveOutOfOrder(t *testing.T) {
	f := newFixture(t, formatInvoiceSchema(10))
	first, second := f.findCustomer(0), f.findCustomer(1)
	f.write(first, 7, fmt.Sprintf("INSERT INTO invoices VALUES (100, %d, 7, 500, 1, 'first'), (101, %[1]d, 7, 501, 1, "+
		"'a'), (102, %[1]d, 7, 502, 1, 'b')", first))
	f.startMove()
	f.waitUntilStreaming()

	// One source swaps two unique values, and another takes a value that the first has released, ahead of its stream.
	f.stopAgent[f.layouts[0][0]]()
	f.write(first, 7, "DELETE FROM invoices WHERE id = 100; UPDATE invoices SET number = 0 WHERE id = 101; "+
		"UPDATE invoices SET number = 501 WHERE id = 102; UPDATE invoices SET number = 502 WHERE id = 101")
	f.write(second, 7, fmt.Sprintf("INSERT INTO invoices VALUES (200, %d, 7, 500, 1, create_body(1))", second))
	target := f.getMap().Move.Target
	follower := f.conns[target.Shards[target.FindShardIndex(computeID(7).First)]]
	require.Eventually(t, func() bool {
		return len(f.queryTexts(follower, "SELECT id::text FROM pgrekey.parked_0")) == 1
	}, waitTimeout, pollInterval)
	f.write(second, 7, "UPDATE invoices SET total = 2 WHERE id = 200")
	f.startAgent(f.layouts[0][0])
	f.runRequest(shardmap.CommandVerify, 0)
	f.requireLayoutsEqualOracle()
}

func TestWorkflow_ResyncRepairsAChangedFollowerRow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(200))
	f.startMove()
	f.runRequest(shardmap.CommandCutover, 50)
	target := f.getMap().Move.Target
	// The last new shard has no moved range yet, so all its rows are follower rows.
	follower := f.conns[target.Shards[newShardCount-1]]
	id := f.queryTexts(follower, "SELECT min(id)::text FROM invoices")[0]
	f.executeSQL(follower, "SET LOCAL session_replication_role = replica; UPDATE invoices SET total = -1 WHERE id = "+id)
	f.submitRequest(shardmap.CommandVerify, 0)
	require.Contains(t, f.waitForRequest(), "row (id="+id+", ")

	f.submitResynchronization(nil)
	f.waitUntil("every stream has a new generation", func(status *workflow.Status) bool {
		return !slices.ContainsFunc(status.Sources, func(source workflow.SourceStatus) bool { return source.Generation != 2 })
	})
	f.runRequest(shardmap.CommandCutover, 100)
	f.requireLayoutsEqualOracle()
}
