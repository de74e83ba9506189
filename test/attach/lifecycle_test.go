package attach_test

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/control/bootstrap"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

const (
	// eventSchema has the shard's index as its argument. Shard 0 has the customers with remainder 0 or 2 modulo 3.
	eventSchema = `
CREATE TABLE kinds (name text PRIMARY KEY);
INSERT INTO kinds VALUES ('login');
CREATE TABLE events (id serial PRIMARY KEY, customer_id integer NOT NULL, tenant_id integer NOT NULL, note text NOT NULL);
ALTER SEQUENCE events_id_seq INCREMENT 2 START %d RESTART;
INSERT INTO events (customer_id, tenant_id, note)
SELECT value, value %% 17, 'seed' FROM generate_series(1, 300) AS value WHERE (value %% 3 = 1) = (%[1]d = 2);
CREATE PUBLICATION downstream FOR TABLE events`
	eventRule   = "key: customer_id\nfunction: modulo\nbuckets: [0, 1, 0]\nreference_tables: [kinds]\n"
	waiver      = "allow_asynchronous_failover: true\n"
	insertEvent = "INSERT INTO events (customer_id, tenant_id, note) VALUES ($1, $2, $3)"
)

var decodedChangePattern = regexp.MustCompile(`^table public\.(\w+): (\w+):.*'(.*)'$`)

// startEventShards starts two shards without standbys.
func startEventShards(t *testing.T) []*shard {
	shards := startShards(t, findOldInstallation(t), attachedDatabase, 2, 1)
	for index, s := range shards {
		s.createSchema(fmt.Sprintf(eventSchema, index+1))
		s.executeSQL(grantSQL)
	}
	return shards
}

func startEmptyShards(t *testing.T, database string) []*shard {
	shards := startShards(t, findNewInstallation(t), database, 2, 1)
	for _, s := range shards {
		s.executeSQL(grantSQL)
	}
	return shards
}

// startWriter inserts and then updates events through conn. The returned function stops it and returns its writes.
func startWriter(t *testing.T, conn *pgx.Conn) (stop func() []string) {
	var writes []string
	var err error
	var running sync.WaitGroup
	stopped := make(chan struct{})
	running.Go(func() {
		for index := 0; err == nil; index++ {
			select {
			case <-stopped:
				return
			default:
			}
			note := fmt.Sprint("note", index)
			if _, err = conn.Exec(t.Context(), insertEvent, index, index%101, note); err == nil {
				_, err = conn.Exec(t.Context(), "UPDATE events SET note = note || '+' WHERE customer_id = $1 AND tenant_id = $2 AND note = $3",
					index, index%101, note)
			}
			writes = append(writes, "events INSERT "+note, "events UPDATE "+note+"+")
		}
	})
	return func() []string {
		close(stopped)
		running.Wait()
		require.NoError(t, err)
		return writes
	}
}

// decodeChanges returns the changes of the application's tables in the slot of each of shards.
func decodeChanges(t *testing.T, shards []*shard, filtersByOrigin bool) (changes []string) {
	for _, s := range shards {
		for _, line := range queryColumn[string](t, s.connectAsSuperuser(),
			"SELECT data FROM pg_logical_slot_peek_changes('downstream', NULL, NULL, 'only-local', $1)", fmt.Sprint(filtersByOrigin)) {
			if match := decodedChangePattern.FindStringSubmatch(line); match != nil {
				changes = append(changes, strings.Join(match[1:], " "))
			}
		}
	}
	slices.Sort(changes)
	return changes
}

func TestMove_DownstreamConsumerSeesEachWriteOnce(t *testing.T) {
	c := createCluster(t)
	sources, targets := startEventShards(t), startEmptyShards(t, attachedDatabase)
	shards := slices.Concat(sources, targets)
	for _, s := range shards {
		s.executeSQL("SELECT pg_create_logical_replication_slot('downstream', 'test_decoding')")
	}
	c.runCommands("cluster attach --file " + c.writeFile(sources, eventRule+waiver))
	stopWriter := startWriter(t, c.connectRouter())
	c.runCommands("reshard run --key tenant_id --targets "+c.writeFile(targets, waiver),
		"reshard rollback", "reshard cutover", "reshard retire --yes")
	writes := stopWriter()
	slices.Sort(writes)
	require.Equal(t, writes, decodeChanges(t, shards, true))
	require.Greater(t, len(decodeChanges(t, shards, false)), len(writes)+300)

	// No key function describes the new layout, so only the shards can tell a new cluster.
	c.deleteNodes("*")
	c.runCommands("cluster attach --file " + c.writeFile([]*shard{targets[1], targets[0], sources[1], sources[0]}, waiver))
	c.requireRefusal("reshard abort", "the last move was retired")
	statusText, statusErr := c.RunCommand(t.Context(), "reshard", "status")
	require.NoError(t, statusErr)
	require.Regexp(t, "next +`pgrekey cluster detach`", statusText)

	// No shard loses its decisions while another has a prepared transaction. This one stays in doubt, because it has no coordinator.
	preparedName := "'pgrekey:" + strings.Repeat("0", 32) + ":missing:shard1_001:'"
	sources[1].executeSQL("BEGIN; PREPARE TRANSACTION " + preparedName)
	c.requireRefusal("cluster detach", "is in doubt", "run the command again")
	require.Contains(t, sources[0].dumpSchema(), "pgrekey")
	sources[1].executeSQL("ROLLBACK PREPARED " + preparedName)

	// The runbook's last step removes the old shards while the routers keep serving the new ones.
	router := c.connectRouter()
	c.runCommands("cluster detach")
	c.requireRefusal("cluster detach", "no retired shard is attached", "--all")
	executeSQL(t, router, insertEvent, 1, 1, "after the detachment")
	require.Equal(t, []int{301 + len(writes)/2}, queryColumn[int](t, c.connectRouter(), "SELECT count(*) FROM events"))
	require.NotContains(t, sources[0].dumpSchema(), "pgrekey")
	c.runCommands("cluster detach --all --yes")
	require.NotContains(t, targets[0].dumpSchema(), "pgrekey")
}

func TestMove_DirectClientsAndSequences(t *testing.T) {
	c := createCluster(t)
	sources := startEventShards(t)
	// One shard has neither TLS nor SCRAM.
	require.NoError(t, sources[1].instances[0].WriteDataFile("pg_hba.conf", "host all all all md5\n"))
	sources[1].executeSQL("SET password_encryption = md5; ALTER ROLE web PASSWORD 'web-secret'", "ALTER SYSTEM SET ssl = off",
		"SELECT pg_reload_conf()")
	attach := "cluster attach --replicas 1 --file " + c.writeFile(sources, eventRule+waiver)
	c.runCommands(attach, attach)
	direct, router := sources[0].connectDirectly(), c.connectRouter()
	executeSQL(t, direct, insertEvent, 3, 1, "before the move")
	_, err := direct.Exec(t.Context(), insertEvent, 1, 1, "misplaced")
	require.Equal(t, fence.CodeMisplacedRow, postgres.GetSQLState(err))

	c.runCommands("reshard start --wait --shards 2 --key tenant_id", "reshard verify")
	c.requireRefusal("cluster detach", "a move is running")
	executeSQL(t, direct, insertEvent, 3, 2, "during the move")
	cutover := make(chan error, 1)
	go func() { cutover <- c.tryCommand("reshard cutover") }()
	c.waitForMoveStatus(func(status *tempcluster.MoveStatus) bool {
		require.Zero(t, status.MovedRangeCount)
		return strings.Contains(status.BlockedReason, "role web with application_name 'legacy' from 127.") &&
			strings.Contains(status.BlockedReason, "1 transactions")
	})
	require.NoError(t, <-cutover)
	_, err = direct.Exec(t.Context(), insertEvent, 3, 3, "after the cut")
	require.Error(t, err)
	require.True(t, direct.IsClosed())
	require.Equal(t, []string{"before the move", "during the move"},
		queryColumn[string](t, router, "SELECT note FROM events WHERE customer_id = 3 AND note <> 'seed' ORDER BY tenant_id"))

	for tenantID := range 20 {
		executeSQL(t, router, insertEvent, tenantID, tenantID, "on a managed shard")
	}
	highestID := queryColumn[int](t, router, "SELECT max(id) FROM events")[0]
	c.runCommands("reshard abort")
	executeSQL(t, sources[0].connectDirectly(), insertEvent, 3, 4, "after the abort")
	c.runCommands("cluster detach --yes", "cluster detach")
	for index, source := range sources {
		id := queryColumn[int](t, source.connectDirectly(), "SELECT nextval('events_id_seq')")[0]
		require.Greater(t, id, highestID)
		require.Equal(t, (index+1)%2, id%2)
	}

	// The same cluster attaches the shards again, and ends on managed ones.
	c.runCommands(attach, "reshard run --shards 2 --key tenant_id", "reshard retire --yes", "cluster detach")
	require.Equal(t, []int{323}, queryColumn[int](t, c.connectRouter(), "SELECT count(*) FROM events"))
	require.NotContains(t, sources[0].dumpSchema(), "pgrekey")
}

func TestMove_FromManagedToAttachedShards(t *testing.T) {
	c := createCluster(t)
	c.runCommands("cluster up --shards 2 --replicas 1 --key customer_id")
	router, targets := c.connectRouter(), startEmptyShards(t, bootstrap.Database)
	run := "reshard run --key tenant_id,account_id --allow-asynchronous-failover --targets " + c.writeFile(targets, "")
	c.requireRefusal(run, `role "web" cannot log in`, `role "app" cannot log in`)
	for _, dsn := range c.getStatus().Shards {
		executeSQL(t, openConnection(t, dsn.GetPrimary().DSN), "CREATE ROLE web LOGIN PASSWORD 'web-secret'")
	}
	for _, target := range targets {
		target.executeSQL("CREATE ROLE app LOGIN PASSWORD " + sqltext.QuoteLiteral(router.Config().Password))
	}
	c.requireRefusal(run, `the schema cannot be created`, "grant the administrator the roles that own")
	for _, target := range targets {
		target.executeSQL("GRANT app TO mover; GRANT CREATE ON SCHEMA public TO app")
	}
	executeSQL(t, router, "INSERT INTO invoices (customer_id, tenant_id, account_id) VALUES (1, 2, 3)")
	c.runCommands(run)
	executeSQL(t, router, "ALTER TABLE invoices ADD rank integer DEFAULT 1; CREATE TABLE reminders (id bigserial PRIMARY KEY, "+
		"customer_id bigint, tenant_id bigint, account_id bigint)")
	executeSQL(t, router, "INSERT INTO reminders (customer_id, tenant_id, account_id) VALUES (1, 2, 3)")
	c.deleteNodes("nodes/controller*")
	c.requireRefusal("cluster up", "are missing: shard2_000 (attached at ", "pgrekey cluster attach")
	c.runCommands("cluster attach --file "+c.writeFile(targets, waiver), "reshard retire --yes")
	router = c.connectRouter()
	executeSQL(t, router, "INSERT INTO invoices (customer_id, tenant_id, account_id) VALUES (7, 8, 9)")
	targets[0].executeSQL("ALTER ROLE mover PASSWORD 'next-secret'")
	c.runCommands("cluster attach --file " + c.writeYAML(fmt.Sprintf("%sroles: [{name: app, password: %s}]\nshards: ['%s', '%s']",
		waiver, router.Config().Password, strings.Replace(targets[0].formatDSN(), "mover-", "next-", 1), targets[1].formatDSN())))
	router = c.connectRouter()
	executeSQL(t, router, "INSERT INTO invoices (customer_id, tenant_id, account_id) VALUES (4, 5, 6)")
	require.Equal(t, []int{2, 5, 8}, queryColumn[int](t, router, "SELECT tenant_id FROM invoices ORDER BY tenant_id"))
}

func TestAttach_RefusesWithTheRemedy(t *testing.T) {
	c := createCluster(t)
	sources := startEventShards(t)
	originalSchema := sources[0].dumpSchema()
	formatAttach := func(shards []*shard, extraYAML string) string {
		return "cluster attach --routers 1 --file " + c.writeFile(shards, extraYAML)
	}
	c.requireRefusal(formatAttach(sources, eventRule+"modulus: 3"), "field modulus not found")
	c.requireRefusal(formatAttach(sources, eventRule), "synchronous_standby_names is empty", "--allow-asynchronous-failover")
	c.requireRefusal("cluster status", "contains no cluster", "pgrekey cluster attach")
	c.requireRefusal("reshard status", "contains no cluster", "pgrekey cluster attach")

	// A detached cluster keeps running, which spares the other cases its start.
	c.runCommands(formatAttach(sources, eventRule+waiver), "cluster detach --yes")
	c.requireRefusal("reshard plan --shards 2 --key tenant_id", "detached")
	c.requireRefusal(formatAttach([]*shard{sources[1], sources[0]}, eventRule+waiver),
		`100 rows of table "public"."events" belong on other shards`, "check the key column")
	c.requireRefusal(formatAttach(sources, strings.Replace(eventRule, "[kinds]", "[]", 1)+waiver), `table "public"."kinds" has no key column`,
		"reference table")
	c.requireRefusal(formatAttach([]*shard{sources[0], sources[0]}, eventRule+waiver), "give each shard its own server")
	c.requireRefusal(formatAttach(sources[1:], strings.Replace(eventRule, "buckets: [0, 1, 0]\n", "", 1)+waiver),
		"all 100 keys are also in one bucket of 3", "list every shard")
	for _, test := range []struct{ breakSQL, repairSQL, expected string }{
		{"ALTER ROLE mover NOREPLICATION", "ALTER ROLE mover REPLICATION", "run ALTER ROLE mover REPLICATION"},
		{"REVOKE owner FROM mover", "GRANT owner TO mover", "run GRANT owner TO mover"},
		{"REVOKE EXECUTE ON FUNCTION pg_replication_origin_drop FROM mover", grantSQL,
			"GRANT EXECUTE ON FUNCTION pg_replication_origin_drop TO mover"},
		{"REVOKE EXECUTE ON FUNCTION pg_replication_origin_oid FROM mover", grantSQL, "cannot use replication origins in database "},
		{"ALTER ROLE web PASSWORD 'other'", "ALTER ROLE web PASSWORD 'web-secret'", `role "web" cannot log in`},
		{"ALTER SYSTEM SET timezone = 'Asia/Tokyo'", "ALTER SYSTEM RESET timezone", `setting timezone of the database: "Asia/Tokyo"`},
		{"ALTER ROLE web SET datestyle = 'ISO, DMY'", "ALTER ROLE web RESET datestyle", "setting datestyle of role web"},
		{"CREATE INDEX extra ON events (note)", "DROP INDEX extra", "make the schema the same on every shard"},
		{"SELECT setval('events_id_seq', 1001)", "SELECT setval('events_id_seq', 200)", "can issue the same values as on another shard"},
		{"CREATE PUBLICATION everything FOR ALL TABLES", "DROP PUBLICATION everything", "is FOR ALL TABLES"},
		{"ALTER SYSTEM SET synchronous_standby_names = '*'", "ALTER SYSTEM RESET synchronous_standby_names",
			"would count the stream of a move as a standby"},
	} {
		sources[1].executeSQL(test.breakSQL, "SELECT pg_reload_conf()")
		c.requireRefusal(formatAttach(sources, eventRule+waiver), test.expected)
		sources[1].executeSQL(test.repairSQL, "SELECT pg_reload_conf()")
	}
	// The duplicate is on the second page of its shard.
	sources[0].executeSQL("INSERT INTO events SELECT -n, 3, 0, 'import' FROM generate_series(1, 30000) AS n")
	sources[1].executeSQL("INSERT INTO events VALUES (-7, 1, 0, 'import')")
	for _, source := range sources {
		source.executeSQL("CREATE UNIQUE INDEX by_note ON events (note, id)",
			"CREATE UNIQUE INDEX by_tenant ON events (tenant_id) WHERE note = 'first'")
	}
	c.requireRefusal(formatAttach(sources, eventRule+waiver), `"by_tenant" of table "public"."events" lacks (customer_id)`)
	c.requireRefusal(formatAttach(sources, eventRule+waiver+"assume_unique: [by_tenant]"),
		`value (-7) of unique constraint "events_pkey"`, `value (import,-7) of unique constraint "by_note"`)
	for _, source := range sources {
		source.executeSQL("DROP INDEX by_note, by_tenant", "DELETE FROM events WHERE note = 'import'")
	}
	require.Equal(t, originalSchema, sources[0].dumpSchema())

	// A deployed cluster is named by its configuration file, and flags can replace the attachment file.
	arguments := []string{
		"cluster", "attach", "--config", c.DataDirectory + "/cluster.yaml", "--file", c.writeYAML(eventRule), "--role",
		"web=WEB_PASSWORD", "--allow-asynchronous-failover",
	}
	for _, source := range sources {
		arguments = append(arguments, "--shard", strings.Replace(source.formatDSN(), ":mover-secret", "", 1))
	}
	command := exec.CommandContext(t.Context(), binaryPath, arguments...)
	command.Env = append(os.Environ(), "PGPASSWORD=mover-secret", "WEB_PASSWORD=web-secret")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	c.requireRefusal("reshard plan --key tenant_id --targets "+c.writeFile(sources, waiver), "the server is also that of")
	sources[0].executeSQL("UPDATE pg_database SET datctype = 'C' WHERE datname = current_database()")
	c.requireRefusal("reshard plan --shards 2 --key tenant_id --assume-unique all", "upper('éiß') = 'éIß'", "LC_CTYPE C.UTF-8")
	c.requireRefusal(formatAttach(sources, "key: customer_id\nfunction: crc32\nreference_tables: [kinds]\n"+waiver), "already initialized")
	require.Equal(t, []int{300}, queryColumn[int](t, c.connectRouter(), "SELECT count(*) FROM events"))
	_, err = pgx.Connect(t.Context(), strings.Replace(c.getStatus().Routers[0].DSN, "web-secret", "wrong", 1))
	require.Equal(t, "28P01", postgres.GetSQLState(err))
}
