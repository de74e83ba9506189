package audit_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/test/audit"
	"github.com/pgrekey/pgrekey/test/faults"
	"github.com/pgrekey/pgrekey/test/harness"
)

var (
	seed     = flag.Uint64("seed", 1, "selects the clients' operations, the commands and the faults")
	duration = flag.Duration("duration", 0, "time after which no further move begins; one move always runs")
	binary   = flag.String("binary", "", "the pgrekey to audit; by default the work tree is built")
	// isExtended is off by default, because one of its faults takes up to 15 s. Use it before a release; see journal/measurements/audit.md.
	isExtended = flag.Bool("extended", false, "adds faults during rewinds and base backups, and migrations of a busy reference table")
)

const (
	// commandStream and optionStream select random streams of the seed.
	commandStream, optionStream = 12, 1000
	// commandTimeout is the time after which a command counts as stuck.
	commandTimeout = 5 * time.Minute
)

// TestAudit_KeepsPromisesDuringFaults runs one move after another on one cluster, while its nodes fail.
func TestAudit_KeepsPromisesDuringFaults(t *testing.T) {
	if !faults.IsInSandbox() {
		runAuditInSandbox(t)
		return
	}
	cluster, err := faults.StartCluster(t.Context(), faults.ClusterOptions{
		Binary: *binary, ExtraSchema: audit.FormatSchema(), DatasetBytes: 2e6,
		ExtraArguments: []string{"--reference-table", audit.ReferenceTable, "--assume-unique", "all", "--assume-colocated", "all"},
	})
	record := &audit.Record{}
	if cluster != nil {
		defer cluster.Close()
		defer saveEvidence(t, cluster, record)
	}
	require.NoError(t, err)

	clients := audit.StartClients(t.Context(), cluster.RouterDSNs, *seed, *isExtended)
	prober := cluster.StartProber(t.Context()).AddOtherKinds(t.Context())
	var events []faults.Event
	logEvent := func(text string) { t.Logf("%6.1f s %s", time.Since(clients.StartTime).Seconds(), text) }
	random, optionRandom := rand.New(rand.NewPCG(*seed, commandStream)), rand.New(rand.NewPCG(*seed, optionStream))
	recordSwitchover := func(start time.Time) {
		record.Switchovers = append(record.Switchovers, [2]time.Duration{start.Sub(clients.StartTime), time.Since(clients.StartTime)})
	}
	for moveCount := 0; err == nil && (moveCount == 0 || time.Since(clients.StartTime) < *duration); moveCount++ {
		commands := addOptions(optionRandom, planCommands(random, cluster.View.GetState().Map.Current.KeyColumns[0]))
		i := &injector{cluster: cluster, random: rand.New(rand.NewPCG(random.Uint64(), 0)), recordSwitchover: recordSwitchover}
		err = runMove(t.Context(), i, commands, logEvent)
		events = append(events, i.events...)
	}
	record.Operations = clients.Stop()
	t.Log(record.FormatSummary())
	logSlowestOperations(t, record)
	if *isExtended {
		logRecoveryCounts(t, cluster)
	}
	require.NoError(t, err, "a move did not finish unaided")
	probes := prober.Stop()
	assert.Empty(t, strings.Join(faults.CheckTimeLimits(events, probes), "\n"), "writes waited too long")

	dsns, err := cluster.ListOwnerDSNs(t.Context())
	require.NoError(t, err)
	require.NoError(t, faults.CheckProbes(t.Context(), probes, dsns))
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		preparedNames, err := faults.QueryColumn[string](t.Context(), dsns, "SELECT gid FROM pg_prepared_xacts")
		require.NoError(collect, err)
		require.Empty(collect, preparedNames)
	}, time.Minute, 100*time.Millisecond, "a transaction stays prepared")
	for _, dsn := range dsns {
		require.NoError(t, record.ReadTables(t.Context(), dsn))
	}
	violations := audit.CheckRecord(record)
	require.Zero(t, len(violations), "the first violations:\n%s", strings.Join(violations[:min(len(violations), 20)], "\n"))
	require.NotEmpty(t, record.Transfers, "no transfer committed")
}

func runAuditInSandbox(t *testing.T) {
	shorttest.SkipServerTest(t)
	ctx, stop := signal.NotifyContext(t.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := faults.CheckSandboxSupport(ctx); err != nil {
		require.Empty(t, os.Getenv("CI"), err)
		t.Skip(err)
	}
	program, err := os.Executable()
	require.NoError(t, err)
	if *binary == "" {
		*binary, err = harness.BuildBinary(ctx, t.TempDir())
		require.NoError(t, err)
	}
	require.NoError(t, faults.RunSandbox(ctx, t.Output(), t.Output(), program, "-test.v", "-test.run", "^"+t.Name()+"$",
		"-seed", fmt.Sprint(*seed), "-duration", duration.String(), "-binary", *binary, fmt.Sprint("-extended=", *isExtended)))
}

// planCommands returns the `reshard` commands of one move away from the key that starts with firstKeyColumn.
func planCommands(random *rand.Rand, firstKeyColumn string) []string {
	key := "customer_id"
	if firstKeyColumn == key {
		key = "tenant_id,account_id"
	}
	commands := []string{
		fmt.Sprintf("start --wait --allow-broken-traffic --assume-unique all --assume-colocated all --shards %d --key %s", 2+random.IntN(2), key),
	}
	for range 3 {
		commands = append(commands, fmt.Sprintf("cutover --percent %d", 20+random.IntN(81)),
			chooseElement(random, "verify", "rollback", "rollback", "resync"))
	}
	return append(commands, chooseElement(random, []string{"cutover --percent 70", "abort"}, []string{"cutover", "retire --yes"})...)
}

// addOptions chooses the lookup indexes of a move, and whether its backfill is slow enough to replace its snapshots.
func addOptions(random *rand.Rand, commands []string) []string {
	commands[0] += chooseElement(random, "", " --lookup names.name", " --lookup counters.id --lookup pairs.id")
	throttle := chooseElement(random, "throttle --reset", "throttle --max-snapshot-age 1s --min-rate 400KB --max-rate 400KB")
	return append([]string{throttle}, commands...)
}

// runMove runs a move with faults, and then deletes the closed layout without faults.
func runMove(ctx context.Context, i *injector, commands []string, logEvent func(string)) error {
	cluster := i.cluster
	stop, injectorResult := make(chan struct{}), make(chan error)
	go func() { injectorResult <- i.injectFaults(ctx, stop, logEvent) }()
	err := runCommands(ctx, cluster, logEvent, commands...)
	close(stop)
	if err := errors.Join(err, <-injectorResult); err != nil {
		return err
	}
	if err := checkEndedMove(ctx, cluster); err != nil {
		return err
	}
	return runCommands(ctx, cluster, logEvent, "cleanup --yes")
}

func runCommands(ctx context.Context, cluster *faults.Cluster, logEvent func(string), commands ...string) error {
	for _, command := range commands {
		logEvent("reshard " + command)
		commandCtx, cancel := context.WithTimeout(ctx, commandTimeout)
		_, err := cluster.RunCommand(commandCtx, strings.Fields("reshard "+command)...)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

// checkEndedMove requires that the closed layout refuses writes, and that no logical slot retains WAL on the serving one.
func checkEndedMove(ctx context.Context, cluster *faults.Cluster) error {
	closedDSNs, closedErr := cluster.ListPrimaryDSNs(ctx, tempcluster.LayoutRetired)
	servingDSNs, servingErr := cluster.ListOwnerDSNs(ctx)
	if err := errors.Join(closedErr, servingErr); err != nil {
		return err
	}
	for _, dsn := range closedDSNs {
		conn, err := pgx.Connect(ctx, dsn)
		if err != nil {
			return err
		}
		tag, _ := conn.Exec(ctx, "UPDATE public.wallets SET balance = 0") // The expected result is an error.
		if err := conn.Close(ctx); err != nil || tag.RowsAffected() > 0 {
			return errors.Join(err, fmt.Errorf("a closed shard updated %d rows", tag.RowsAffected()))
		}
	}
	slots, err := faults.QueryColumn[string](ctx, servingDSNs, "SELECT slot_name FROM pg_replication_slots WHERE slot_type = 'logical'")
	if len(slots) > 0 {
		return fmt.Errorf("the serving shards keep the slots %v after the move", slots)
	}
	return err
}

// logSlowestOperations asserts no limit, because these clients also wait for each other's locks.
func logSlowestOperations(t *testing.T, record *audit.Record) {
	operations := slices.SortedFunc(slices.Values(record.Operations), func(a, b *audit.Operation) int {
		return cmp.Compare(b.End-b.Start, a.End-a.Start)
	})
	for _, o := range operations[:min(len(operations), 10)] {
		t.Logf("from %.1f s to %.1f s: %s %s %s: %.100s", o.Start.Seconds(), o.End.Seconds(), o.Kind, o.Outcome, o.Code, o.SQL)
	}
}

// saveEvidence keeps the record and the nodes' logs if t has failed.
func saveEvidence(t *testing.T, cluster *faults.Cluster, record *audit.Record) {
	if !t.Failed() {
		return
	}
	directory := harness.CreateEvidenceDirectory(t)
	encoded, err := json.Marshal(record)
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, "record.json"), encoded, 0o600), cluster.SaveLogs(directory)))
}
