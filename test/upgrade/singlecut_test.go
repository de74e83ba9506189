package upgrade_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/test/harness"
)

// ticketSchema has a trigger that reads rows without comparing the new key.
const ticketSchema = `
CREATE TABLE tickets (customer_id bigint, tenant_id bigint, account_id bigint, number int, PRIMARY KEY (customer_id, tenant_id, account_id));
CREATE FUNCTION set_number() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN SELECT count(*) + 1 INTO NEW.number FROM tickets WHERE customer_id = NEW.customer_id; RETURN NEW; END';
CREATE TRIGGER set_number BEFORE INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION set_number();`

func TestUpgrade_RollsBackAPartlyCutMoveWithUnprovedCode(t *testing.T) {
	t.Parallel()
	harness.RunForEachRelease(t, func(t *testing.T, release string) {
		if release >= "0.5" {
			t.Skip("this release refuses the partial cut")
		}
		t.Parallel()
		for name, ending := range endings {
			t.Run(name, func(t *testing.T) { testUpgradeWithUnprovedCode(startFixture(t, release, 1), ending) })
		}
	})
}

func testUpgradeWithUnprovedCode(f *fixture, ending []string) {
	const ticketCount = 20
	executeSQL := func(format string, arguments ...any) int64 {
		status, err := f.GetClusterStatus(f.ctx)
		require.NoError(f.t, err)
		rowCount, err := f.executeOnShard(status.Routers[0].DSN, fmt.Sprintf(format, arguments...))
		require.NoError(f.t, err)
		return rowCount
	}
	f.StopLoad()
	executeSQL("BEGIN; SET LOCAL pgrekey.assume_colocated = set_number; %s COMMIT", ticketSchema)
	for id := range ticketCount {
		executeSQL("INSERT INTO tickets VALUES (%d, %[1]d, 1)", id)
	}
	f.runCommands(startMove+" --wait --assume-colocated set_number", "reshard cutover --percent 50")
	f.Cluster = f.WithBinary(binaryPath)
	f.runCommands("cluster down", "cluster up")

	for id := range ticketCount {
		executeSQL("BEGIN; DELETE FROM tickets WHERE customer_id = %d; INSERT INTO tickets VALUES (%[1]d, %d, 1); COMMIT", id, id+100)
		if id == 0 {
			status, err := f.GetMoveStatus(f.ctx)
			require.NoError(f.t, err)
			require.Zero(f.t, status.MovedRangeCount, "after the first write")
		}
	}
	require.Zero(f.t, f.runOnAllShards("SELECT FROM pg_proc WHERE proname ~ '_read_rows_|^skip_follower_row_|^is_row_skipped$'"))
	f.runCommands(ending...)
	require.EqualValues(f.t, ticketCount, executeSQL("SELECT number FROM tickets"))
	require.EqualValues(f.t, ticketCount, executeSQL("SELECT number FROM tickets WHERE number = 1 AND tenant_id >= 100"))
	f.requireHistory()
}
