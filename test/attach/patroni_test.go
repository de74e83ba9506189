package attach_test

import (
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed" //nolint:depguard // This etcd belongs to Patroni, and never has the map.

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/spareslot"
)

// patroniConfiguration has the arguments name, host, directory, etcd's address and the binary directory.
const patroniConfiguration = `
scope: test
name: %[1]s
restapi: {listen: "%[2]s:8008", connect_address: "%[2]s:8008"}
etcd3: {host: "%[4]s"}
bootstrap:
  initdb: [{encoding: UTF8}, {lc-collate: C}, {lc-ctype: C.UTF-8}]
  dcs:
    loop_wait: 1
    synchronous_mode: true
    postgresql: {parameters: {wal_level: logical, max_prepared_transactions: 100, max_replication_slots: 20}}
postgresql:
  listen: "%[2]s:7500"
  connect_address: "%[2]s:7500"
  data_dir: %[3]s/data
  bin_dir: %[5]s
  pgpass: %[3]s/pgpass
  basebackup: [{checkpoint: fast}, no-sync]
  pg_hba: [host all all 127.0.0.0/8 scram-sha-256, host replication all 127.0.0.0/8 scram-sha-256]
  authentication: {superuser: {username: postgres, password: superuser-secret}, replication: {username: replicator, password: secret}}
  parameters: {unix_socket_directories: "", fsync: "off", shared_buffers: 32MB, dynamic_shared_memory_type: mmap}
`

// patroniShard is a shard of three servers that Patroni runs.
type patroniShard struct{ *shard }

func startPatroniShard(t *testing.T, installation *postgres.Installation) patroniShard {
	s, directory := patroniShard{&shard{t: t, database: "postgres"}}, postgrestest.CreateTempDirectory(t)
	for index := range 3 {
		s.instances = append(s.instances, &postgres.Instance{
			Installation: installation, Credentials: &auth.Credentials{AdministratorPassword: "superuser-secret"},
			Address: postgrestest.GenerateLoopbackHost() + ":7500", Directory: filepath.Join(directory, fmt.Sprint("server", index)),
		})
	}
	etcdAddress := startEtcd(t)
	for _, instance := range s.instances {
		s.startMember(instance, etcdAddress)
	}
	s.waitUntilHealthy()
	s.executeSQL("CREATE DATABASE "+attachedDatabase, fmt.Sprintf(roleSQL, attachedDatabase))
	s.database = attachedDatabase
	return s
}

func startEtcd(t *testing.T) (address string) {
	host, config := postgrestest.GenerateLoopbackHost(), embed.NewConfig()
	clientURLs, peerURLs := []url.URL{{Scheme: "http", Host: host + ":7379"}}, []url.URL{{Scheme: "http", Host: host + ":7380"}}
	config.ListenClientUrls, config.AdvertiseClientUrls, config.ListenPeerUrls, config.AdvertisePeerUrls =
		clientURLs, clientURLs, peerURLs, peerURLs
	config.Dir, config.InitialCluster = t.TempDir(), config.InitialClusterFromName(config.Name)
	config.EnableGRPCGateway, config.UnsafeNoFsync, config.LogLevel = true, true, "fatal"
	server, err := embed.StartEtcd(config)
	require.NoError(t, err)
	t.Cleanup(server.Close)
	return clientURLs[0].Host
}

func (s patroniShard) startMember(instance *postgres.Instance, etcdAddress string) {
	host, _, err := net.SplitHostPort(instance.Address)
	require.NoError(s.t, err)
	require.NoError(s.t, os.Mkdir(instance.Directory, 0o700))
	path, binDirectory := filepath.Join(instance.Directory, "patroni.yaml"), filepath.Dir(instance.Installation.GetProgramPath("postgres"))
	content := fmt.Sprintf(patroniConfiguration, filepath.Base(instance.Directory), host, instance.Directory, etcdAddress, binDirectory)
	require.NoError(s.t, os.WriteFile(path, []byte(content), 0o600))
	require.NoError(s.t, postgres.SetOwner(instance.Directory))
	require.NoError(s.t, postgres.SetOwner(path))

	var output strings.Builder
	var owner syscall.Stat_t
	require.NoError(s.t, syscall.Stat(path, &owner))
	command := exec.Command("patroni", path)
	command.Dir, command.Stdout, command.Stderr, command.WaitDelay = instance.Directory, &output, &output, time.Second
	command.Env = []string{"PATH=/usr/bin:/bin", "HOME=" + instance.Directory, "LC_ALL=C.UTF-8"}
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: owner.Uid, Gid: owner.Gid, NoSetGroups: true}}
	require.NoError(s.t, command.Start())
	s.t.Cleanup(func() {
		require.NoError(s.t, command.Process.Kill())
		require.NoError(s.t, instance.Kill())
		if _ = command.Wait(); s.t.Failed() { // The error is the signal.
			s.t.Logf("%s:\n%s", instance.Directory, output.String()[max(output.Len()-8000, 0):])
		}
	})
}

// isTrue returns the result of query on a server, or false if that does not answer.
func (s patroniShard) isTrue(serverIndex int, query string) (isTrue bool) {
	conn, err := pgx.Connect(s.t.Context(), s.formatSuperuserDSN(serverIndex))
	if err != nil {
		return false
	}
	defer conn.Close(s.t.Context())
	return conn.QueryRow(s.t.Context(), query).Scan(&isTrue) == nil && isTrue
}

// waitUntilHealthy also sets primaryIndex.
func (s patroniShard) waitUntilHealthy() {
	s.t.Helper()
	require.Eventually(s.t, func() bool {
		s.primaryIndex = (s.primaryIndex + 1) % len(s.instances)
		return s.isTrue(s.primaryIndex,
			"SELECT count(*) = 2 AND bool_or(sync_state = 'sync') FROM pg_stat_replication WHERE application_name ^@ 'server'")
	}, waitTimeout, 50*time.Millisecond)
}

func (s patroniShard) waitOnEachServer(query string) {
	s.t.Helper()
	for index := range s.instances {
		require.Eventually(s.t, func() bool { return s.isTrue(index, query) }, waitTimeout, 100*time.Millisecond, "server%d: %s", index, query)
	}
}

// runPatronictl repeats the command, which fails until Patroni has recorded the state of its members.
func (s patroniShard) runPatronictl(action string, arguments ...string) {
	s.t.Helper()
	arguments = append([]string{
		"--config-file", filepath.Join(s.instances[0].Directory, "patroni.yaml"), action, "test", "--force",
	}, arguments...)
	require.Eventually(s.t, func() bool {
		output, err := exec.CommandContext(s.t.Context(), "patronictl", arguments...).CombinedOutput()
		s.t.Logf("patronictl %s: %s", action, output)
		return err == nil && !strings.Contains(strings.ToLower(string(output)), "failed")
	}, waitTimeout, 200*time.Millisecond)
}

func TestMove_OnPatroniSurvivesARestartAndSwitchovers(t *testing.T) {
	if _, err := exec.LookPath("patroni"); err != nil {
		t.Skip("`make test-all` installs Patroni: ", err)
	}
	c, installation := createCluster(t), findOldInstallation(t)
	if os.Getenv(postgres.BinDirectoryVariable) != "" {
		installation = findNewInstallation(t)
	}
	source := startPatroniShard(t, installation)
	source.createSchema(fmt.Sprintf(eventSchema, 1))
	source.executeSQL(grantSQL)
	c.runCommands("cluster attach --replicas 1 --file " + c.writeFile([]*shard{source.shard},
		"key: customer_id\nfunction: modulo\nbuckets: [0]\nreference_tables: [kinds]"))

	const definition = "{type: logical, database: \"billing\", plugin: pgoutput}"
	expectedTexts, edits := []string{"ignore_slots: [" + definition + "]"}, []string{"--set=ignore_slots=[" + definition + "]"}
	needsPermanentSlot := installation.MajorVersion < spareslot.FirstStandbyDecodingVersion
	if needsPermanentSlot {
		expectedTexts = append(expectedTexts, "slots: {pgrekey_spare: "+definition+"}")
		edits = append(edits, "--set=slots.pgrekey_spare="+definition)
	} else {
		expectedTexts, edits = append(expectedTexts, "--pg hot_standby_feedback=on"), append(edits, "--pg=hot_standby_feedback=on")
	}
	c.requireRefusal("reshard plan --shards 2 --key tenant_id", expectedTexts...)
	source.executeSQL("GRANT EXECUTE ON FUNCTION pg_read_file(text, bigint, bigint, boolean) TO mover")
	c.requireRefusal("reshard plan --shards 2 --key tenant_id", expectedTexts...)
	source.runPatronictl("edit-config", edits...)
	source.waitOnEachServer("SELECT pg_read_file('patroni.dynamic.json') ~ 'ignore_slots'")
	if needsPermanentSlot {
		source.waitOnEachServer("SELECT count(*) = 1 FROM pg_replication_slots WHERE slot_name = 'pgrekey_spare'")
		source.waitUntilHealthy()
	}
	c.runCommands("reshard start --wait --shards 2 --key tenant_id")

	for _, action := range []string{"restart", "switchover", "switchover"} {
		position := queryColumn[string](t, source.connectAsSuperuser(), "SELECT pg_current_wal_lsn()::text")[0]
		executeSQL(t, c.connectRouter(), "UPDATE events SET note = note || '+'")
		source.waitOnEachServer(
			`SELECT NOT pg_is_in_recovery() OR count(*) = 1 AND bool_and(slot_name = 'pgrekey_spare' AND confirmed_flush_lsn > '` +
				position + "') FROM pg_replication_slots WHERE slot_type = 'logical'")
		primaryName := fmt.Sprint("server", source.primaryIndex)
		if action == "switchover" {
			primaryName = "--leader=" + primaryName
		}
		source.runPatronictl(action, primaryName)
		source.waitUntilHealthy()
		executeSQL(t, c.connectRouter(), insertEvent, 1, 1, action)
		c.runCommands("reshard verify")
	}
	c.waitForMoveStatus(func(status *tempcluster.MoveStatus) bool {
		for _, stream := range status.Sources {
			require.LessOrEqual(t, stream.Generation, int64(1), "%s was copied again", stream.Shard)
		}
		return status.Sources[0].Generation == 1
	})
	c.runCommands("reshard abort")
	source.waitOnEachServer(fmt.Sprintf("SELECT count(*) = %t::integer FROM pg_replication_slots WHERE slot_type = 'logical'",
		needsPermanentSlot))
}
