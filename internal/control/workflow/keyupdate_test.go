package workflow_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// keyUpdateSchema has a diamond, a cycle and a tree of cascades, unique indexes with and without the keys, and a keyless table.
const keyUpdateSchema = `GRANT CREATE ON SCHEMA public TO PUBLIC; SET ROLE app;
	CREATE TABLE reference_plans (name text PRIMARY KEY);
	CREATE TABLE reference_regions (name text PRIMARY KEY);
	CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL,
		total int DEFAULT 0, last_line_id bigint,
		plan text REFERENCES reference_plans ON UPDATE CASCADE ON DELETE SET NULL,
		region text REFERENCES reference_regions, UNIQUE (id, customer_id, tenant_id));
	CREATE TABLE lines (id bigint, customer_id bigint, tenant_id bigint, order_id bigint, parent_id bigint,
		PRIMARY KEY (id, customer_id, tenant_id),
		FOREIGN KEY (order_id, customer_id, tenant_id) REFERENCES orders (id, customer_id, tenant_id) ON UPDATE CASCADE ON DELETE CASCADE,
		FOREIGN KEY (parent_id, customer_id, tenant_id) REFERENCES lines ON UPDATE CASCADE ON DELETE RESTRICT);
	ALTER TABLE orders ADD FOREIGN KEY (last_line_id, customer_id, tenant_id) REFERENCES lines ON UPDATE CASCADE;
	CREATE TABLE credits (code bigint UNIQUE, customer_id bigint, tenant_id bigint, order_id bigint, line_id bigint,
		FOREIGN KEY (order_id, customer_id, tenant_id) REFERENCES orders (id, customer_id, tenant_id) ON UPDATE CASCADE,
		FOREIGN KEY (line_id, customer_id, tenant_id) REFERENCES lines ON UPDATE CASCADE ON DELETE SET NULL);
	CREATE TABLE seats (id bigint, customer_id bigint, tenant_id bigint, total int DEFAULT 0, PRIMARY KEY (id, customer_id, tenant_id));
	CREATE TABLE badges (id bigint PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, total int DEFAULT 0)
		PARTITION BY RANGE (id);
	CREATE TABLE early_badges PARTITION OF badges FOR VALUES FROM (0) TO (3);
	CREATE TABLE late_badges PARTITION OF badges DEFAULT;
	RESET ROLE;
	INSERT INTO reference_plans VALUES ('a');
	INSERT INTO reference_regions SELECT generate_series(1, 6);
	INSERT INTO orders SELECT n, n, n, 0, NULL, 'a', n FROM generate_series(1, 6) AS n;
	INSERT INTO lines SELECT 10 * n + depth, n, n, n, nullif(10 * n + depth + 1, 10 * n + 3)
		FROM generate_series(1, 6) AS n, generate_series(0, 2) AS depth;
	UPDATE orders SET last_line_id = 10 * id;
	INSERT INTO credits SELECT id, customer_id, tenant_id, order_id, id FROM lines;
	INSERT INTO seats SELECT n, n, n FROM generate_series(1, 40) AS n;
	INSERT INTO badges SELECT n, n, n FROM generate_series(1, 6) AS n`

// keyUpdateTriggers leaves a trace of each trigger call, under the old and the new key.
const keyUpdateTriggers = `; SET ROLE app;
	CREATE TABLE history (customer_id bigint, tenant_id bigint, entry text);
	ALTER TABLE badges ADD document xml DEFAULT '<?xml version="1.0"?><a/>';
	CREATE FUNCTION record_history() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO public.history VALUES (OLD.customer_id, OLD.tenant_id, TG_OP || OLD.id), (NEW.customer_id, NEW.tenant_id, TG_OP || NEW.id);
		RETURN NULL; END $$;
	CREATE TRIGGER history AFTER UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION record_history();
	CREATE TRIGGER history AFTER UPDATE ON badges FOR EACH ROW EXECUTE FUNCTION record_history();
	CREATE FUNCTION count_write() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.total := NEW.total + 1; RETURN NEW; END';
	CREATE TRIGGER count_write BEFORE INSERT OR UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION count_write();
	CREATE TRIGGER count_write BEFORE INSERT OR UPDATE ON badges FOR EACH ROW EXECUTE FUNCTION count_write();
	RESET ROLE`

// keyUpdateScripts have statements separated by "; ". # is one random ID for the whole script, and each ? is a random key value.
var keyUpdateScripts = []string{
	"UPDATE orders SET tenant_id = ?, total = total + 1 WHERE id = # RETURNING *",
	"UPDATE orders SET (customer_id, tenant_id) = (?, ?) WHERE id <= #",
	"UPDATE seats SET tenant_id = ? WHERE id = #; UPDATE seats SET tenant_id = id WHERE id = # RETURNING *",
	"UPDATE badges SET tenant_id = ? WHERE id = #; UPDATE badges SET tenant_id = id, total = total + 1 WHERE id = #",
	"BEGIN; UPDATE orders SET tenant_id = ? WHERE id = #; UPDATE orders SET tenant_id = ? WHERE id = #; " +
		"UPDATE orders SET tenant_id = id, customer_id = id WHERE id = #; COMMIT",
	"BEGIN; UPDATE badges SET tenant_id = ? WHERE id = #; SAVEPOINT a; UPDATE badges SET tenant_id = ?; ROLLBACK TO a; TABLE badges; COMMIT",
	"BEGIN; DELETE FROM badges WHERE id = #; INSERT INTO badges VALUES (#, #, ?); COMMIT",
	"DELETE FROM badges WHERE id = #; INSERT INTO badges VALUES (#, #, ?) ON CONFLICT DO NOTHING RETURNING *",
	"DELETE FROM badges WHERE id = #; INSERT INTO badges VALUES (#, #, ?) ON CONFLICT (id) DO UPDATE SET total = -1 RETURNING *",
	"UPDATE credits SET tenant_id = ? WHERE code = #0",
	"UPDATE orders SET region = '#' WHERE id = ?; DELETE FROM reference_regions WHERE name = '?'; " + restoreRegions,
	"BEGIN; UPDATE orders SET region = NULL WHERE region = '#'; DELETE FROM reference_regions WHERE name = '#'; COMMIT; " + restoreRegions +
		"; UPDATE orders SET region = id WHERE id = #",
	"UPDATE reference_plans SET name = name || 'a'; SELECT id, plan FROM orders",
	"DELETE FROM reference_plans; SELECT id, plan FROM orders; INSERT INTO reference_plans VALUES ('a'); UPDATE orders SET plan = 'a'",
}

const (
	restoreRegions    = "INSERT INTO reference_regions SELECT generate_series(1, 6) ON CONFLICT DO NOTHING"
	oldValuesScript   = "UPDATE badges SET customer_id = ?, tenant_id = ? WHERE id >= # RETURNING old.*, new.tenant_id - old.tenant_id"
	keyValueCount     = 12
	scriptsPerPhase   = 50
	keyUpdateRowCount = 6
)

var keyValuePattern = regexp.MustCompile(`\?`)

// describeOutcome returns the SQLSTATE, or the command tag and the sorted rows.
func (f *fixture) describeOutcome(conn *pgx.Conn, statement string) (string, error) {
	result := conn.PgConn().ExecParams(f.t.Context(), statement, nil, nil, nil, nil).Read()
	if result.Err != nil {
		return postgres.GetSQLState(result.Err), result.Err
	}
	var rows []string
	for _, row := range result.Rows {
		rows = append(rows, fmt.Sprintf("%s", row))
	}
	slices.Sort(rows)
	return fmt.Sprint(result.CommandTag, rows), nil
}

// requireSameOutcome runs statement on the router and on the oracle.
func (f *migrationFixture) requireSameOutcome(statement string) {
	f.t.Helper()
	expected, expectedError := f.describeOutcome(f.oracle, statement)
	actual, actualError := f.describeOutcome(f.client, statement)
	require.Equal(f.t, expected, actual, "%s: oracle: %v; router: %v", statement, expectedError, actualError)
}

func (f *migrationFixture) runRandomScripts(random *rand.Rand, scripts []string) {
	f.t.Helper()
	for range scriptsPerPhase {
		script := strings.ReplaceAll(scripts[random.IntN(len(scripts))], "#", strconv.Itoa(1+random.IntN(keyUpdateRowCount)))
		script = keyValuePattern.ReplaceAllStringFunc(script, func(string) string { return strconv.Itoa(1 + random.IntN(keyValueCount)) })
		for statement := range strings.SplitSeq(script, "; ") {
			f.requireSameOutcome(statement)
		}
	}
}

func (f *fixture) runWithoutAgents(run func()) {
	for shard := range f.servers {
		f.stopAgent[shard]()
	}
	run()
	for shard := range f.servers {
		f.startAgent(shard)
	}
}

func TestRouter_KeyUpdatesMatchOneServerInEveryPhase(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		f := &migrationFixture{fixture: newFixture(t, keyUpdateSchema+keyUpdateTriggers)}
		f.client = f.connectRouter(f.startRouter(f.store.view))
		scripts, version := keyUpdateScripts, postgres.GetMajorVersion(f.oracle.PgConn())
		if version >= 18 {
			scripts = append(slices.Clone(scripts), oldValuesScript)
		}
		random := rand.New(rand.NewPCG(1, uint64(version)))
		runScripts := func() { f.runRandomScripts(random, scripts) }
		runScripts()
		f.startMove()
		runScripts()
		for _, percent := range []int{50, 100} {
			f.runRequest(shardmap.CommandCutover, percent)
			runScripts()
			f.runWithoutAgents(runScripts)
			f.requireVerified()
		}
		f.runRequest(shardmap.CommandRetire, 0)
		runScripts()
	})
}
