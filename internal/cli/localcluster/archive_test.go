package localcluster_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// archivingCluster archives all shards to one directory.
type archivingCluster struct {
	*testCluster
	// backups is the directory of the archive and of the base backup.
	backups *postgres.Instance
}

func startArchivingCluster(t *testing.T) *archivingCluster {
	shorttest.SkipServerTest(t)
	installation, err := postgres.FindInstallation()
	require.NoError(t, err)
	c := &archivingCluster{backups: &postgres.Instance{Installation: installation, Directory: postgrestest.CreateTempDirectory(t)}}
	command := fmt.Sprintf("test ! -e %s/outage-$PGREKEY_SHARD && %s", c.backups.Directory, c.findInManual(t, "archive_command: (.*)"))
	c.testCluster = startCluster(t, "--postgres-setting", "archive_mode=on", "--postgres-setting", "archive_command="+command,
		"--postgres-setting", "wal_keep_size=0")
	return c
}

func (c *archivingCluster) runReshard(commandLine string) error {
	_, err := runCommand(slices.Concat([]string{"reshard"}, strings.Fields(commandLine), []string{"--data-dir", c.directory})...)
	return err
}

// beginOutage makes the archive_command of shard fail until endOutage is called.
func (c *archivingCluster) beginOutage(shard string) (endOutage func()) {
	path := filepath.Join(c.backups.Directory, "outage-"+shard)
	require.NoError(c.t, os.WriteFile(path, nil, 0o600))
	return func() { require.NoError(c.t, os.Remove(path)) }
}

// finishSegment returns the name of the segment that it has ended on the primary of dsn.
func (c *archivingCluster) finishSegment(dsn string) string {
	return requireValue[string](c.t, dsn, "SELECT pg_walfile_name(pg_switch_wal() - 1) FROM pg_logical_emit_message(false, 'test', '')")
}

func (c *archivingCluster) waitUntilArchived(dsn string) {
	c.t.Helper()
	name := c.finishSegment(dsn)
	waitUntil(c.t, name+" is archived", func() bool {
		return requireValue[bool](c.t, dsn, `SELECT EXISTS (SELECT FROM pg_ls_archive_statusdir() WHERE name = $1 || '.ready') IS FALSE
			AND coalesce(last_archived_time > coalesce(last_failed_time, '-infinity'), false) FROM pg_stat_archiver`, name)
	})
	require.FileExists(c.t, filepath.Join(c.backups.Directory, name))
}

// findInManual returns the first group of pattern in docs/operations.md, with the directory of this archive.
func (c *archivingCluster) findInManual(t *testing.T, pattern string) string {
	manual, err := os.ReadFile("../../../docs/operations.md")
	require.NoError(t, err)
	match := regexp.MustCompile(pattern).FindSubmatch(manual)
	require.NotNil(t, match, pattern)
	return strings.ReplaceAll(string(match[1]), "/mnt/wal", c.backups.Directory)
}

// runDocumentedScript runs the shell block of docs/operations.md that contains text, as the OS user of PostgreSQL.
func (c *archivingCluster) runDocumentedScript(text string, environment ...string) {
	c.t.Helper()
	script := c.findInManual(c.t, "```sh\n([^`]*"+text+"[^`]*)```")
	owned, err := c.backups.CreateCommand(c.t.Context(), "postgres")
	require.NoError(c.t, err)
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "sh", "-ec", script)
	command.Dir, command.SysProcAttr = c.backups.Directory, owned.SysProcAttr
	command.Env = append([]string{"PATH=" + c.backups.Installation.BinDirectory + ":/usr/bin:/bin"}, environment...)
	output, err := command.CombinedOutput()
	require.NoError(c.t, err, "%s\n%s", output, postgres.ReadLogTail(filepath.Join(c.backups.Directory, "recovery.log")))
}

func TestArchive_RestoresANewShardAfterAFailover(t *testing.T) {
	t.Parallel()
	c := startArchivingCluster(t)
	c.insertRows(10)
	endOutage := c.beginOutage("shard2_001")
	require.NoError(t, c.runReshard("run --shards 2 --key id"))
	require.ErrorContains(t, c.runReshard("retire --yes"), "these new ones do not: shard2_001 (archiving 04010001.history has failed);")
	endOutage()
	systemIDs := map[int64]bool{}
	for _, shard := range c.waitUntilHealthy().Shards {
		index := slices.IndexFunc(shard.Replicas, func(replica clusterstatus.Replica) bool { return replica.Role == clusterstatus.RolePrimary })
		c.waitUntilArchived(shard.Replicas[index].DSN)
		systemIDs[requireValue[int64](t, shard.Replicas[index].DSN, "SELECT system_identifier FROM pg_control_system()")] = true
	}
	require.Len(t, systemIDs, 3)
	require.NoError(t, c.runReshard("retire --yes"))
	require.NoError(t, c.runReshard("cleanup --yes"))
	c.waitForStatus("the old shard is deleted", func(status *clusterstatus.Status) bool { return len(status.Shards) == 2 })

	primary, standbys := c.getReplicas()
	c.runDocumentedScript("pg_basebackup", "DSN="+primary.DSN)
	c.failOverDuringOutage(primary, standbys)

	primary, standbys = c.getReplicas()
	c.stopCluster()
	for _, replica := range append(standbys, primary) {
		require.NoError(t, os.RemoveAll(replica.DataDirectory))
	}
	c.runDocumentedScript("recovery.signal", "DATA_DIRECTORY="+filepath.Join(c.backups.Directory, "recovered"))
	require.NoError(t, exec.Command("mv", filepath.Join(c.backups.Directory, "recovered"), primary.DataDirectory).Run())
	c.startCluster()
	c.insertRows(10)
	storedCount := requireValue[int](t, c.routerDSN, "SELECT count(*) FROM items WHERE id = ANY ($1)", c.acknowledgedIDs)
	require.Len(t, c.acknowledgedIDs, storedCount)
}

// failOverDuringOutage loses a primary with unarchived segments that precede the standbys' restart points. Its successor skips a timeline.
func (c *archivingCluster) failOverDuringOutage(primary testReplica, standbys []testReplica) {
	const shard = "shard2_000"
	endOutage := c.beginOutage(shard)
	for _, standby := range standbys {
		waitUntil(c.t, "the standby retains unarchived WAL", func() bool {
			return requireValue[int](c.t, standby.DSN, "SELECT count(*) FROM pg_replication_slots WHERE slot_name = $1", shard+"_archive") == 1
		})
	}
	for range 3 {
		c.insertRows(10)
		c.finishSegment(primary.DSN)
		for _, replica := range append([]testReplica{primary}, standbys...) {
			_, err := openConnection(c.t, replica.DSN).Exec(c.t.Context(), "CHECKPOINT")
			require.NoError(c.t, err)
		}
	}
	group, err := c.openStore().UpdateGroup(c.t.Context(), shard, func(group *shardmap.Group) error {
		group.LastTimeline++
		return nil
	})
	require.NoError(c.t, err)
	primary.takeOffline()
	require.NoError(c.t, os.RemoveAll(primary.DataDirectory))
	primary.bringOnline()
	c.waitForNewTerm(group.Term)
	c.insertRows(10)
	endOutage()
	primary, _ = c.getReplicas()
	c.waitUntilArchived(primary.DSN)
	skippedName := physical.FormatHistoryName(group.LastTimeline)
	waitUntil(c.t, "the skipped timeline is queued", func() bool {
		return fileutil.IsPresent(primary.instance.GetDataPath("pg_wal", "archive_status", skippedName+".ready")) ||
			fileutil.IsPresent(filepath.Join(c.backups.Directory, skippedName))
	})
	c.waitUntilArchived(primary.DSN)
}
