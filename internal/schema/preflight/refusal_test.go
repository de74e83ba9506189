package preflight_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

const (
	keyColumnsSQL  = "customer_id bigint, tenant_id bigint, account_id bigint"
	createItemsSQL = "CREATE TABLE items (id bigserial PRIMARY KEY, " + keyColumnsSQL
	createAuditSQL = "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'; " +
		"CREATE TRIGGER audit BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION audit();"
	createTenantSQL = "CREATE TABLE tenants (tenant_id bigint PRIMARY KEY, customer_id bigint);"
)

// formatTrigger returns the table items, and a trigger of invoices that runs statements.
func formatTrigger(statements string) string {
	return createItemsSQL + "); CREATE FUNCTION follow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + statements + `
		RETURN NULL; END $$; CREATE TRIGGER follow AFTER INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION follow()`
}

// checkCase is one schema and the outcome of planning a move from customerKey to accountKey.
type checkCase struct {
	name string
	// schema is applied at cluster creation. changeAll and changeSecond are applied afterward, to all shards and to the second.
	schema, changeAll, changeSecond string
	tableKeys                       []string
	assumeUnique, assumeColocated   []string
	// expectedProblems and expectedWarnings have one substring for each problem and for each warning, in order.
	expectedProblems, expectedWarnings []string
}

var constraintCases = []checkCase{
	{name: "unique without the key", schema: "CREATE UNIQUE INDEX by_number ON invoices (tenant_id, number)",
		expectedProblems: []string{`"by_number" of table "public"."invoices" lacks (account_id)`}},
	{name: "unique with the key only in an expression or INCLUDE",
		schema:           "CREATE UNIQUE INDEX by_number ON invoices ((tenant_id / 2), number) INCLUDE (account_id)",
		expectedProblems: []string{"lacks (tenant_id, account_id)"}},
	{name: "unique with the key", schema: "CREATE UNIQUE INDEX ON invoices (account_id, lower(status), tenant_id) WHERE total > 0"},
	{name: "unique on a generated UUID", schema: createItemsSQL + ", token uuid UNIQUE DEFAULT gen_random_uuid())"},
	{name: "unique assumed by name",
		schema:       `CREATE UNIQUE INDEX by_number ON invoices (number); CREATE UNIQUE INDEX "By Total" ON invoices (total); CREATE UNIQUE INDEX third ON invoices (status)`,
		assumeUnique: []string{"Public.BY_NUMBER", "By Total"}, expectedProblems: []string{`"third"`}},
	{name: "unique assumed for all", schema: "CREATE UNIQUE INDEX by_number ON invoices (number)",
		assumeUnique: []string{"all"}, expectedWarnings: []string{"enforced only within each new shard"}},
	{name: "assumption of an unknown name", assumeUnique: []string{"by_numbr"}, assumeColocated: []string{"invoices_pkey"},
		expectedProblems: []string{`--assume-unique "by_numbr"`, `--assume-colocated "invoices_pkey"`}},
	{name: "deferrable unique", schema: "ALTER TABLE invoices ADD UNIQUE (tenant_id, account_id, number) DEFERRABLE",
		assumeUnique: []string{"all"}},
	{name: "exclusion without the key", schema: createItemsSQL + ", period int4range, EXCLUDE USING gist (period WITH &&))",
		expectedProblems: []string{`exclusion constraint "items_period_excl"`}},
	{name: "exclusion with the key", schema: createItemsSQL + ", EXCLUDE (tenant_id WITH =, account_id WITH =))"},
	{name: "foreign key without the key", schema: createItemsSQL + ", invoice_id bigint REFERENCES invoices)",
		expectedProblems: []string{"--assume-colocated items_invoice_id_fkey"}},
	{name: "tables of a superuser that are linked with those of another role",
		schema: "ALTER TABLE invoices OWNER TO app; CREATE TABLE parts (" + keyColumnsSQL + ") PARTITION BY LIST (tenant_id);" +
			"CREATE TABLE part PARTITION OF parts DEFAULT; ALTER TABLE part OWNER TO app",
		expectedProblems: []string{
			`"invoice_lines" of superuser pgrekey_admin has a foreign key to table "public"."invoices" of role app`,
			`"parts" of superuser pgrekey_admin has as a partition`,
		}},
	{name: "foreign key that crosses the key columns",
		schema: createItemsSQL + ", FOREIGN KEY (id, customer_id, account_id, tenant_id) REFERENCES invoices (id, " +
			"customer_id, tenant_id, account_id))",
		expectedProblems: []string{"does not pair (tenant_id, account_id)"}},
	{name: "foreign key assumed", schema: createItemsSQL + ", invoice_id bigint REFERENCES invoices)",
		assumeColocated: []string{"items.items_invoice_id_fkey"}, expectedWarnings: []string{"after a rollback", "is assumed to join"}},
	{name: "foreign key to a prefix of the key",
		schema:           createTenantSQL + "ALTER TABLE invoices ADD FOREIGN KEY (tenant_id) REFERENCES tenants",
		expectedWarnings: []string{"no tenant is split", "after a rollback"}},
	{name: "foreign key to an unsharded table",
		schema:          "CREATE TABLE statuses (status text PRIMARY KEY); ALTER TABLE invoices ADD FOREIGN KEY (status) REFERENCES statuses",
		assumeColocated: []string{"all"}, expectedProblems: []string{"a table on one shard and a table on all shards"}},
	{name: "foreign key from a reference table", schema: "ALTER TABLE currencies ADD invoice_id bigint REFERENCES invoices",
		assumeColocated: []string{"all"}, expectedProblems: []string{"is on every shard"}},
}

var tableCases = []checkCase{
	{name: "supported column kinds", schema: `CREATE TYPE mood AS ENUM ('low'); CREATE DOMAIN account AS integer;
		CREATE TABLE "Odd ""Name""" (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, dropped int, customer_id int, tenant_id smallint, account_id account,
			moods mood[], doubled bigint GENERATED ALWAYS AS (id * 2) STORED);
		ALTER TABLE "Odd ""Name""" DROP dropped; CREATE VIEW totals AS SELECT sum(total) FROM invoices;` + createAuditSQL,
		changeAll: `INSERT INTO "Odd ""Name""" (moods, tenant_id) SELECT '{low}', nullif(n, 1) FROM generate_series(1, 500) AS n`},
	{
		name: "no new key", schema: "CREATE TABLE customers (customer_id bigint PRIMARY KEY)",
		expectedProblems: []string{`has no column "tenant_id"`},
	},
	{name: "no primary key", schema: "CREATE TABLE events (" + keyColumnsSQL + ")", expectedWarnings: []string{"has no usable primary key"}},
	{name: "no new key, on one shard", schema: "CREATE TABLE customers (customer_id bigint PRIMARY KEY)", tableKeys: []string{"customers="}},
	{name: "renamed key columns", schema: "CREATE TABLE tenants (id bigint PRIMARY KEY, customer_id bigint); " +
		"ALTER TABLE invoices ADD FOREIGN KEY (tenant_id) REFERENCES tenants",
		tableKeys: []string{"public.tenants=id"}, expectedWarnings: []string{"no tenant is split", "after a rollback"}},
	{name: "invalid table keys", tableKeys: []string{"missing=id", "currencies=code", "invoices=id,total,number", "invoice_lines=owner"},
		expectedProblems: []string{"does not exist", "reference table has no key", "has 3 columns", `no column "owner"`}},
	{name: "partition that was added",
		schema:    "CREATE TABLE events (day int, " + keyColumnsSQL + ", id bigserial, PRIMARY KEY (day, id)) PARTITION BY LIST (day)",
		changeAll: "CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1)"},
	{name: "hash partitions of an enum", schema: "CREATE TYPE mood AS ENUM ('low'); CREATE TABLE events (mood mood) PARTITION BY HASH (mood)",
		expectedProblems: []string{"hash of an enum"}},
	{name: "rows of an extension", schema: `CREATE TABLE jobs (id int); ALTER EXTENSION plpgsql ADD TABLE jobs; INSERT INTO jobs VALUES (1);
		UPDATE pg_extension SET extconfig = ARRAY['jobs'::regclass::oid], extcondition = '{WHERE id > 0}' WHERE extname = 'plpgsql'`,
		expectedProblems: []string{"table public.jobs of extension"}},
	{name: "materialized view", schema: "CREATE MATERIALIZED VIEW totals AS SELECT 1"},
	{name: "function that depends on search_path", schema: `CREATE FUNCTION get_limit() RETURNS int RETURN 9;
		CREATE FUNCTION is_valid(int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1 < get_limit(); END';
		CREATE TABLE levels (id int PRIMARY KEY); CREATE INDEX ON levels (is_valid(id)); INSERT INTO levels VALUES (1)`,
		expectedProblems: []string{"depends on search_path"}},
	{name: "generated value of a replaced function", schema: `CREATE FUNCTION compute_tax(int) RETURNS int IMMUTABLE RETURN $1 * 19;
		CREATE TABLE levels (id int PRIMARY KEY, tax int GENERATED ALWAYS AS (compute_tax(id)) STORED); INSERT INTO levels VALUES (1);
		CREATE OR REPLACE FUNCTION compute_tax(int) RETURNS int IMMUTABLE RETURN $1 * 21`,
		expectedProblems: []string{"differ from its expression"}},
	{name: "partition key of a replaced function", schema: `CREATE FUNCTION divide(int) RETURNS int IMMUTABLE RETURN 10 / $1;
		CREATE TABLE logs (id int) PARTITION BY LIST (divide(id)); CREATE TABLE logs_5 PARTITION OF logs FOR VALUES IN (5);
		INSERT INTO logs VALUES (2); CREATE OR REPLACE FUNCTION divide(int) RETURNS int IMMUTABLE RETURN 20 / $1`,
		expectedProblems: []string{"assigns to another partition"}},
	{name: "index whose replaced function raises", schema: `CREATE FUNCTION divide(int) RETURNS int IMMUTABLE RETURN 10 / $1;
		CREATE TABLE levels (id int PRIMARY KEY); CREATE INDEX ON levels (divide(id));
		INSERT INTO levels VALUES (1); CREATE OR REPLACE FUNCTION divide(int) RETURNS int IMMUTABLE RETURN 10 / ($1 - 1)`,
		expectedProblems: []string{"fails for an existing row"}},
	{name: "late trigger on a table with xml", schema: `CREATE TABLE documents (id int PRIMARY KEY, body xml);
		CREATE TRIGGER "ändern" BEFORE UPDATE ON documents FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()`,
		expectedProblems: []string{"fires after the trigger that logs"}},
	{name: "stored results that depend on the session", schema: `
		CREATE FUNCTION get_day(timestamptz) RETURNS date IMMUTABLE RETURN $1::date;
		CREATE FUNCTION get_salt() RETURNS text RETURN current_setting('app.salt', true);
		CREATE FUNCTION add_salt(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT $1 || public.get_salt()';
		CREATE TABLE logs (logged_at timestamptz) PARTITION BY RANGE (get_day(logged_at));
		CREATE TABLE levels (name text PRIMARY KEY, source oid GENERATED ALWAYS AS (tableoid) STORED);
		CREATE INDEX ON levels (add_salt(name))`,
		expectedProblems: []string{"uses tableoid", "get_salt(), whose result depends on the session", "depends on the session's TimeZone"}},
	{name: "stored results with a fixed time zone", schema: `
		CREATE FUNCTION get_day(timestamptz) RETURNS date IMMUTABLE SET TimeZone = 'Asia/Tokyo' RETURN $1::date;
		CREATE FUNCTION get_utc_day(timestamptz) RETURNS date IMMUTABLE RETURN ($1 AT TIME ZONE 'UTC')::date;
		CREATE TABLE logs (logged_at timestamptz PRIMARY KEY, day date GENERATED ALWAYS AS (get_day(logged_at)) STORED);
		CREATE INDEX ON logs (get_utc_day(logged_at)); INSERT INTO logs VALUES ('2026-01-01 20:00Z')`,
		expectedWarnings: []string{"cannot be split"}},
	{name: "trigger that updates by the old key",
		schema:           formatTrigger("UPDATE items SET id = id WHERE customer_id = NEW.customer_id; -- tenant_id"),
		expectedProblems: []string{`uses rows of table "public"."items"`}},
	{name: "trigger that names the new key but reads other rows",
		schema:           formatTrigger("PERFORM FROM currencies, ONLY public.items WHERE tenant_id = NEW.account_id;"),
		expectedProblems: []string{`uses rows of table "public"."items"`}},
	{name: "trigger that inserts without the new key",
		schema:           formatTrigger("INSERT INTO items (customer_id) VALUES (NEW.customer_id); -- tenant_id"),
		expectedProblems: []string{`inserts into table "public"."items" without (tenant_id, account_id)`}},
	{name: "trigger that reads through calls and a view",
		schema: formatTrigger("CALL check_items(2);") + `; CREATE VIEW all_items AS TABLE items;
		CREATE FUNCTION count_rows() RETURNS bigint RETURN (SELECT count(*) FROM all_items);
		CREATE PROCEDURE check_items(depth int) LANGUAGE plpgsql AS 'BEGIN IF depth > count_rows() THEN CALL check_items(depth - 1); END IF; END'`,
		expectedProblems: []string{`trigger "follow" of table "public"."invoices" uses rows of table "public"."items"`}},
	{name: "trigger that assigns the new key", schema: formatTrigger(`NEW.tenant_id := 1; IF true THEN NEW."account_id"=2; END IF;`),
		expectedProblems: []string{`assigns column "tenant_id"`, `assigns column "account_id"`}},
	{name: "trigger that selects into the new key", schema: formatTrigger("SELECT 1, 2 INTO STRICT NEW.total, NEW.tenant_id;"),
		expectedProblems: []string{`assigns column "tenant_id"`}},
	{name: "trigger that keeps the new key",
		schema: formatTrigger("IF NEW.tenant_id = 1 THEN NEW.tenant_id := OLD.tenant_id; NEW.customer_id := NEW.account_id; END IF;")},
	{
		name: "trigger with dynamic SQL", schema: formatTrigger("EXECUTE 'SELECT 1';"),
		expectedProblems: []string{"it calls follow, which runs dynamic SQL"},
	},
	{
		name: "trigger that weakens the commit", schema: formatTrigger("PERFORM set_config('synchronous_commit', 'off', true);"),
		expectedProblems: []string{"names the setting synchronous_commit"},
	},
	{name: "trigger in another language",
		changeAll: `CREATE FUNCTION compiled() RETURNS trigger LANGUAGE internal AS 'suppress_redundant_updates_trigger';
		CREATE TRIGGER compiled BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION compiled()`,
		expectedProblems: []string{"calls compiled, which is in language internal"}},
	{name: "trigger that uses only its own row",
		schema: formatTrigger(`DECLARE item items%ROWTYPE; items int; BEGIN items := NEW.total; RAISE EXCEPTION 'FROM items'; END;`) +
			"; CREATE TRIGGER skip BEFORE UPDATE ON invoices FOR EACH ROW WHEN (NEW.total > OLD.total) EXECUTE FUNCTION " +
			"suppress_redundant_updates_trigger()"},
	{name: "other implicit code", schema: createItemsSQL +
		`); CREATE FUNCTION has_item(bigint) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT EXISTS (SELECT FROM public.items WHERE id = $1)';
		CREATE OPERATOR ?? (RIGHTARG = bigint, FUNCTION = has_item); CREATE DOMAIN item_id AS bigint CONSTRAINT is_item CHECK (has_item(VALUE));
		ALTER TABLE invoices ADD is_first boolean DEFAULT has_item(1), ADD CONSTRAINT lacks_item CHECK (NOT has_item(id));
		CREATE POLICY with_items ON invoices USING (EXISTS (SELECT FROM items)); CREATE RULE clear AS ON DELETE TO invoices DO ALSO DELETE FROM items`,
		expectedProblems: []string{
			`constraint "lacks_item"`, `default of column "is_first"`, `policy "with_items"`, `rule "clear"`,
			`constraint "is_item" can run on any shard`, `operator "??"`,
		}},
	{name: "trigger that is assumed", schema: formatTrigger("UPDATE items SET id = id;"), assumeColocated: []string{"follow"}},
	{
		name:   "trigger that writes by the new key",
		schema: formatTrigger("INSERT INTO items (tenant_id, account_id) SELECT NEW.tenant_id, NEW.account_id FROM currencies;"),
	},
	{name: "trigger that writes other kinds of table",
		schema:           "CREATE TABLE log (id int PRIMARY KEY);" + formatTrigger("DELETE FROM currencies; INSERT INTO public.log VALUES (1);"),
		expectedProblems: []string{`would not change, and uses table "public"."log", and only one`}},
	{name: "generated primary key", schema: "CREATE TABLE events (" + keyColumnsSQL +
		", id bigint GENERATED ALWAYS AS (customer_id) STORED, PRIMARY KEY (id, tenant_id, account_id))",
		expectedWarnings: []string{"has no usable primary key"}},
	{name: "generated key column",
		schema: "CREATE TABLE items (id bigserial PRIMARY KEY, customer_id bigint, " +
			"tenant_id bigint GENERATED ALWAYS AS (customer_id) STORED)",
		expectedProblems: []string{"is generated"}},
	{name: "key types", schema: "CREATE TABLE items (id bigserial PRIMARY KEY, customer_id bigint, tenant_id text, account_id real)",
		expectedProblems: []string{"has type text, but type bigint", "has type real, which has no key hash"}},
	{name: "relation kinds",
		schema: `CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY HASH (id); CREATE TABLE part PARTITION OF parts FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (PRIMARY KEY (id)) INHERITS (parent); CREATE UNLOGGED TABLE cache (id int PRIMARY KEY);
		CREATE MATERIALIZED VIEW totals AS SELECT 1; CREATE FOREIGN DATA WRAPPER wrapper; CREATE SERVER remote FOREIGN DATA WRAPPER wrapper;
		CREATE FOREIGN TABLE remote_rows (id int) SERVER remote`,
		expectedProblems: []string{"foreign table", "is unlogged", "inherits"}},
	{name: "column types",
		schema:           "CREATE TYPE permission AS (item aclitem);" + createItemsSQL + ", permissions permission[], relation regclass)",
		expectedProblems: []string{"no binary send and receive", "stores OIDs"}},
	{name: "type with only a text format", changeAll: `CREATE TYPE public.approximate;
		CREATE FUNCTION public.approximate_in(cstring) RETURNS public.approximate LANGUAGE internal IMMUTABLE STRICT AS 'int4in';
		CREATE FUNCTION public.approximate_out(public.approximate) RETURNS cstring LANGUAGE internal IMMUTABLE STRICT AS 'int2out';
		CREATE TYPE public.approximate (INPUT = public.approximate_in, OUTPUT = public.approximate_out, LIKE = int4);
		ALTER TABLE public.invoices ADD estimate public.approximate`, expectedProblems: []string{"not known to be exact"}},
	{name: "large object", changeSecond: "SELECT lo_create(0)", expectedProblems: []string{"on shard1_001: the database has large objects"}},
	{name: "replica actions", schema: createAuditSQL + `ALTER TABLE invoices ENABLE ALWAYS TRIGGER audit;
		CREATE RULE notify AS ON DELETE TO invoices DO ALSO SELECT 1; ALTER TABLE invoices ENABLE REPLICA RULE notify`,
		expectedProblems: []string{`rule "notify"`, `trigger "audit"`}},
	{
		name: "subscription", changeAll: "CREATE SUBSCRIPTION feed CONNECTION '' PUBLICATION feed WITH (connect = false)",
		expectedProblems: []string{`subscription "feed"`},
	},
}

var differenceCases = []checkCase{
	{name: "own objects", schema: createAuditSQL,
		changeSecond: `CREATE SCHEMA IF NOT EXISTS pgrekey; CREATE TABLE pgrekey.state (); CREATE UNIQUE INDEX pgrekey_identity ON invoices (number);
		CREATE TRIGGER "~pgrekey_fence" BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION audit(); ALTER TABLE invoices ENABLE ALWAYS TRIGGER "~pgrekey_fence"`},
	{name: "different attribute numbers", changeSecond: "ALTER TABLE invoices ADD dropped int; ALTER TABLE invoices DROP dropped"},
	{
		name: "different column", changeSecond: "ALTER TABLE invoices ALTER total TYPE numeric",
		expectedProblems: []string{`on shard1_001: the definition of table "public"."invoices" differs`},
	},
	{name: "different indexes", changeSecond: "DROP INDEX invoices_account_index; CREATE INDEX extra ON invoices (total)",
		expectedProblems: []string{`"extra" exists, but is missing on shard1_000`, `"invoices_account_index" is missing`}},
	{name: "different function and enum", schema: "CREATE TYPE mood AS ENUM ('low'); CREATE FUNCTION get_rate() RETURNS int RETURN 1",
		changeSecond:     "ALTER TYPE mood ADD VALUE 'high'; CREATE OR REPLACE FUNCTION get_rate() RETURNS int RETURN 2",
		expectedProblems: []string{"function public.get_rate()", "type public.mood"}},
	{
		name: "different reference rows", changeSecond: "UPDATE currencies SET name = 'Yem' WHERE code = 'JPY'",
		expectedProblems: []string{"rows of reference table"},
	},
	{name: "reordered reference rows", changeSecond: "UPDATE currencies SET name = name WHERE code = 'EUR'"},
	{name: "added column", changeAll: "ALTER TABLE invoices ADD note text"},
	{name: "added table", changeAll: "CREATE TABLE notes (id int PRIMARY KEY)", expectedProblems: []string{"is not in the shard map"}},
	{name: "dropped table", changeAll: "DROP TABLE invoice_lines", expectedWarnings: []string{"no longer exists"}},
	{
		name: "renamed current key", changeAll: "ALTER TABLE invoices RENAME customer_id TO buyer_id",
		expectedProblems: []string{`no longer has column "customer_id"`},
	},
	{name: "exhausted sequence", changeSecond: "SELECT setval('invoices_id_seq', 9223372036854775800)",
		expectedProblems: []string{"too few unused values"}},
	{name: "added sequence", changeAll: "CREATE SEQUENCE numbers", expectedProblems: []string{"overlapping intervals"}},
}

func TestCreatePlan_ChecksSchema(t *testing.T) {
	t.Parallel()
	for name, cases := range map[string][]checkCase{"constraints": constraintCases, "tables": tableCases, "differences": differenceCases} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			servers := postgrestest.StartServers(t, 2)
			for index, testCase := range cases {
				t.Run(testCase.name, func(t *testing.T) {
					runCheckCase(t, createCluster(t, servers, fmt.Sprint("case", index), customerKey, testCase.schema), testCase)
				})
			}
		})
	}
}

func runCheckCase(t *testing.T, cluster *testCluster, testCase checkCase) {
	cluster.executeOnAll(t, testCase.changeAll)
	cluster.executeSQL(t, 1, testCase.changeSecond)
	tableKeys, err := catalog.ParseTableKeys(testCase.tableKeys)
	require.NoError(t, err)
	plan, err := cluster.createPlan(t, preflight.Request{
		ShardCount: 4, TableKeys: tableKeys, KeyColumns: accountKey, AssumeUnique: testCase.assumeUnique,
		AssumeColocated: testCase.assumeColocated,
	})
	if testCase.expectedProblems != nil {
		requireProblems(t, err, testCase.expectedProblems...)
		return
	}
	require.NoError(t, err)
	requireSubstrings(t, plan.Warnings, testCase.expectedWarnings)
}

func requireProblems(t *testing.T, err error, expected ...string) {
	t.Helper()
	var refusal *refusal.Error
	require.ErrorAs(t, err, &refusal)
	var messages []string
	for _, problem := range refusal.Problems {
		require.NotEmpty(t, problem.Remedy)
		require.ErrorContains(t, err, problem.Reason)
		messages = append(messages, problem.Reason+"; "+problem.Remedy)
	}
	requireSubstrings(t, messages, expected)
}

func requireSubstrings(t *testing.T, messages, expected []string) {
	t.Helper()
	require.Len(t, messages, len(expected), strings.Join(messages, "\n"))
	for index, message := range messages {
		require.Contains(t, message, expected[index])
	}
}

func TestCreatePlan_ChecksRequest(t *testing.T) {
	t.Parallel()
	state := &shardmap.State{Map: &shardmap.Map{Move: &shardmap.Move{Phase: shardmap.PhaseCopying}}}
	for _, shardCount := range []int{0, shardmap.MaxShardCount + 1} {
		_, err := preflight.CreatePlan(t.Context(), nil, state, preflight.Request{ShardCount: shardCount})
		requireProblems(t, err, "already running", fmt.Sprint("the shard count is ", shardCount), "the key has 0 columns")
	}
}

func TestCreatePlan_ChecksServer(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t, postgrestest.StartServers(t, 1), "shop", customerKey, "")
	cluster.executeSQL(t, 0, `SELECT pg_create_physical_replication_slot('slot' || n, false, true)
		FROM generate_series(2, current_setting('max_replication_slots')::int) AS n`)
	_, err := cluster.createPlan(t, preflight.Request{ShardCount: 2, KeyColumns: accountKey})
	requireProblems(t, err, "fewer than 4 replication slots")
}
