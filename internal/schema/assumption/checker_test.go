package assumption_test

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/schema/assumption"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

const keyColumns = "customer_id int NOT NULL DEFAULT 1, tenant_id int DEFAULT 1"

// fixture has the old shards of a move from customer_id to tenant_id.
type fixture struct {
	t       testing.TB
	servers []*postgrestest.Server
	conns   []*pgx.Conn
	state   *shardmap.State
}

func newFixture(t testing.TB, shardCount int) *fixture {
	f := &fixture{t: t, servers: postgrestest.StartServers(t, shardCount)}
	f.state = &shardmap.State{Groups: map[string]*shardmap.Group{}, Hosts: map[string]*shardmap.Host{}}
	for shardIndex, server := range f.servers {
		f.conns = append(f.conns, server.Connect(t))
		f.state.Groups[shardmap.FormatShardName(1, shardIndex)] = &shardmap.Group{}
		f.addReplica(shardIndex, server)
		// The labels of an enum get other OIDs on each shard.
		f.executeSQL(shardIndex, "SET search_path = public;"+strings.Repeat("CREATE TYPE unused AS ENUM ('a'); DROP TYPE unused;", shardIndex))
	}
	return f
}

func (f *fixture) addReplica(shardIndex int, server *postgrestest.Server) {
	config, group := f.servers[0].Connector.BuildConfig(server.Address, ""), f.state.Groups[shardmap.FormatShardName(1, shardIndex)]
	f.state.Hosts[server.Address] = &shardmap.Host{Address: config.Host}
	group.Replicas = append(group.Replicas, shardmap.Replica{Host: server.Address, Port: int(config.Port)})
}

// executeSQL replaces :shard in statements with shardIndex.
func (f *fixture) executeSQL(shardIndex int, statements string) {
	f.t.Helper()
	_, err := f.conns[shardIndex].Exec(f.t.Context(), strings.ReplaceAll(statements, ":shard", fmt.Sprint(shardIndex)))
	require.NoError(f.t, err, statements)
}

// changeSchema runs statements on every shard, and replaces the map.
func (f *fixture) changeSchema(statements string) {
	f.t.Helper()
	for shardIndex := range f.conns {
		f.executeSQL(shardIndex, statements)
	}
	tables, err := introspect.ReadTables(f.t.Context(), f.servers[0].Connect(f.t), nil)
	require.NoError(f.t, err)
	current, err := placement.CreateUniformLayout(1, len(f.servers), []string{"customer_id"}, tables)
	require.NoError(f.t, err)
	target, err := placement.CreateUniformLayout(2, 2, []string{"tenant_id"}, tables)
	require.NoError(f.t, err)
	f.state.Map = &shardmap.Map{Database: postgrestest.Database, Tables: tables, Current: current, Move: &shardmap.Move{Target: target}}
}

// scanChunks continues progress from its JSON form with a new Checker, and reports whether that could scan more.
func (f *fixture) scanChunks(progress *assumption.Progress, maxChunkCount int) (summary shardmap.AssumptionCheck, canScan bool) {
	f.t.Helper()
	encoded, err := json.Marshal(progress)
	require.NoError(f.t, err)
	*progress = assumption.Progress{}
	require.NoError(f.t, json.Unmarshal(encoded, progress))
	checker := assumption.NewChecker(f.servers[0].Connector, f.state, progress)
	defer checker.Close(f.t.Context())
	require.NoError(f.t, checker.RecheckViolations(f.t.Context()))
	for chunkCount := 0; chunkCount < maxChunkCount && checker.CanScan(); chunkCount++ {
		require.NoError(f.t, checker.ScanChunk(f.t.Context()))
	}
	return checker.BuildSummary(), checker.CanScan()
}

// finishPass returns the violations. It resumes after every second chunk.
func (f *fixture) finishPass(progress *assumption.Progress) []string {
	f.t.Helper()
	for {
		if summary, canScan := f.scanChunks(progress, 2); !canScan {
			return summary.Violations
		}
	}
}

// conflictCases has constraints on the columns a and b. filler has distinct values for each integer n. first and second conflict.
var conflictCases = []struct{ name, columns, constraint, filler, first, second string }{
	{"integers", "a bigint, b int", "(a)", "n, 0", "9999, 1", "9999, 2"},
	{"clustered", "a bigint, b int", "(a)", ":shard * 10000 + n, 0", "99999, 1", "99999, 2"},
	{"numbers", "a numeric, b float8", "(a, b)", "n, 0.1", "9999.50, 0", "9999.5, '-0'"},
	{"folded", "a citext, b varchar(20)", "(a, b)", "md5(n::text), 'x'", `'Fa''\', 'x'`, `'fA''\', 'x'`},
	{"directions", "a int, b text", "(a DESC, b text_pattern_ops)", "n % 2, md5(n::text)", "0, 'f'", "0, 'f'"},
	{"collated", "a text, b char(8)", `(a COLLATE "POSIX" DESC NULLS LAST, b)`, "'x', n", "'x', '99 '", "'x', '99'"},
	{"expressions", "a text, b int", "(lower(a), (b + 1)) WHERE b > 0", "md5((n / 3)::text), :shard - 1", "'FF', 1", "'ff', 1"},
	{"enums", "a feeling, b mood[]", "(a, b, (id % 100000))", "'sad', '{sad}'", "'happy', '{sad}'", "'happy', '{sad}'"},
	{"nulls_last", "a int, b int", "(a, b) NULLS NOT DISTINCT", "nullif(n % 2, 0), n", "NULL, NULL", "NULL, NULL"},
	{"nulls_first", "a int, b int", "(a NULLS FIRST, b DESC) NULLS NOT DISTINCT", "NULL, n", "1, NULL", "1, NULL"},
	{"nulls_distinct", "a int, b int", "(a, b NULLS FIRST)", "1, NULL", "1, 1", "1, 1"},
	{"unhashable", "a money, b timestamptz", "(a, b) INCLUDE (id)", "n, now()", "9999, '2020-01-01 1:00+1'", "9999, '2020-01-01Z'"},
	{"periods", "a int, b int4range", "EXCLUDE USING gist (a WITH =, b WITH &&)", "1, int4range(n, n + 1)", "2, '[1,5)'", "2, '[4,9)'"},
	{"unequal", "a int, b text", "EXCLUDE USING gist (a WITH =, b WITH <>)", "n / 3, 'x'", "-1, 'x'", "-1, 'y'"},
}

const foreignKeySchema = `
	CREATE TABLE parents (code citext, kind feeling, parent_code citext, ` + keyColumns + `, PRIMARY KEY (code, kind, customer_id),
		CONSTRAINT to_self FOREIGN KEY (parent_code, kind, customer_id) REFERENCES parents);
	CREATE TABLE children (id bigint, code citext, kind feeling, ` + keyColumns + `, PRIMARY KEY (id, customer_id),
		CONSTRAINT to_parent FOREIGN KEY (code, kind, customer_id) REFERENCES parents) PARTITION BY RANGE (id);
	CREATE TABLE children_low PARTITION OF children FOR VALUES FROM (0) TO (10);
	CREATE TABLE children_high PARTITION OF children DEFAULT;
	CREATE TABLE "Keyless" ("Child" int, ` + keyColumns + `);
	ALTER TABLE "Keyless" ADD CONSTRAINT to_child FOREIGN KEY ("Child", customer_id) REFERENCES children NOT VALID;
	INSERT INTO parents VALUES ('a', 'sad', NULL, 1, 1), ('b', 'sad', 'A', 1, 1), ('c', 'sad', NULL, 1, NULL);
	INSERT INTO children SELECT generate_series(2, 7000), 'A', 'sad';
	INSERT INTO children VALUES (0, NULL, 'sad', 1, 9), (1, 'c', 'sad', 1, NULL);
	INSERT INTO "Keyless" VALUES (5), (6);`

const typeSchema = `CREATE EXTENSION citext; CREATE EXTENSION btree_gist;
	CREATE TYPE mood AS ENUM ('sad', 'happy'); CREATE DOMAIN feeling AS mood;`

func formatConflictSchema() (schema string) {
	for _, test := range conflictCases {
		definition := "CREATE UNIQUE INDEX ON %[1]s %[4]s"
		if strings.HasPrefix(test.constraint, "EXCLUDE") {
			definition = "ALTER TABLE %[1]s ADD %[4]s"
		}
		schema += fmt.Sprintf("CREATE TABLE %s (id int, %s, "+keyColumns+");"+
			"INSERT INTO %[1]s SELECT n, %[3]s FROM generate_series(4000 + :shard, 9000, 3) AS n;"+definition+";",
			test.name, test.columns, test.filler, test.constraint)
	}
	return schema
}

func TestChecker_FindsExactlyTheViolatingRows(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		f, progress := newFixture(t, 3), &assumption.Progress{}
		f.changeSchema(typeSchema + strings.ReplaceAll(foreignKeySchema, "feeling", "mood") + formatConflictSchema())
		var repairs string
		for _, test := range conflictCases {
			f.executeSQL(0, fmt.Sprintf("INSERT INTO %s VALUES (100000, %s)", test.name, test.first))
			f.executeSQL(2, fmt.Sprintf("INSERT INTO %s VALUES (200000, %s)", test.name, test.second))
			repairs += fmt.Sprintf("DELETE FROM %s WHERE id = 100000;", test.name)
		}
		const changeTenants = `UPDATE parents SET tenant_id = %[1]s WHERE code = 'b'; UPDATE children SET tenant_id = %[1]s WHERE id = 7000;
			UPDATE "Keyless" SET tenant_id = %[1]s WHERE "Child" = 5`
		f.executeSQL(1, fmt.Sprintf(changeTenants, "NULL"))

		violations := f.finishPass(progress)
		text := strings.Join(violations, "\n")
		for _, test := range conflictCases {
			require.Regexp(t, `of table "public"."`+test.name+`": row \(.*\) on shard1_000 conflicts with row \(.*\) on shard1_002`, text)
		}
		require.Contains(t, violations, `foreign key "to_parent" of table "public"."children_high": `+
			`row (id=7000, customer_id=1, tenant_id=NULL) `+
			`on shard1_001 refers to row (code=a, kind=sad, customer_id=1, tenant_id=1), which has another value of the new key`)
		require.Contains(t, text, `"to_self" of table "public"."parents": row (code=b,`)
		require.Contains(t, text, `"public"."Keyless": row (customer_id=1, tenant_id=NULL) on shard1_001 refers to row (id=5,`)
		require.Len(t, violations, len(conflictCases)+3)

		f.executeSQL(0, repairs)
		f.executeSQL(1, fmt.Sprintf(changeTenants, "1"))
		require.Empty(t, f.finishPass(progress))
		require.False(t, assumption.NewChecker(nil, f.state, progress).HasPassed(), "a repair needs another pass")
	})
}

func TestChecker_OnTwoShards(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	for _, test := range []struct {
		name string
		run  func(*testing.T, *fixture)
	}{
		{"skips the constraints that a layout or the routers enforce", testEnforcedConstraints},
		{"finds every duplicate in batches", testManyDuplicates},
		{"ignores rows that move between shards", testMovingRows},
		{"reads one range of a standby for each chunk", testStandbyReads},
	} {
		t.Run(test.name, func(t *testing.T) {
			f.t = t
			test.run(t, f)
		})
	}
}

const itemSchema = "DROP TABLE IF EXISTS items; CREATE TABLE items (id int PRIMARY KEY, " + keyColumns + ");"

func testEnforcedConstraints(t *testing.T, f *fixture) {
	f.changeSchema(`CREATE TABLE items (id serial PRIMARY KEY, code int, ` + keyColumns + `, UNIQUE (customer_id, code),
		UNIQUE (tenant_id, id), FOREIGN KEY (tenant_id, code) REFERENCES items (tenant_id, id))`)
	require.Empty(t, assumption.ListConstraints(f.state.Map))
}

// The duplicates include the last key of the first page, and the first of the second.
func testManyDuplicates(t *testing.T, f *fixture) {
	f.changeSchema(itemSchema)
	f.executeSQL(0, "INSERT INTO items SELECT generate_series(1, 20000)")
	f.executeSQL(1, "INSERT INTO items SELECT generate_series(100, 20000, 100) UNION VALUES (1024), (1025)")
	var batchSizes []int
	for progress := (&assumption.Progress{}); len(f.finishPass(progress)) > 0; {
		batchSizes = append(batchSizes, len(progress.Violations))
		for _, violation := range progress.Violations {
			f.executeSQL(1, "DELETE FROM items WHERE id = "+*violation.Key[0])
		}
	}
	require.Equal(t, []int{assumption.MaxViolationCount, assumption.MaxViolationCount, 2}, batchSizes)
}

// Each move commits its insertion first, so the rows are visible on both shards for most of the time.
func testMovingRows(t *testing.T, f *fixture) {
	f.changeSchema(itemSchema + "INSERT INTO items SELECT generate_series(10 + :shard, 3000, 2)")
	f.executeSQL(0, "INSERT INTO items VALUES (1), (2)")
	ctx, stopMoves := context.WithCancel(t.Context())
	var mover sync.WaitGroup
	defer mover.Wait()
	defer stopMoves()
	mover.Go(func() {
		for conns := slices.Clone(f.conns); ctx.Err() == nil; slices.Reverse(conns) {
			for stepIndex, statements := range []string{
				"BEGIN; DELETE FROM items WHERE id < 10; PREPARE TRANSACTION 'move'",
				"BEGIN; INSERT INTO items VALUES (1), (2); COMMIT; SELECT pg_sleep(0.02)",
				"COMMIT PREPARED 'move'",
			} {
				_, err := conns[stepIndex%2].Exec(t.Context(), statements)
				assert.NoError(t, err)
			}
		}
	})
	for passCount, deadline := 0, time.Now().Add(time.Minute); passCount < 10; {
		checker := assumption.NewChecker(f.servers[0].Connector, f.state, &assumption.Progress{})
		var err error // An overloaded machine can exceed the timeouts of the row locks.
		for err == nil && checker.CanScan() {
			err = checker.ScanChunk(t.Context())
		}
		checker.Close(t.Context())
		require.Empty(t, checker.BuildSummary().Violations)
		require.True(t, time.Now().Before(deadline), err)
		if checker.HasPassed() {
			passCount++
		}
	}
}

func testStandbyReads(t *testing.T, f *fixture) {
	const rowCount = 30000
	f.changeSchema(itemSchema + fmt.Sprintf(`ALTER TABLE items ADD code varchar(40), ADD parent_id int;
		INSERT INTO items SELECT n, 1, 1, md5(n::text), n FROM generate_series(1 + :shard, 2 * %d, 2) AS n;
		CREATE UNIQUE INDEX ON items ((id %% 2) DESC, code varchar_pattern_ops);
		ALTER TABLE items ADD FOREIGN KEY (parent_id) REFERENCES items; ANALYZE items`, rowCount))
	standby := f.servers[0].StartStandby(t, "first_standby")
	f.addReplica(0, standby)
	f.addReplica(0, f.servers[0].StartStandby(t, "second_standby"))
	postgrestest.SetStandbyNames(t, f.conns[0], "ANY 1 (first_standby, second_standby)")
	waitForCount := func(conn *pgx.Conn, query string, minCount int) (count int) {
		require.Eventually(t, func() bool {
			return conn.QueryRow(t.Context(), query).Scan(&count) == nil && count >= minCount
		}, time.Minute, 20*time.Millisecond, query)
		return count
	}
	waitForCount(f.conns[0], "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming' AND sync_state = 'quorum'", 2)

	summary, _ := f.scanChunks(&assumption.Progress{}, rowCount)
	require.Equal(t, shardmap.AssumptionCheck{ConstraintCount: 3, CheckedCount: 3}, summary)
	// Each constraint reads each row once from an index, and the foreign key also reads it from the table.
	const readCountQuery = `SELECT sum(pg_stat_get_tuples_returned(oid))::int FROM pg_class WHERE starts_with(relname, 'items')`
	require.Less(t, waitForCount(standby.Connect(t), readCountQuery, 3*rowCount), 4*rowCount+rowCount/10)
}

// BenchmarkChecker reports the rows that a pass checks in a second, without its pauses.
func BenchmarkChecker(b *testing.B) {
	const shardCount, shardRowCount, dutyCycle = 4, 1_000_000, 0.25
	f := newFixture(b, shardCount)
	f.changeSchema(fmt.Sprintf(`CREATE TABLE items (id bigint, code text, parent_id bigint, `+keyColumns+`, PRIMARY KEY (id, customer_id));
		INSERT INTO items SELECT n, md5(n::text), n FROM generate_series(:shard, %d - 1, %d) AS n`, shardCount*shardRowCount, shardCount))
	for _, definition := range []string{"UNIQUE (id)", "UNIQUE (code)", "FOREIGN KEY (parent_id, customer_id) REFERENCES items"} {
		f.changeSchema("ALTER TABLE items DROP CONSTRAINT IF EXISTS assumed, ADD CONSTRAINT assumed " + definition)
		f.changeSchema("VACUUM ANALYZE items")
		b.Run(definition, func(b *testing.B) {
			for b.Loop() {
				f.scanChunks(&assumption.Progress{}, shardRowCount)
			}
			b.ReportMetric(float64(b.N*shardCount*shardRowCount)/b.Elapsed().Seconds()/dutyCycle, "rows/s")
		})
	}
}
