package attach_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

const (
	attachedDatabase = "billing"
	// roleSQL gives each server its own salts. The database belongs to a role that cannot log in.
	roleSQL = `CREATE ROLE owner; ALTER DATABASE %s OWNER TO owner;
		CREATE ROLE web LOGIN PASSWORD 'web-secret'; CREATE ROLE mover LOGIN PASSWORD 'mover-secret'`
	// grantSQL is the script in docs/attach.md, for a server without custom settings.
	grantSQL = `ALTER ROLE mover REPLICATION;
		GRANT owner, pg_read_all_stats, pg_signal_backend TO mover;
		GRANT SET ON PARAMETER session_replication_role TO mover;
		GRANT EXECUTE ON FUNCTION pg_replication_origin_create, pg_replication_origin_drop,
			pg_replication_origin_oid, pg_replication_origin_session_setup TO mover`
	waitTimeout = 90 * time.Second
)

var restrictKeyPattern = regexp.MustCompile(`(?m)^\\(un)?restrict .*$`)

// shard is a primary with its standbys, which pgrekey does not run.
type shard struct {
	t         *testing.T
	database  string
	instances []*postgres.Instance
	// primaryIndex is an index in instances. The servers in deadIndexes were killed.
	primaryIndex int
	deadIndexes  []int
}

// findOldInstallation returns PostgreSQL 15 if it is installed, else the default.
func findOldInstallation(t *testing.T) *postgres.Installation {
	shorttest.SkipServerTest(t)
	installation, err := postgres.OpenInstallation("/usr/lib/postgresql/15/bin")
	if err == nil {
		return installation
	}
	postgrestest.SkipOldestVersion(t, err)
	return findNewInstallation(t)
}

func findNewInstallation(t *testing.T) *postgres.Installation {
	shorttest.SkipServerTest(t)
	installation, err := postgres.FindInstallation()
	require.NoError(t, err)
	return installation
}

// startShards starts shards with the roles of roleSQL, each of serverCount servers with quorum commits.
func startShards(t *testing.T, installation *postgres.Installation, database string, shardCount, serverCount int) []*shard {
	credentials, err := auth.GenerateCredentials()
	require.NoError(t, err)
	credentials.AdministratorUser, credentials.ApplicationUser = "postgres", "unused"
	directory := postgrestest.CreateTempDirectory(t)
	shards := make([]*shard, shardCount)
	for shardIndex := range shards {
		s := &shard{t: t, database: database}
		for serverIndex := range serverCount {
			instance := &postgres.Instance{
				DirectLogins: []auth.DirectLogin{{Role: auth.AllRoles, Network: "0.0.0.0/0"}},
				Installation: installation, Credentials: credentials, Address: postgrestest.GenerateLoopbackHost() + ":7500",
				Directory: filepath.Join(directory, fmt.Sprintf("server%d_%d", shardIndex, serverIndex)),
			}
			t.Cleanup(func() { require.NoError(t, instance.Kill()) })
			s.instances = append(s.instances, instance)
		}
		s.start()
		s.executeSQL(fmt.Sprintf(roleSQL, database))
		shards[shardIndex] = s
	}
	return shards
}

func (s *shard) start() {
	primary := s.instances[0]
	require.NoError(s.t, primary.Initialize(s.t.Context(), s.database))
	for _, standby := range s.instances[1:] {
		output, err := exec.Command("cp", "-a", primary.Directory, standby.Directory).CombinedOutput()
		require.NoError(s.t, err, "%s", output)
		require.NoError(s.t, standby.WriteDataFile(postgres.StandbySignalName, ""))
	}
	for index, instance := range s.instances {
		settings := postgrestest.BuildSettings(instance.Installation)
		settings["fsync"], settings["primary_conninfo"] = "off", s.formatPrimaryConnection(index)
		if len(s.instances) > 1 {
			settings["synchronous_standby_names"] = "ANY 1 (server0, server1, server2)"
		}
		require.NoError(s.t, instance.WriteConfiguration(settings))
		postmaster, err := instance.Start()
		require.NoError(s.t, err)
		require.NoError(s.t, instance.WaitUntilReady(s.t.Context(), postmaster))
	}
}

func (s *shard) formatPrimaryConnection(standbyIndex int) string {
	return s.instances[standbyIndex].FormatPrimaryConnection(s.instances[s.primaryIndex].Address, s.database,
		fmt.Sprint("server", standbyIndex))
}

// formatDSN returns the DSN of the administrator that pgrekey gets, with every server.
func (s *shard) formatDSN() string {
	var addresses []string
	for _, instance := range slices.Backward(s.instances) { // The primary is not the first.
		addresses = append(addresses, instance.Address)
	}
	return "postgres://mover:mover-secret@" + strings.Join(addresses, ",") + "/" + s.database
}

func (s *shard) formatSuperuserDSN(serverIndex int) string {
	instance := s.instances[serverIndex]
	return fmt.Sprintf("postgres://postgres:%s@%s/%s", instance.Credentials.AdministratorPassword, instance.Address, s.database)
}

func listSuperuserDSNs(shards []*shard) (dsns []string) {
	for _, s := range shards {
		dsns = append(dsns, s.formatSuperuserDSN(s.primaryIndex))
	}
	return dsns
}

func openConnection(t *testing.T, dsn string) *pgx.Conn {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), dsn)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.PgConn().Conn().Close() })
	return conn
}

// connectDirectly logs in to the primary as the application.
func (s *shard) connectDirectly() *pgx.Conn {
	return openConnection(s.t, fmt.Sprintf("postgres://web:web-secret@%s/%s?application_name=legacy",
		s.instances[s.primaryIndex].Address, s.database))
}

func executeSQL(t *testing.T, conn *pgx.Conn, sql string, arguments ...any) {
	t.Helper()
	_, err := conn.Exec(t.Context(), sql, arguments...)
	require.NoError(t, err, sql)
}

func queryColumn[Value any](t *testing.T, conn *pgx.Conn, sql string, arguments ...any) []Value {
	t.Helper()
	rows, _ := conn.Query(t.Context(), sql, arguments...)
	values, err := pgx.CollectRows(rows, pgx.RowTo[Value])
	require.NoError(t, err, sql)
	return values
}

func (s *shard) connectAsSuperuser() *pgx.Conn {
	return openConnection(s.t, s.formatSuperuserDSN(s.primaryIndex))
}

// executeSQL runs each of scripts on the primary as the superuser.
func (s *shard) executeSQL(scripts ...string) {
	s.t.Helper()
	conn := s.connectAsSuperuser()
	defer conn.Close(s.t.Context())
	for _, script := range scripts {
		executeSQL(s.t, conn, script)
	}
}

// createSchema creates the objects of schemaSQL for their owner, and gives them to the application.
func (s *shard) createSchema(schemaSQL string) {
	s.t.Helper()
	s.executeSQL("SET ROLE owner", schemaSQL,
		"GRANT ALL ON ALL TABLES IN SCHEMA public TO web; GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO web")
}

func (s *shard) dumpSchema() string {
	s.t.Helper()
	output, err := exec.Command(findNewInstallation(s.t).GetProgramPath("pg_dump"),
		"--schema-only", s.formatSuperuserDSN(s.primaryIndex)).CombinedOutput()
	require.NoError(s.t, err, "%s", output)
	return restrictKeyPattern.ReplaceAllString(string(output), "")
}

// listServerObjects returns what pgrekey could leave outside the reach of pg_dump.
func (s *shard) listServerObjects() []string {
	return queryColumn[string](s.t, s.connectAsSuperuser(),
		"SELECT slot_name::text FROM pg_replication_slots WHERE slot_name ~ 'pgrekey' UNION ALL SELECT roname FROM pg_replication_origin")
}

// failOver kills the primary and, after the read lease, promotes the standby with the most WAL.
func (s *shard) failOver() {
	s.t.Helper()
	require.NoError(s.t, s.instances[s.primaryIndex].Kill())
	s.deadIndexes = append(s.deadIndexes, s.primaryIndex)
	time.Sleep(shardmap.ReadLeaseDuration)
	var highestLSN int64
	standbys := map[int]*pgx.Conn{}
	for index := range s.instances {
		if slices.Contains(s.deadIndexes, index) {
			continue
		}
		standbys[index] = openConnection(s.t, s.formatSuperuserDSN(index))
		if lsn := queryColumn[int64](s.t, standbys[index], "SELECT (pg_last_wal_receive_lsn() - '0/0')::bigint")[0]; lsn > highestLSN {
			highestLSN, s.primaryIndex = lsn, index
		}
	}
	executeSQL(s.t, standbys[s.primaryIndex], "SELECT pg_promote()")
	delete(standbys, s.primaryIndex)
	for index, conn := range standbys {
		executeSQL(s.t, conn, "ALTER SYSTEM SET primary_conninfo = "+sqltext.QuoteLiteral(s.formatPrimaryConnection(index)))
		executeSQL(s.t, conn, "SELECT pg_reload_conf()")
	}
}
