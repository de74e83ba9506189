package router_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/model/visibility"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
	"github.com/pgrekey/pgrekey/internal/shard/routerproof"
)

const (
	visibilityShardCount = 3
	initialBalance       = 1000000
	maxWriteDelay        = 2 * time.Second
	sumSQL               = "SELECT sum(total) FROM items"
	ratesSchemaSQL       = "CREATE TABLE rates (id bigint PRIMARY KEY, version bigint); INSERT INTO rates VALUES (1, 0)"
)

// createAccounts gives each shard the items 1 to itemCount, and returns their sum.
func (c *cluster) createAccounts(conn *pgx.Conn, itemCount int) (sum int) {
	executeSQL(c.t, conn, "DELETE FROM items")
	for shardIndex := range c.view.GetState().Map.Current.Shards {
		for id := range itemCount {
			executeSQL(c.t, conn, "INSERT INTO items VALUES ($1, $2, 1, $3)", id+1, c.findCustomer(shardIndex), initialBalance)
			sum += initialBalance
		}
	}
	return sum
}

// formatTransfer returns a transaction on item id of two adjacent shards.
func (c *cluster) formatTransfer(id, shardIndex int) string {
	shardCount := len(c.view.GetState().Map.Current.Shards)
	const format = "UPDATE items SET total = total + %d WHERE id = %d AND customer_id = %d;"
	return fmt.Sprintf(format+format, -1, id, c.findCustomer(shardIndex%shardCount), 1, id, c.findCustomer((shardIndex+1)%shardCount))
}

// startWriters repeats each transaction on its own connection until the returned function, which returns their number, is called.
func (c *cluster) startWriters(address string, transactions ...func(iteration int) string) (stopWriters func() int64) {
	var group errgroup.Group
	var commitCount atomic.Int64
	ctx, cancel := context.WithCancel(c.t.Context())
	for _, formatTransaction := range transactions {
		conn := c.connectTo(address)
		group.Go(func() error {
			for iteration := 0; ctx.Err() == nil; iteration++ {
				if err := tryExecute(c.t, conn, formatTransaction(iteration)); err != nil {
					return err
				}
				commitCount.Add(1)
			}
			return conn.Close(c.t.Context())
		})
	}
	return func() int64 {
		cancel()
		require.NoError(c.t, group.Wait())
		return commitCount.Load()
	}
}

func (c *cluster) listTransfers(writerCount int) (transactions []func(int) string) {
	for index := range writerCount {
		transactions = append(transactions, func(iteration int) string { return c.formatTransfer(index+1, index+iteration) })
	}
	return transactions
}

// preparePartly leaves a transaction as a router does that crashes after the decision: committed on shards[0], and prepared on shards[1].
// The returned function runs COMMIT PREPARED or ROLLBACK PREPARED.
func (c *cluster) preparePartly(shards []string, movesRows bool, statements ...string) (finish func(command string)) {
	shardMap := c.view.GetState().Map
	var proofs []string
	for _, shard := range shards {
		secret, err := routerproof.RegisterSecret(c.t.Context(), c.admins[shard], "cluster key", "shard")
		require.NoError(c.t, err)
		proofs = append(proofs, routerproof.ComputeProof(secret, routerproof.PurposeCommit, c.admins[shard].PgConn().PID()))
	}
	records := visibility.ListRecordArguments(shardMap, shards, proofs, movesRows)
	name := "'pgrekey:test:" + visibility.FormatLabel(shardMap, shards[0], movesRows) + "'"
	for index, end := range []string{"COMMIT", "PREPARE TRANSACTION " + name} {
		record := "SELECT pgrekey.record_authorized_commit('" + strings.Join(records[index], "', '") + "');"
		executeSQL(c.t, c.admins[shards[index]],
			"BEGIN; SET LOCAL search_path = public; SET LOCAL pgrekey.is_routed = on;"+statements[index]+record+end)
	}
	return func(command string) { executeSQL(c.t, c.admins[shards[1]], command+" PREPARED "+name) }
}

// startQuery's result is an error unless sql returns expected.
func startQuery(t testing.TB, conn *pgx.Conn, sql string, expected int) <-chan error {
	return startAsync(func() error {
		var actual int
		err := conn.QueryRow(t.Context(), sql).Scan(&actual)
		if err == nil && actual != expected {
			return fmt.Errorf("%s returned %d; expected %d", sql, actual, expected)
		}
		return err
	})
}

func TestRun_AtomicVisibilityUnderLoad(t *testing.T) {
	t.Parallel()
	const writerCount, iterationCount = 6, 60
	// Each subquery is a fragment of its own.
	const gatheredSumSQL = `SELECT (SELECT sum(total) FROM items) * (SELECT count(*) FROM codes) +
		(SELECT max(version) FROM items, rates) - (SELECT version FROM rates)`
	// It matches a row only if that is newer than the snapshot of the subquery.
	const gatheredDeleteSQL = "DELETE FROM codes c WHERE NOT EXISTS (SELECT FROM codes WHERE customer_id + 0 = c.customer_id) RETURNING 1"
	c := startClusterWithSchema(t, visibilityShardCount, 0, router.Options{}, ratesSchemaSQL, "rates")
	conn := c.openConnection()
	sum := c.createAccounts(conn, writerCount)
	executeSQL(t, conn, "INSERT INTO codes VALUES (0, $1, 1)", c.findCustomer(0))
	executeSQL(t, conn, "INSERT INTO reviews (customer_id, tenant_id) VALUES ($1, 0)", c.findCustomer(0))
	stopWriters := c.startWriters(c.startRouter(c.view, router.Options{}), append(c.listTransfers(writerCount),
		func(int) string { return "UPDATE rates SET version = version + 1" },
		func(iteration int) string {
			return fmt.Sprintf("DELETE FROM codes; INSERT INTO codes VALUES (0, %d, 1)", c.findCustomer(iteration%visibilityShardCount))
		},
		func(int) string {
			return fmt.Sprintf("INSERT INTO reviews (customer_id, tenant_id) VALUES (%d, 1), (%d, 1)",
				c.findCustomer(0), c.findCustomer(1))
		})...)
	defer func() { require.Greater(t, stopWriters(), int64(iterationCount)) }()

	for _, opening := range []string{"", "BEGIN", "BEGIN; SELECT FROM reviews WHERE tenant_id = 0 FOR UPDATE"} {
		executeSQL(t, conn, opening)
		lastVersion := 0
		for iteration := range iterationCount {
			require.Equal(t, []int{sum}, queryColumn[int](t, conn, sumSQL), opening)
			require.Len(t, queryColumn[int](t, conn, "SELECT code FROM codes"), 1, opening)
			if iteration%4 == 0 {
				require.Equal(t, []int{sum}, queryColumn[int](t, conn, gatheredSumSQL), opening)
				require.Empty(t, queryColumn[int](t, conn, gatheredDeleteSQL), opening)
			}
			require.Len(t, queryColumn[int](t, conn, "SELECT DISTINCT version FROM items, rates"), 1, opening)
			require.Zero(t, len(queryColumn[int](t, conn, "DELETE FROM reviews WHERE tenant_id = 1 RETURNING 1"))%2, opening)
			for shardIndex := range 2 * visibilityShardCount {
				customerID := c.findCustomer(shardIndex % visibilityShardCount)
				version := queryColumn[int](t, conn, "SELECT version FROM items, rates WHERE customer_id = $1", customerID)[0]
				require.GreaterOrEqual(t, version, lastVersion, "%s, iteration %d", opening, iteration)
				lastVersion = version
			}
		}
		executeSQL(t, conn, "COMMIT")
	}
	executeSQL(t, conn, "SET default_transaction_isolation = serializable")
	for range iterationCount {
		require.Equal(t, []int{sum}, queryColumn[int](t, conn, sumSQL))
	}
}

func TestRun_AtomicVisibility(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, targetShardCount, router.Options{}, ratesSchemaSQL, "rates")
	conn, shards, first, second := c.openConnection(), c.view.GetState().Map.Current.Shards, c.findCustomer(0), c.findCustomer(1)
	sum := c.createAccounts(conn, 1)
	prepareTransfer := func() func(string) {
		return c.preparePartly(shards, false, formatAddition(first, -1), formatAddition(second, 1))
	}
	requireHeldUntil := func(t *testing.T, result <-chan error, finish func(string)) {
		requireHeld(t, result)
		finish("COMMIT")
		require.NoError(t, <-result)
	}
	requirePromptWrites := func(t *testing.T) {
		for range 10 {
			startTime := time.Now()
			executeSQL(t, conn, "INSERT INTO reviews (customer_id, tenant_id) VALUES ($1, 1), ($2, 1)", first, second)
			require.Less(t, time.Since(startTime), maxWriteDelay)
		}
	}
	requireNoHolds := func(t *testing.T) {
		require.Zero(t, c.countOnAllShards("SELECT count(*) FROM pg_locks WHERE classid = 1380339280 AND mode = 'ShareLock'"))
	}

	t.Run("only statements on both shards wait for a transaction in doubt", func(t *testing.T) {
		finish := prepareTransfer()
		result := startQuery(t, c.openConnection(), sumSQL, sum)
		executeSQL(t, conn, readSQL, 1, second, 1)
		executeSQL(t, conn, "SELECT FROM items WHERE false")
		requirePromptWrites(t)
		requireHeldUntil(t, result, finish)
		requireNoHolds(t)
	})

	t.Run("a long result is discarded, and then streams without a hold", func(t *testing.T) {
		finish, reader := prepareTransfer(), c.openConnection()
		defer reader.PgConn().Conn().Close()
		requireHeldUntil(t, startAsync(func() error {
			rows, _ := reader.Query(t.Context(), "SELECT total, generate_series(1, 1000000000000) FROM items")
			rows.Next()
			return rows.Err()
		}), finish)
		requireNoHolds(t)
		requirePromptWrites(t)
	})

	t.Run("the hold of a paused router expires", func(t *testing.T) {
		executeSQL(t, c.admins[shards[0]], "SELECT pgrekey.hold_commits('{}')")
		requirePromptWrites(t)
		executeSQL(t, c.admins[shards[0]], visibility.ReleaseSQL)
	})

	t.Run("a read of a reference table waits for a write that another shard shows", func(t *testing.T) {
		const write = "SELECT pgrekey.begin_reference_write('leader'); UPDATE rates SET version = version + 1;"
		for index, opening := range []string{"", "BEGIN ISOLATION LEVEL REPEATABLE READ", "BEGIN;" + formatAddition(second, 0)} {
			executeSQL(t, conn, opening)
			finish := c.preparePartly(shards, false, write, write)
			sql := fmt.Sprint("SELECT version FROM items, rates WHERE customer_id = ", second)
			requireHeldUntil(t, startQuery(t, conn, sql, index+1), finish)
			executeSQL(t, conn, "COMMIT")
		}
	})

	t.Run("summaries bound the tags", func(t *testing.T) {
		for range 300 {
			executeSQL(t, conn, c.formatTransfer(1, 0))
		}
		var reports []string
		for _, shard := range shards {
			require.Less(t, queryColumn[int](t, c.admins[shard], "SELECT count(*) FROM pgrekey.commit_tag")[0], 300)
			reports = append(reports, queryColumn[string](t, c.admins[shard], "SELECT pgrekey.format_commit_report('{}')")...)
		}
		require.Equal(t, reports[0], reports[1])
	})

	t.Run("a shard has lost a commit", func(t *testing.T) {
		prepareTransfer()("ROLLBACK")
		sum--
		require.NoError(t, <-startQuery(t, conn, sumSQL, sum))
		finish := prepareTransfer()
		requireHeldUntil(t, startQuery(t, conn, sumSQL, sum), finish)
	})

	t.Run("a cut moves the committed part to a shard without its tags", func(t *testing.T) {
		tenantIDs := c.listTenants(3)[1:]
		executeSQL(t, conn, "INSERT INTO items VALUES (2, $1, $2, 1), (2, $3, $4, 1)", first, tenantIDs[0], second, tenantIDs[1])
		c.startMove()
		c.freezeTenant(tenantIDs[0]).commitCut()
		const format = "UPDATE items SET total = %d WHERE tenant_id = %d;"
		finish := c.preparePartly([]string{findKeyShard(c.target, tenantIDs[0]), shards[1]}, false,
			fmt.Sprintf(format, 0, tenantIDs[0]), fmt.Sprintf(format, 2, tenantIDs[1]))
		result := startQuery(t, conn, sumSQL+" WHERE id = 2", 2)
		requireHeld(t, result)
		next := c.buildNextMap()
		next.Move.EverMoved = slices.Clone(next.Move.Moved)
		c.publishMap(next)
		c.freezeTenant(tenantIDs[0]).commitCut()
		requireHeldUntil(t, result, finish)
	})
}

// A row leaves shard 0 for shard 2 in a transaction that is in doubt, and then moves on to shard 1.
func TestRun_RowIsSeenOnceAfterMovingThroughAThirdShard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0, router.Options{})
	conn, shards := c.openConnection(), c.view.GetState().Map.Current.Shards
	executeSQL(t, conn, insertSQL, 1, c.findCustomer(0), 1)
	finish := c.preparePartly([]string{shards[2], shards[0]}, true,
		fmt.Sprintf("INSERT INTO items VALUES (1, %d, 1);", c.findCustomer(2)), "DELETE FROM items;")
	executeSQL(t, conn, "UPDATE items SET customer_id = $1 WHERE customer_id = $2", c.findCustomer(1), c.findCustomer(2))
	sql := fmt.Sprintf("SELECT count(*) FROM items WHERE customer_id IN (%d, %d)", c.findCustomer(0), c.findCustomer(1))
	result := startQuery(t, conn, sql, 1)
	requireHeld(t, result)
	finish("COMMIT")
	require.NoError(t, <-result)
}

// Each retry of the held statement fails under a commit hold, before the step that releases it.
func TestRun_StatementHeldByAPreparedRowMoveKeepsItsConnections(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0, router.Options{})
	conn, shards := c.openConnection(), c.view.GetState().Map.Current.Shards
	admin := c.admins[shards[0]]
	executeSQL(t, conn, insertSQL, 1, c.findCustomer(0), 1)
	sql := fmt.Sprintf("SELECT count(*) FROM items WHERE customer_id IN (%d, %d)", c.findCustomer(0), c.findCustomer(1))
	require.NoError(t, <-startQuery(t, conn, sql, 1))
	backendPIDs := queryColumn[int](t, admin, "SELECT pid FROM pg_stat_activity WHERE usename = $1", conn.Config().User)
	require.NotEmpty(t, backendPIDs)
	finish := c.preparePartly([]string{shards[2], shards[0]}, true,
		fmt.Sprintf("INSERT INTO items VALUES (1, %d, 1);", c.findCustomer(2)), "DELETE FROM items;")

	result := startQuery(t, conn, sql, 0)
	time.Sleep(time.Second) // A commit hold only probes until the transaction has been prepared for 0.25 s.
	requireHeld(t, result)
	finish("COMMIT")
	require.NoError(t, <-result)
	require.Subset(t, queryColumn[int](t, admin, "SELECT pid FROM pg_stat_activity"), backendPIDs)
	require.Eventually(t, func() bool {
		tag, err := admin.Exec(t.Context(), "SELECT FROM pg_locks WHERE locktype = 'advisory' AND classid = 1380339280")
		return err == nil && tag.RowsAffected() == 0
	}, time.Minute, 10*time.Millisecond, "a pooled connection keeps the locks of the commit hold")
}

// BenchmarkRun_FanOutDuringCommits measures one client's sum over four shards, beside clients that commit transfers without a pause.
func BenchmarkRun_FanOutDuringCommits(b *testing.B) {
	c := startCluster(b, 4, 0, router.Options{})
	conn := c.openConnection()
	sum := c.createAccounts(conn, 8)
	for _, writerCount := range []int{0, 1, 8, 0} {
		b.Run(fmt.Sprint(writerCount, " writers"), func(b *testing.B) {
			stopWriters, wrongCount := c.startWriters(c.address, c.listTransfers(writerCount)...), 0
			for b.Loop() {
				if queryColumn[int](b, conn, sumSQL)[0] != sum {
					wrongCount++
				}
			}
			b.ReportMetric(float64(stopWriters())/b.Elapsed().Seconds(), "commits/s")
			b.ReportMetric(float64(wrongCount)/float64(b.N), "wrong/op")
		})
	}
}
