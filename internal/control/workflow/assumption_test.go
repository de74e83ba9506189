package workflow_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

// The statements on the table members of newAssumptionFixture.
const (
	violateUniqueness = "UPDATE members SET email = 'A' WHERE id = 3"
	violateColocation = "UPDATE members SET sponsor_id = 1 WHERE id >= 10"
	repairUniqueness  = "UPDATE members SET email = 'c' WHERE id = 3"
	repairColocation  = "UPDATE members SET sponsor_id = NULL WHERE id >= 10"
	// otherTenantCount is the number of rows from id 10 on. Some are on another new shard than row 1.
	otherTenantCount = 12
)

func newAssumptionFixture(t *testing.T) *migrationFixture {
	f := &migrationFixture{fixture: newFixture(t, `CREATE TABLE members (id int, customer_id int, tenant_id int NOT NULL, email text,
			sponsor_id int, PRIMARY KEY (id, customer_id), CONSTRAINT sponsor FOREIGN KEY (sponsor_id, customer_id) REFERENCES members);
		CREATE UNIQUE INDEX by_email ON members (lower(email)); GRANT ALL ON members TO app`)}
	f.assumeColocated, f.client = []string{"sponsor"}, f.connectRouter(f.startRouter(f.store.view))
	f.executeSQL(f.oracle, "DROP INDEX by_email") // One server would refuse the violations.
	const insertSQL = "INSERT INTO members VALUES (%d, %d, %d, '%v')"
	first, second := f.findCustomer(0), f.findCustomer(1)
	f.run(fmt.Sprintf(insertSQL, 1, first, 1, "a"), fmt.Sprintf(insertSQL, 2, first, 1, "b"), fmt.Sprintf(insertSQL, 3, second, 3, "c"))
	for id := 10; id < 10+otherTenantCount; id++ {
		f.run(fmt.Sprintf(insertSQL, id, first, id, id))
	}
	return f
}

func (f *fixture) waitForViolationCount(expectedCount int) {
	f.t.Helper()
	f.waitUntil(fmt.Sprint(expectedCount, " violations are known"), func(*workflow.Status) bool {
		return len(f.getMap().Move.AssumptionCheck.Violations) == expectedCount
	})
}

func TestWorkflow_MovesNoRangeUntilTheAssumptionsHold(t *testing.T) {
	t.Parallel()
	f := newAssumptionFixture(t)
	f.run(violateUniqueness, violateColocation)
	_, err := f.workflow.CreatePlan(t.Context(), preflight.Request{
		ShardCount: newShardCount, KeyColumns: []string{"tenant_id"},
		AssumeUnique: []string{preflight.AssumeAll}, AssumeColocated: f.assumeColocated,
	})
	var refused *refusal.Error
	require.ErrorAs(t, err, &refused)
	causes := refused.GroupByCause()
	require.Len(t, causes, 2)
	require.Equal(t, fmt.Sprintf(`unique constraint "by_email" of table "public"."members": `+
		"row (id=1, customer_id=%d, tenant_id=1, lower(email)=a) on shard1_000 conflicts with "+
		"row (id=3, customer_id=%d, tenant_id=3, lower(email)=a) on shard1_001", f.findCustomer(0), f.findCustomer(1)),
		causes[0].Problems[0].Reason)
	require.Len(t, causes[1].Problems, otherTenantCount)
	f.run(repairUniqueness, repairColocation)

	// A violation that is copied also keeps the new shards from validating the foreign key.
	f.runWithoutAgents(func() {
		f.startMove()
		f.setPaused(true)
		f.run(violateColocation)
	})
	f.submitRequest(shardmap.CommandVerify, 0)
	f.setPaused(false)
	f.waitForViolationCount(otherTenantCount)
	f.run(repairColocation)
	f.waitForViolationCount(0)
	f.waitForRequest()
	f.runRequest(shardmap.CommandVerify, 0)

	// The second statement repairs one violation by causing another.
	for _, test := range [][2]string{{violateUniqueness, "row (id=1,"}, {"UPDATE members SET email = 'B' WHERE id = 3", "row (id=2,"}} {
		f.run(test[0])
		f.submitRequest(shardmap.CommandCutover, 100)
		require.Contains(t, f.waitForRequest(), test[1])
		require.Zero(t, f.getMap().Move.EverMoved.CountRanges())
	}
	f.run(repairUniqueness)
	f.runRequest(shardmap.CommandCutover, 100)
	f.requireLayoutsEqualOracle()
}

func TestWorkflow_AbortsWithAViolatedAssumption(t *testing.T) {
	t.Parallel()
	f := newAssumptionFixture(t)
	f.startMove()
	f.waitUntilStreaming()
	f.run(violateUniqueness, violateColocation)
	f.submitRequest(shardmap.CommandVerify, 0)
	require.Contains(t, f.waitForRequest(), "rows violate --assume-unique or --assume-colocated")
	f.waitForViolationCount(1 + otherTenantCount)
	f.runRequest(shardmap.CommandAbort, 0)
	const query = "SELECT members::text FROM members"
	require.ElementsMatch(t, f.queryTexts(f.oracle, query), f.queryTexts(f.client, query))
}
