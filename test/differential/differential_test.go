// Package differential_test runs generated statements on one plain PostgreSQL and
// through a router of a real cluster, in every phase of a move, and compares the answers.
package differential_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/test/harness"
)

var (
	firstSeed      = flag.Uint64("differential.seed", 1, "seed of the first schema and its statements")
	schemaCount    = flag.Uint64("differential.schemas", 1, "number of schemas, each with its own cluster")
	statementCount = flag.Int("differential.statements", 4000, "minimum number of statements for each schema")
)

const (
	oldShardCount, newShardCount = 3, 4
	initialRowCount              = 500
	// recentStatementCount statements are printed with a difference.
	recentStatementCount = 12
	startCommand         = "start --allow-broken-traffic --assume-unique all --lookup id"
)

// step is a script of commands. Statements run while it does, and then in the state that it leaves.
type step struct {
	script, expectedPhase string
	// ownerLayout is empty if both layouts own rows.
	ownerLayout string
}

var abortSteps = []step{
	{"sleep 0s", tempcluster.PhaseNone, tempcluster.LayoutCurrent},
	{startCommand + "; pause", "copying", tempcluster.LayoutCurrent},
	{"resume;" + startCommand + " --wait", tempcluster.PhaseStreaming, tempcluster.LayoutCurrent},
	{"cutover --percent 40", tempcluster.PhaseStreaming, ""},
	{"cutover", tempcluster.PhaseStreaming, tempcluster.LayoutTarget},
	{"rollback; cutover --percent 70", tempcluster.PhaseStreaming, ""},
	{"abort", tempcluster.PhaseAborted, tempcluster.LayoutCurrent},
}

// retireSteps follow for every second seed. In the second move, both layouts have lookup indexes.
var retireSteps = []step{
	{"cleanup --yes;" + startCommand + " --wait; cutover; retire --yes", tempcluster.PhaseRetired, tempcluster.LayoutCurrent},
	{"cleanup --yes;" + startCommand + " --wait --key account_id; cutover --percent 60", tempcluster.PhaseStreaming, ""},
	{"abort", tempcluster.PhaseAborted, tempcluster.LayoutCurrent},
}

// partialSteps follow a re-key, whose lookup indexes they inherit. The first shard is replaced, and sources keep serving.
var partialSteps = []step{
	{startCommand + " --wait; cutover; retire --yes; cleanup --yes", tempcluster.PhaseRetired, tempcluster.LayoutCurrent},
	{"start --allow-broken-traffic --source-shards shard2_001 --shards 2; pause", "copying", tempcluster.LayoutCurrent},
	{"resume; cutover --percent 50", tempcluster.PhaseStreaming, ""},
	{"abort; cleanup --yes; run --allow-broken-traffic --source-shards shard2_000,shard2_002 --shards 1", tempcluster.PhaseStreaming, ""},
	{"retire --yes; cleanup --yes; start --allow-broken-traffic --add-shards 2; cutover --percent 60", tempcluster.PhaseStreaming, ""},
	{"rollback; cutover", tempcluster.PhaseStreaming, ""},
	{"retire --yes", tempcluster.PhaseRetired, tempcluster.LayoutCurrent},
}

// refusalPattern matches a row of the table of refusals in docs/sql.md.
var refusalPattern = regexp.MustCompile("(?m)^\\| `(\\w{5})` \\| `([^`]+)` \\|")

type comparison struct {
	t                 *testing.T
	cluster           *tempcluster.Cluster
	generator         *generator
	reference, router *client
	referenceConfig   *pgconn.Config
	routerDSN         string
	// documentedRefusals has the matches of refusalPattern.
	documentedRefusals [][]string
	recentStatements   []string
	// outcomeCounts is by "equal result", an equal SQLSTATE or a refusal.
	outcomeCounts map[string]int
	totalCount    int
}

func TestRouter_MatchesPostgreSQLThroughAMove(t *testing.T) {
	compareSchemas(t, abortSteps, retireSteps)
}

func TestRouter_MatchesPostgreSQLThroughPartialMoves(t *testing.T) {
	compareSchemas(t, partialSteps, nil)
}

// compareSchemas runs firstSteps for each seed, and then evenSteps for an even one.
func compareSchemas(t *testing.T, firstSteps, evenSteps []step) {
	shorttest.SkipServerTest(t)
	t.Parallel()
	binary, err := harness.BuildBinary(t.Context(), t.TempDir())
	require.NoError(t, err)
	for seed := *firstSeed; seed < *firstSeed+*schemaCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c, steps := startComparison(t, binary, newGenerator(seed), []string{"--assume-unique", "all"}), firstSteps
			if seed%2 == 0 {
				steps = slices.Concat(steps, evenSteps)
			}
			for range initialRowCount {
				c.compareStatement(c.generator.generateInitialInsert())
			}
			for _, current := range steps {
				c.runStep(current, *statementCount/len(steps))
			}
			t.Logf("key types %v; %d statements: %v", c.generator.keyTypes, c.totalCount, c.outcomeCounts)
			require.Greater(t, c.outcomeCounts["equal result"], c.totalCount*6/10)
		})
	}
}

func newGenerator(seed uint64) *generator {
	random := rand.New(rand.NewPCG(seed, 0))
	return &generator{Rand: random, schema: generateSchema(random)}
}

// startComparison creates g.sql on the reference and on a cluster. It passes clusterArguments to `cluster up`.
func startComparison(t *testing.T, binary string, g *generator, clusterArguments []string) *comparison {
	c := &comparison{t: t, generator: g, outcomeCounts: map[string]int{}}
	contract, err := os.ReadFile("../../docs/sql.md")
	require.NoError(t, err)
	c.documentedRefusals = refusalPattern.FindAllStringSubmatch(string(contract), -1)

	c.cluster, err = tempcluster.CreateCluster(tempcluster.ClusterOptions{
		Binary: binary, ShardCount: oldShardCount, ReplicaCount: 1, RouterCount: 1, Schema: c.generator.sql,
		ExtraArguments: clusterArguments,
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(c.generator.sql)
			harness.SaveLogs(t, c.cluster)
		}
		require.NoError(t, c.cluster.Destroy())
	})
	require.NoError(t, c.cluster.Start(t.Context()))
	status, err := c.cluster.GetClusterStatus(t.Context())
	require.NoError(t, err)
	c.routerDSN = status.Routers[0].DSN
	c.router = c.openConnection(c.routerDSN)

	server := postgrestest.StartServer(t)
	config := server.Connector.BuildConfig(server.Address, postgrestest.Database)
	config.RuntimeParams = map[string]string{}
	c.referenceConfig = &config.Config
	c.reference = c.connectConfig(c.referenceConfig)
	require.NoError(t, c.reference.Exec(t.Context(), c.generator.sql).Close())
	return c
}

func (c *comparison) openConnection(dsn string) *client {
	config, err := pgconn.ParseConfig(dsn)
	require.NoError(c.t, err)
	return c.connectConfig(config)
}

func (c *comparison) connectConfig(config *pgconn.Config) *client {
	conn, err := pgconn.ConnectConfig(c.t.Context(), config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return newClient(conn)
}

// runScript runs the commands of current, and waits for its phase.
func (c *comparison) runScript(current step) error {
	commands, err := experiment.ParseScript(current.script, newShardCount)
	for _, command := range commands {
		if err == nil && command.Arguments != nil {
			_, err = c.cluster.RunCommand(c.t.Context(), command.Arguments...)
		}
	}
	if err == nil {
		_, err = c.cluster.WaitForMoveStatus(c.t.Context(), func(status *tempcluster.MoveStatus) bool {
			return status.Phase == current.expectedPhase
		})
	}
	return err
}

func (c *comparison) runStep(current step, minStatementCount int) {
	c.compareStatement(&statement{sql: "RESET ALL"})
	c.compareStatement(c.generator.generateStatement(c.generator.generateHeldCursor))
	result := make(chan error, 1)
	go func() { result <- c.runScript(current) }()
	for len(result) == 0 {
		c.compareUnit()
	}
	require.NoError(c.t, <-result, current.script)
	for _, s := range c.generator.generateFetches() {
		c.compareStatement(s)
	}
	c.compareMigrations(current.expectedPhase)
	c.compareSchemaDumps()
	for lastCount := c.totalCount + minStatementCount; c.totalCount < lastCount; {
		c.compareUnit()
	}
	c.compareStatement(&statement{sql: "RESET ALL"})
	for _, compared := range c.generator.tables {
		read := &statement{sql: "SELECT * FROM " + compared.name, mustBeRouted: true}
		if expected := c.compareStatement(read); current.ownerLayout != "" {
			require.Equal(c.t, expected.Rows, c.readShards(current.ownerLayout, read), "the stored rows of %s after %s",
				compared.name, current.script)
		}
	}
	c.compareReferenceCopies(current)
	c.t.Logf("%d statements after %q", c.totalCount, current.script)
}

// readShards runs read on the primaries of layout, without a router.
func (c *comparison) readShards(layout string, read *statement) (rows []string) {
	dsns, err := c.cluster.ListPrimaryDSNs(c.t.Context(), layout)
	require.NoError(c.t, err)
	for _, dsn := range dsns {
		shard := c.openConnection(dsn)
		stored, err := shard.executeSQL(c.t.Context(), read)
		require.NoError(c.t, errors.Join(err, shard.Close(c.t.Context())))
		rows = append(rows, stored.Rows...)
	}
	slices.Sort(rows)
	return rows
}

func (c *comparison) compareUnit() {
	for _, s := range c.generator.generateUnit() {
		c.compareStatement(s)
	}
}

// findRefusal returns the documented message of err, or "".
func (c *comparison) findRefusal(err error) string {
	if refusal, isFound := errors.AsType[*pgconn.PgError](err); isFound {
		for _, match := range c.documentedRefusals {
			if refusal.Code == match[1] && strings.Contains(refusal.Message, match[2]) {
				return match[2]
			}
		}
	}
	return ""
}

// buildRefusalSubstitute returns a statement that has the effect of a refusal of s on the transaction.
func buildRefusalSubstitute(s *statement) *statement {
	if s.sql == "COMMIT" {
		return &statement{sql: "ROLLBACK"}
	}
	return &statement{sql: "SELECT 1 / 0"}
}

// compareStatement returns the router's answer. A refused statement has only the effect of an error on the reference.
func (c *comparison) compareStatement(s *statement) answer {
	ctx, isAlone := c.t.Context(), c.router.TxStatus() == 'I'
	actual, routerErr := c.router.executeSQL(ctx, s)
	c.totalCount++
	c.recentStatements = append(c.recentStatements[max(0, len(c.recentStatements)-recentStatementCount):],
		fmt.Sprintf("mode %d: %.900s %.40q %.200q: %v", s.mode, s.sql, s.values, s.copyInput, routerErr))
	if refusal := c.findRefusal(routerErr); refusal != "" && (!s.mustBeRouted || !isAlone) {
		c.outcomeCounts[refusal]++
		expected, _ := c.reference.executeSQL(ctx, buildRefusalSubstitute(s))
		require.Equal(c.t, expected.TransactionStatus, actual.TransactionStatus, strings.Join(c.recentStatements, "\n"))
		return actual
	}
	plain := *s
	plain.sql = cmp.Or(s.referenceSQL, s.sql)
	expected, referenceErr := c.reference.executeSQL(ctx, &plain)
	if outcome := "equal error " + expected.SQLState; referenceErr == nil {
		c.outcomeCounts["equal result"]++
	} else {
		c.outcomeCounts[outcome]++
		require.NotEmpty(c.t, expected.SQLState, referenceErr)
	}
	require.Equal(c.t, expected, actual, "%v\n%s", referenceErr, strings.Join(c.recentStatements, "\n"))
	return actual
}
