package differential_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/test/harness"
)

var (
	groupCount = flag.Int("differential.groups", 14, "number of generated table groups in each cluster, at least 7")
	unitCount  = flag.Int("differential.units", 40, "number of statements or transactions for each table group after each step")
)

const (
	initialInsertCount = 10
	// After each step, these shares of the reads and writes must be free of a refusal, and succeed.
	minAcceptedPercent, minSuccessPercent = 85, 50
	// After each step, each feature and role needs this number of successful statements that return or change a row.
	minCoverageCount = 5
)

// rowErrorStates are the SQLSTATEs that one row can cause. If two rows of a write fail, SQL does not define which is reported.
var rowErrorStates = []string{"22012", "23502", "23503", "23505", "23514", "23001", "42501"}

type sessionPair struct{ reference, router *client }

// groupComparison compares the statements of several roles on generated table groups.
type groupComparison struct {
	*comparison
	// groups loses a group at its refusal or its first difference.
	groups         []*tableGroup
	sessionsByRole map[string]sessionPair
	renaming       renaming
	// coverageCounts is by the name of a feature or a role.
	coverageCounts map[string]int
	// canBeMoving is false if certainly no move runs, and canBeBetweenCuts if one layout certainly owns all rows.
	canBeMoving, canBeBetweenCuts bool
}

func TestRouter_MatchesPostgreSQLOnGeneratedSchemas(t *testing.T) {
	shorttest.SkipServerTest(t)
	t.Parallel()
	binary, err := harness.BuildBinary(t.Context(), t.TempDir())
	require.NoError(t, err)
	for seed := *firstSeed; seed < *firstSeed+*schemaCount; seed++ {
		t.Run(fmt.Sprint("gradual cuts, seed ", seed), func(t *testing.T) {
			startGroupComparison(t, binary, seed, gradualCutEdits).runMove(seed, "; cutover --percent 50", "")
		})
		t.Run(fmt.Sprint("single cut, seed ", seed), func(t *testing.T) {
			startGroupComparison(t, binary, seed, strings.NewReplacer()).runMove(seed, "", tempcluster.LayoutCurrent)
		})
	}
}

// runMove runs firstCut after the start of the move. ownerLayout is that of the resulting step.
func (c *groupComparison) runMove(seed uint64, firstCut, ownerLayout string) {
	c.insertInitialRows()
	c.runGroupStep(step{"sleep 0s", tempcluster.PhaseNone, tempcluster.LayoutCurrent})
	c.dropRefusedGroups()
	start := "start --wait --allow-broken-traffic " + strings.Join(listAssumptions(c.groups), " ")
	c.runGroupStep(step{start + firstCut, tempcluster.PhaseStreaming, ownerLayout})
	c.runGroupStep(step{"cutover", tempcluster.PhaseStreaming, tempcluster.LayoutTarget})
	c.runGroupStep(step{"verify; rollback", tempcluster.PhaseStreaming, tempcluster.LayoutCurrent})
	if seed%2 == 0 {
		c.runGroupStep(step{"cutover; retire --yes", tempcluster.PhaseRetired, tempcluster.LayoutCurrent})
	}
}

func listAssumptions(groups []*tableGroup) []string {
	arguments := []string{"--assume-unique", "all"}
	for _, group := range groups {
		for _, used := range group.features {
			if used.colocatedName != "" {
				arguments = append(arguments, "--assume-colocated", group.expandTemplate(used.colocatedName))
			}
		}
	}
	return arguments
}

func startGroupComparison(t *testing.T, binary string, seed uint64, schemaEdits *strings.Replacer) *groupComparison {
	g := newGenerator(seed)
	groups := g.generateGroups(*groupCount)
	g.sql = g.generateRolesSQL()
	t.Logf("key types %v", g.keyTypes)
	for _, group := range groups {
		group.sql = schemaEdits.Replace(group.sql)
		g.sql += group.sql
	}
	c := &groupComparison{
		comparison: startComparison(t, binary, g, listAssumptions(groups)), groups: groups,
		sessionsByRole: map[string]sessionPair{}, renaming: newRenaming(), coverageCounts: map[string]int{},
	}
	routerURL, err := url.Parse(c.routerDSN)
	require.NoError(t, err)
	for _, role := range roleNames {
		config := c.referenceConfig.Copy()
		config.User, config.Password, routerURL.User = role, rolePassword, url.UserPassword(role, rolePassword)
		c.sessionsByRole[role] = sessionPair{reference: c.connectConfig(config), router: c.openConnection(routerURL.String())}
	}
	return c
}

func (c *groupComparison) insertInitialRows() {
	for _, group := range slices.Clone(c.groups) {
		g := groupGenerator{c.generator, group}
		for index := range initialInsertCount {
			c.compareGroupUnit(group, roleNames[index%3],
				g.generateGroupStatement(g.generateParentInsert), g.generateGroupStatement(g.generateChildInsert))
		}
	}
}

// dropRefusedGroups drops the groups with a refusable feature that a refused plan names. Any other refusal fails the start.
func (c *groupComparison) dropRefusedGroups() {
	_, err := c.cluster.RunCommand(c.t.Context(), append([]string{
		"reshard", "plan", "--key", "tenant_id,account_id", "--shards", fmt.Sprint(newShardCount), "--allow-broken-traffic",
	}, listAssumptions(c.groups)...)...)
	for _, group := range slices.Clone(c.groups) {
		if err != nil && group.features[len(group.features)-1].isRefusable && strings.Contains(err.Error(), group.name) {
			c.compareGroupUnit(group, ownerRole, &statement{sql: group.expandTemplate("DROP TABLE {parent}, {child}, {audit} CASCADE")})
			c.removeGroup(group)
		}
	}
}

func (c *groupComparison) removeGroup(removed *tableGroup) {
	c.groups = slices.DeleteFunc(c.groups, func(group *tableGroup) bool { return group == removed })
	require.NotEmpty(c.t, c.groups)
}

func (c *groupComparison) runGroupStep(current step) {
	c.canBeMoving = current.expectedPhase != tempcluster.PhaseNone
	c.canBeBetweenCuts = c.canBeMoving
	result := make(chan error, 1)
	go func() { result <- c.runScript(current) }()
	for len(result) == 0 {
		c.compareRandomUnit(selectOne(c.generator.Rand, c.groups...))
	}
	require.NoError(c.t, <-result, current.script)
	c.canBeMoving, c.canBeBetweenCuts = current.expectedPhase == tempcluster.PhaseStreaming, current.ownerLayout == ""
	clear(c.outcomeCounts)
	clear(c.coverageCounts)
	for _, group := range slices.Clone(c.groups) {
		c.refreshParentIDs(group)
		for range *unitCount {
			c.compareRandomUnit(group)
		}
	}
	c.t.Logf("%d statements after %.30q: %v", c.totalCount, current.script, c.outcomeCounts)
	c.checkLowerBounds()
	c.compareContents(current.ownerLayout)
}

// refreshParentIDs forgets the ids that the parent does not have, so that most statements meet a row.
func (c *groupComparison) refreshParentIDs(group *tableGroup) {
	result := c.reference.readResult(c.t.Context(), &statement{sql: group.expandTemplate("SELECT id FROM {parent} ORDER BY id")})
	require.NoError(c.t, result.Err)
	group.parentIDs = group.parentIDs[:1]
	for _, row := range result.Rows {
		id, err := strconv.Atoi(string(row[0]))
		require.NoError(c.t, err)
		group.parentIDs = append(group.parentIDs, id)
	}
}

func (c *groupComparison) checkLowerBounds() {
	if c.t.Failed() {
		return // A group with a difference no longer covers its features.
	}
	totalCount, refusedCount := 0, 0
	for outcome, count := range c.outcomeCounts {
		if totalCount += count; !strings.HasPrefix(outcome, "equal ") {
			refusedCount += count
		}
	}
	assert.GreaterOrEqual(c.t, (totalCount-refusedCount)*100/totalCount, minAcceptedPercent, "percentage of accepted statements")
	assert.GreaterOrEqual(c.t, c.outcomeCounts["equal result"]*100/totalCount, minSuccessPercent, "percentage of successful statements")
	names := slices.Collect(maps.Keys(c.sessionsByRole))
	for _, required := range slices.Concat(featureAspects...) {
		names = append(names, required.name)
	}
	for _, name := range names {
		if name != auditorRole {
			assert.GreaterOrEqual(c.t, c.coverageCounts[name], minCoverageCount, "statements with rows for %q", name)
		}
	}
}

// compareContents compares each table through the router and, unless ownerLayout is empty, as its shards store it.
func (c *groupComparison) compareContents(ownerLayout string) {
	var shards []*client
	if ownerLayout != "" {
		dsns, err := c.cluster.ListPrimaryDSNs(c.t.Context(), ownerLayout)
		require.NoError(c.t, err)
		for _, dsn := range dsns {
			shard := c.openConnection(dsn)
			defer shard.Close(c.t.Context())
			require.NoError(c.t, shard.Exec(c.t.Context(), "SET TimeZone = 'UTC'").Close())
			shards = append(shards, shard)
		}
	}
	for _, name := range []string{"{parent}", "{child}", "{audit}"} {
		for _, group := range slices.Clone(c.groups) {
			read := &statement{sql: group.expandTemplate("SELECT * FROM " + name), mustBeRouted: true}
			if c.compareGroupUnit(group, auditorRole, read); shards != nil && slices.Contains(c.groups, group) {
				c.compareStoredRows(shards, read)
			}
		}
	}
}

func (c *groupComparison) compareStoredRows(shards []*client, read *statement) {
	expected := c.sessionsByRole[auditorRole].reference.readResult(c.t.Context(), read)
	stored := &pgconn.Result{FieldDescriptions: expected.FieldDescriptions}
	for _, shard := range shards {
		result := shard.readResult(c.t.Context(), read)
		require.NoError(c.t, errors.Join(expected.Err, result.Err))
		stored.Rows = append(stored.Rows, result.Rows...)
	}
	require.NoError(c.t, c.renaming.addRows(maskGeneratedValues(expected, auditorRole), maskGeneratedValues(stored, auditorRole)), read.sql)
	expectedAnswer, _ := c.reference.buildAnswer(expected, read)
	storedAnswer, _ := c.reference.buildAnswer(stored, read)
	require.Equal(c.t, expectedAnswer.Rows, storedAnswer.Rows, "the stored rows for %s", read.sql)
}

func (c *groupComparison) compareRandomUnit(group *tableGroup) {
	role := c.generator.selectText(roleNames[:len(roleNames)-1]...)
	c.compareGroupUnit(group, role, groupGenerator{c.generator, group}.generateGroupUnit()...)
}

// compareGroupUnit fails the test at a difference and removes group, so that one run reports the differences of all groups.
func (c *groupComparison) compareGroupUnit(group *tableGroup, role string, unit ...*statement) {
	if !slices.Contains(c.groups, group) {
		return
	}
	var executed []string
	for _, s := range unit {
		executed = append(executed, fmt.Sprintf("mode %d: %.900s %.40q", s.mode, s.sql, s.values))
		if err := c.compareGroupStatement(group, role, s); err != nil {
			c.t.Errorf("difference for role %s: %v\n%s\nschema:\n%s", role, err, strings.Join(executed, "\n"), group.sql)
			for _, session := range []*client{c.sessionsByRole[role].reference, c.sessionsByRole[role].router} {
				require.NoError(c.t, session.Exec(c.t.Context(), "ROLLBACK").Close())
			}
			c.removeGroup(group)
			return
		}
	}
}

// findFilterLimitation names the limitation of docs/sql.md that has caused err, or returns "".
// In a move, the condition that restricts a statement to its ranges reads the new key with the client's privileges.
func (c *groupComparison) findFilterLimitation(group *tableGroup, role string, s *statement, err error) string {
	canBeFiltered := c.canBeBetweenCuts && strings.HasPrefix(s.sql, "SELECT") ||
		c.canBeMoving && strings.HasPrefix(s.sql, "UPDATE") && strings.Contains(group.sql, "CREATE RULE")
	if err == nil || !canBeFiltered {
		return ""
	}
	if strings.Contains(s.sql, group.expandTemplate("{view}")) && group.hasFeature(keylessViewFeature) &&
		(isDeniedToGuest(role, err) || strings.Contains(err.Error(), "a view over a table with row-level security")) {
		return keylessViewFeature
	}
	return ""
}

// isRowError omits a missing privilege of the statement itself, which PostgreSQL reports before it reads any row.
func isRowError(err error) bool {
	serverError, isFound := errors.AsType[*pgconn.PgError](err)
	return isFound && slices.Contains(rowErrorStates, serverError.Code) &&
		(!strings.Contains(serverError.Message, "permission denied") || strings.Contains(serverError.Where, "PL/pgSQL function record_"))
}

func isDeniedToGuest(role string, err error) bool {
	return role == "guest" && err != nil && strings.Contains(err.Error(), "permission denied for table")
}

// observation is an answer without its generated values.
type observation struct {
	answer
	generated maskedRows
	rowCount  int64
	err       error
}

func (c *groupComparison) observeStatement(session *client, role string, s *statement) observation {
	result := session.readResult(c.t.Context(), s)
	generated := maskGeneratedValues(result, role)
	observed, err := session.buildAnswer(result, s)
	require.True(c.t, err == nil || observed.SQLState != "", "%s: %v", s.sql, err)
	return observation{observed, generated, result.CommandTag.RowsAffected(), err}
}

func (c *groupComparison) compareGroupStatement(group *tableGroup, role string, s *statement) error {
	c.totalCount++
	sessions := c.sessionsByRole[role]
	actual := c.observeStatement(sessions.router, role, s)
	refusal := cmp.Or(c.findRefusal(actual.err), c.findFilterLimitation(group, role, s, actual.err))
	if refusal != "" && !s.mustBeRouted {
		c.outcomeCounts[refusal]++
		expected := c.observeStatement(sessions.reference, role, buildRefusalSubstitute(s))
		require.Equal(c.t, expected.TransactionStatus, actual.TransactionStatus, s.sql)
		return nil
	}
	expected := c.observeStatement(sessions.reference, role, s)
	if expected.SQLState != actual.SQLState && isRowError(expected.err) && isRowError(actual.err) {
		c.outcomeCounts["error of another row"]++ // It counts as a refusal in the lower bounds.
		actual.SQLState = expected.SQLState
	}
	if !assert.ObjectsAreEqual(expected.answer, actual.answer) {
		return fmt.Errorf("\nexpected %.1500s\nactual   %.1500s", fmt.Sprint(expected.err, expected.answer),
			fmt.Sprint(actual.err, actual.answer))
	}
	if expected.err != nil {
		c.outcomeCounts["equal error "+expected.SQLState]++
		return nil //nolint:nilerr // Both servers have returned this error.
	}
	if strings.Contains(s.sql, group.name) { // Transaction control and SET do not count.
		c.outcomeCounts["equal result"]++
	}
	if expected.rowCount > 0 {
		c.coverageCounts[role]++
		for _, covered := range group.features {
			c.coverageCounts[covered.name]++
		}
	}
	return c.renaming.addRows(expected.generated, actual.generated)
}
