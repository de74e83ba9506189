package upgrade_test

import (
	"context"
	_ "embed"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/test/harness"
)

//go:embed testdata/objects.sql
var objectsSQL string

var (
	// dumpNoisePattern matches the lines of a dump that have a random value.
	dumpNoisePattern = regexp.MustCompile(`(?m)^\\(un)?restrict .*$`)
	// firstReleasePattern matches the objects that keep the form of the first release: the intervals of sequences and the owner of a view.
	firstReleasePattern = regexp.MustCompile(`_id_seq; Type: SEQUENCE;|recent_invoices;`)
	// firstReleaseMovePattern matches those that keep it until the move ends: the row identity and the check of a new partition.
	firstReleaseMovePattern = regexp.MustCompile(`^(old|new) shard in the move: .*(log_identity|pgrekey_identity_|pgrekey_check_partitions_)`)
)

// schemaDump has the SQL of each object, by its shard and the header that pg_dump gives it.
type schemaDump map[string]string

// schemaScenario has the steps of one cluster before and after its restart.
type schemaScenario struct {
	prepare func(*fixture)
	// laterCommands bring a move to the middle of its cutover. They are nil without a move.
	laterCommands []string
	// releases are those to upgrade from.
	releases []string
}

const (
	startSmallMove = "reshard start --shards 2 --key " + workload.NewKey
	cutHalf        = "reshard cutover --percent 50"
)

var schemaScenarios = map[string]schemaScenario{
	"without a move": {prepare: func(*fixture) {}, releases: harness.ListReleases()},
	"during the copy": {
		prepare:       (*fixture).pauseCopy,
		laterCommands: []string{"reshard throttle --reset", "reshard resume", startSmallMove + " --wait", cutHalf},
		releases:      []string{harness.FirstRelease, "0.5.0"},
	},
	"between cuts": {
		prepare:       func(f *fixture) { f.runCommands(startSmallMove+" --wait", cutHalf) },
		laterCommands: []string{},
		releases:      harness.ListReleases(),
	},
}

// pauseCopy leaves a move whose new shards have stored the scripts that follow the copy.
func (f *fixture) pauseCopy() {
	status, err := f.GetClusterStatus(f.ctx)
	require.NoError(f.t, err)
	const rowCount = 40
	body, incompressibleBytes := make([]byte, datasetBytes/rowCount/2), rand.NewChaCha8([32]byte{})
	for id := range rowCount {
		_, _ = incompressibleBytes.Read(body) // It never fails.
		_, err := f.executeOnShard(status.Routers[0].DSN,
			fmt.Sprintf("INSERT INTO invoices (customer_id, tenant_id, account_id, body) VALUES (%d, %[1]d, 1, '%x')", id, body))
		require.NoError(f.t, err)
	}
	f.runCommands("reshard throttle --min-rate 100kB/s --max-rate 100kB/s", startSmallMove)
	_, err = f.WaitForMoveStatus(f.ctx, func(status *tempcluster.MoveStatus) bool { return status.Phase == "copying" })
	require.NoError(f.t, err)
	f.runCommands("reshard pause")
	moveStatus, err := f.GetMoveStatus(f.ctx)
	require.NoError(f.t, err)
	require.Equal(f.t, "copying", moveStatus.Phase)
}

// The dumps have the functions, tables, triggers and privileges.
func TestUpgrade_LeavesTheSchemaOfANewCluster(t *testing.T) {
	shorttest.SkipServerTest(t)
	t.Parallel()
	for name, scenario := range schemaScenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expected := dumpAfterRestart(t, binaryPath, scenario)
			for _, release := range scenario.releases {
				t.Run(release, func(t *testing.T) {
					t.Parallel()
					assertEqualDumps(t, release, expected, dumpAfterRestart(t, harness.BuildRelease(t, release), scenario))
				})
			}
		})
	}
}

func assertEqualDumps(t *testing.T, release string, expected, actual schemaDump) {
	objects := maps.Clone(expected)
	maps.Copy(objects, actual)
	for _, object := range slices.Sorted(maps.Keys(objects)) {
		if release != harness.FirstRelease || !firstReleasePattern.MatchString(object) && !firstReleaseMovePattern.MatchString(object) {
			assert.Equal(t, expected[object], actual[object], object)
		}
	}
}

// dumpAfterRestart prepares a cluster with the program at firstBinary, and restarts it with that of the work tree.
func dumpAfterRestart(t *testing.T, firstBinary string, scenario schemaScenario) schemaDump {
	clusterSlots <- struct{}{}
	defer func() { <-clusterSlots }()
	cluster, err := tempcluster.CreateCluster(tempcluster.ClusterOptions{
		Binary: firstBinary, ShardCount: 2, ReplicaCount: 1, RouterCount: 1, ExtraSchema: objectsSQL,
	})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	f := &fixture{Testbed: &tempcluster.Testbed{Cluster: cluster}, t: t, ctx: ctx}
	defer func() {
		if t.Failed() {
			harness.SaveLogs(t, f.Cluster)
		}
		assert.NoError(t, f.Cluster.Destroy())
	}()
	require.NoError(t, f.Start(ctx))
	scenario.prepare(f)
	f.Cluster = f.WithBinary(binaryPath)
	f.runCommands("cluster down", "cluster up")
	dump := schemaDump{}
	if scenario.laterCommands != nil {
		f.runCommands(scenario.laterCommands...)
		f.dumpFirstShard(dump, tempcluster.LayoutCurrent, "old shard in the move")
		f.dumpFirstShard(dump, tempcluster.LayoutTarget, "new shard in the move")
		f.runCommands(endings["retire"]...)
	}
	f.dumpFirstShard(dump, tempcluster.LayoutCurrent, "serving shard")
	return dump
}

func (f *fixture) dumpFirstShard(dump schemaDump, layout, label string) {
	dsns, err := f.ListPrimaryDSNs(f.ctx, layout)
	require.NoError(f.t, err)
	program := postgrestest.FindInstallation(f.t).GetProgramPath("pg_dump")
	output, err := exec.CommandContext(f.ctx, program, "--schema-only", dsns[0]).CombinedOutput()
	require.NoError(f.t, err, "%s", output)
	require.Contains(f.t, string(output), "CREATE TABLE pgrekey.shard_state")
	for _, entry := range strings.Split(dumpNoisePattern.ReplaceAllString(string(output), ""), "\n--\n-- Name: ")[1:] {
		header, sql, _ := strings.Cut(entry, "\n")
		dump[label+": "+header] += sql
	}
}
