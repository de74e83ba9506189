package router_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_AdvisoryLockOutlastsItsConnection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})
	first, second, customerID := c.openConnection(), c.openConnection(), c.findCustomer(1)
	executeSQL(t, first, "INSERT INTO items (id, customer_id, tenant_id) VALUES (1, $1, 1), (2, $1, 1)", customerID)
	shards := c.view.GetState().Map.Current.Shards

	// Shared locks do not block each other, and a cursor does not block its own transaction.
	executeSQL(t, second, "BEGIN; SELECT pg_advisory_xact_lock_shared(8);"+formatAddition(customerID, 0))
	runScript(t, first, slices.Concat(buildQueries("BEGIN; SELECT pg_advisory_xact_lock_shared(8); SELECT pg_advisory_xact_lock(9)"), script{
		&pgproto3.Parse{Query: fmt.Sprint("SELECT id FROM items WHERE customer_id = ", customerID)}, &pgproto3.Bind{DestinationPortal: "p"},
		&pgproto3.Execute{Portal: "p", MaxRows: 1}, &pgproto3.Sync{},
	}, buildQueries("DELETE FROM items WHERE id = 2", "COMMIT")))
	executeSQL(t, second, "COMMIT")
	require.Equal(t, []int{1}, queryColumn[int](t, second, "SELECT id FROM items"))

	executeSQL(t, first, "BEGIN; SELECT pg_advisory_xact_lock(7);"+formatAddition(customerID, 1))
	c.setShardStandbyNames(shards[1], "missing")
	commit := executeAsync(t, first, "COMMIT")
	c.waitForBackend(shards[1], "wait_event = 'SyncRep' AND query = 'COMMIT'")
	executeSQL(t, c.admins[shards[0]], "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND objid = 7")
	executeSQL(t, second, "BEGIN; SELECT pg_advisory_xact_lock(7)")
	var total int
	read := startAsync(func() error { return second.QueryRow(t.Context(), readSQL, 1, customerID, 1).Scan(&total) })
	requireHeld(t, read)
	c.setShardStandbyNames(shards[1], "")
	require.NoError(t, <-commit)
	require.NoError(t, <-read)
	require.Equal(t, 1, total)
}

func TestRun_SessionAdvisoryLockOutlastsItsConnection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})
	first, second, customerID := c.openConnection(), c.openConnection(), c.findCustomer(1)
	executeSQL(t, first, "INSERT INTO items (id, customer_id, tenant_id) VALUES (1, $1, 1)", customerID)
	shards := c.view.GetState().Map.Current.Shards

	// A lock that is released inside a transaction does not block its next holder.
	executeSQL(t, first, "BEGIN; SELECT pg_advisory_lock(7);"+formatAddition(customerID, 0)+"SELECT pg_advisory_unlock(7)")
	executeSQL(t, second, "SELECT pg_advisory_lock(7); TABLE items; SELECT pg_advisory_unlock(7)")
	executeSQL(t, first, "SELECT pg_advisory_lock(7); COMMIT")

	c.setShardStandbyNames(shards[1], "missing")
	write := executeAsync(t, first, formatAddition(customerID, 1))
	c.waitForBackend(shards[1], "wait_event = 'SyncRep' AND query = 'COMMIT'")
	executeSQL(t, c.admins[shards[0]], "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND objid = 7")
	executeSQL(t, second, "SELECT pg_advisory_lock(7)")
	executeSQL(t, second, "BEGIN ISOLATION LEVEL REPEATABLE READ")
	var total int
	read := startAsync(func() error { return second.QueryRow(t.Context(), readSQL, 1, customerID, 1).Scan(&total) })
	requireHeld(t, read)
	c.setShardStandbyNames(shards[1], "")
	require.NoError(t, <-write)
	require.NoError(t, <-read)
	require.Equal(t, 1, total)
}

// listPermutations returns every order of the bytes of steps.
func listPermutations(steps string) (orders []string) {
	if len(steps) == 1 {
		return []string{steps}
	}
	for index := range steps {
		for _, rest := range listPermutations(steps[:index] + steps[index+1:]) {
			orders = append(orders, steps[index:index+1]+rest)
		}
	}
	return orders
}

// The steps are the lock (L), a write on the second shard (W), another statement (O), a savepoint (S) and the rollback to it (R).
func TestRun_NextAdvisoryLockHolderWaitsForCommitInEveryOrder(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, `CREATE TABLE gates (); GRANT ALL ON gates TO PUBLIC;
		CREATE FUNCTION pass_gate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM gates; RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER pass_gate AFTER UPDATE ON items INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION pass_gate()`, "gates")
	shards, otherCustomerID, customerID := c.view.GetState().Map.Current.Shards, c.findCustomer(0), c.findCustomer(1)
	second, gate := c.openConnection(), c.servers[1].Connect(t)
	executeSQL(t, second, "INSERT INTO items (id, customer_id, tenant_id) VALUES (1, $1, 1), (1, $2, 1)", customerID, otherCustomerID)
	pointReadSQL := fmt.Sprint("SELECT total FROM items WHERE id = 1 AND customer_id = ", customerID)
	readers := []struct{ prologueSQL, readSQL string }{
		{"BEGIN; SELECT pg_advisory_xact_lock(7)", pointReadSQL},
		{"SELECT pg_advisory_lock(7)", pointReadSQL},
		{"BEGIN;" + pointReadSQL + " AND false FOR SHARE; SELECT pg_advisory_xact_lock(7)", pointReadSQL},
		{"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_advisory_xact_lock(7)", pointReadSQL},
		{"BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT pg_advisory_xact_lock(7)", "SELECT max(total) FROM items"},
		{"BEGIN; SELECT pg_advisory_xact_lock(7)", "SELECT max(total) FROM items"},
		{"BEGIN; SAVEPOINT s; SELECT pg_advisory_lock(7); ROLLBACK TO s", pointReadSQL},
	}
	expectedTotal := 0
	for _, function := range []string{"pg_advisory_xact_lock", "pg_advisory_xact_lock_shared", "pg_advisory_lock"} {
		for _, otherSQL := range []string{pointReadSQL, formatAddition(otherCustomerID, 0)} {
			statements := map[rune]string{
				'L': "SELECT " + function + "(7)", 'W': formatAddition(customerID, 1), 'O': otherSQL, 'S': "SAVEPOINT s", 'R': "ROLLBACK TO s",
			}
			for _, order := range listPermutations("LWOSR") {
				start, end := strings.Index(order, "S"), strings.Index(order, "R")
				if end < start || strings.Contains(order[start:end], "W") || strings.Contains(order[start:end], "L") && strings.Contains(function, "xact") {
					continue
				}
				expectedTotal++
				first, reader := c.openConnection(), readers[expectedTotal%len(readers)]
				executeSQL(t, first, "BEGIN")
				for _, step := range order {
					executeSQL(t, first, statements[step])
				}
				executeSQL(t, gate, "BEGIN; LOCK public.gates")
				commit := executeAsync(t, first, "COMMIT")
				c.waitForBackend(shards[1], "wait_event = 'relation'")
				executeSQL(t, c.admins[shards[0]], "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND objid = 7")
				executeSQL(t, second, reader.prologueSQL)
				var total int
				read := startAsync(func() error { return second.QueryRow(t.Context(), reader.readSQL).Scan(&total) })
				require.Eventually(t, func() bool {
					return len(read) > 0 || c.countOnAllShards("SELECT count(*) FROM pg_locks WHERE classid = 1380339290 AND NOT granted") > 0
				}, testTimeout, pollInterval)
				executeSQL(t, gate, "COMMIT")
				require.NoError(t, <-commit)
				require.NoError(t, <-read)
				require.Equal(t, expectedTotal, total, "%s with %s and %s, then %v", order, function, otherSQL, reader)
				executeSQL(t, second, "COMMIT; SELECT pg_advisory_unlock_all()")
				require.NoError(t, first.Close(t.Context()))
			}
		}
	}
}
