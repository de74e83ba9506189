package router_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
	"github.com/pgrekey/pgrekey/internal/shard/twophase"
)

// directParticipant implements twophase.Participant on a connection that bypasses the routers.
type directParticipant struct {
	shard string
	conn  *pgx.Conn
	err   error
}

func (p *directParticipant) GetShard() string { return p.shard }
func (p *directParticipant) Receive() error   { return p.err }

func (p *directParticipant) Send(statements ...twophase.Statement) {
	p.err = nil
	for _, statement := range statements {
		var values [][]byte
		for _, argument := range statement.Arguments {
			values = append(values, []byte(argument))
		}
		if p.err == nil {
			p.err = p.conn.PgConn().ExecParams(context.Background(), statement.SQL, values, nil, nil, nil).Read().Err
		}
	}
}

// prepareOnShards runs sql on the first shardCount shards and prepares it. The first shard is the coordinator.
func (c *cluster) prepareOnShards(shardCount int, sql string) *twophase.Transaction {
	var participants []twophase.Participant
	for _, shard := range c.view.GetState().Map.Current.Shards[:shardCount] {
		executeSQL(c.t, c.admins[shard], "BEGIN; SET LOCAL search_path = public; SET LOCAL pgrekey.is_routed = on;"+sql)
		participants = append(participants, &directParticipant{shard: shard, conn: c.admins[shard]})
	}
	commit := twophase.NewTransaction(participants)
	require.NoError(c.t, commit.Prepare(nil, nil))
	return commit
}

func TestRun_LockHolderSeesWholeTransaction(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, 0, router.Options{HoldTimeout: testTimeout, BatchesEveryRead: true})
	shards := c.view.GetState().Map.Current.Shards
	const coordinatorIndex, committedIndex, preparedIndex, unrelatedIndex = 0, 1, 2, 3
	formatCondition := func(shardIndex, id int) string {
		return fmt.Sprintf(" WHERE id = %d AND tenant_id = 1 AND customer_id = %d", id, c.findCustomer(shardIndex))
	}
	for shardIndex := range shards {
		executeSQL(t, c.openConnection(), "INSERT INTO items VALUES (1, $1, 1), (2, $1, 1)", c.findCustomer(shardIndex))
	}
	readTotalSQL, total := "SELECT total FROM items"+formatCondition(preparedIndex, 1), 0
	// runCase runs lock while a transaction has committed on two shards and is prepared on a third.
	runCase := func(name string, lock func(conn *pgx.Conn), readSQL string) {
		t.Run(name, func(t *testing.T) {
			conn, commit := c.openConnection(), c.prepareOnShards(3, "UPDATE items SET total = total + 1 WHERE id = 1")
			total++
			require.NoError(t, commit.Decide())
			executeSQL(t, c.admins[shards[committedIndex]], commit.FormatCommit(shards[committedIndex]))
			lock(conn)
			result := startQuery(t, conn, readSQL, total)
			defer func() { require.NoError(t, <-result); executeSQL(t, conn, "ROLLBACK") }()
			defer executeSQL(t, c.admins[shards[preparedIndex]], commit.FormatCommit(shards[preparedIndex]))
			require.Never(t, func() bool { return len(result) > 0 }, heldDuration, pollInterval)
		})
	}
	runSQL := func(statements ...string) func(*pgx.Conn) {
		return func(conn *pgx.Conn) {
			for _, sql := range statements {
				executeSQL(t, conn, sql)
			}
		}
	}
	formatLock := func(shardIndex int) string {
		return "SELECT FROM items" + formatCondition(shardIndex, 1) + " FOR UPDATE"
	}
	formatUpdate := func(shardIndex, id int) string {
		return "UPDATE items SET total = total" + formatCondition(shardIndex, id)
	}

	runCase("a row lock on the coordinator", runSQL("BEGIN", formatLock(coordinatorIndex)), readTotalSQL)
	runCase("a row lock on another participant", runSQL("BEGIN", formatLock(committedIndex)), readTotalSQL)
	runCase("an autocommit update", runSQL(formatUpdate(committedIndex, 1)), readTotalSQL)
	runCase("a read on a pinned shard", runSQL("BEGIN", formatUpdate(preparedIndex, 2), formatLock(committedIndex)), readTotalSQL)
	runCase("a later snapshot", runSQL(formatUpdate(committedIndex, 1), "BEGIN ISOLATION LEVEL REPEATABLE READ"), readTotalSQL)
	runCase("a unique violation", func(conn *pgx.Conn) {
		requireCode(t, "23505", tryExecute(t, conn, "INSERT INTO items VALUES (1, $1, 1)", c.findCustomer(committedIndex)))
	}, readTotalSQL)
	runCase("a pipeline", func(conn *pgx.Conn) {
		var batch pgx.Batch
		batch.Queue(formatUpdate(committedIndex, 1))
		batch.Queue(formatUpdate(committedIndex, 2))
		require.NoError(t, conn.SendBatch(t.Context(), &batch).Close())
	}, readTotalSQL)

	t.Run("a transaction that has released no lock to the session does not hold it", func(t *testing.T) {
		commit := c.prepareOnShards(3, "UPDATE items SET total = total + 1 WHERE id = 1")
		requireOldTotal := func(lockedIndex int) {
			conn := c.openConnection()
			executeSQL(t, conn, formatUpdate(lockedIndex, 2))
			require.Equal(t, []int{total}, queryColumn[int](t, conn, readTotalSQL))
		}
		requireOldTotal(coordinatorIndex)
		require.NoError(t, commit.Decide())
		requireOldTotal(committedIndex)
		requireOldTotal(unrelatedIndex)
		require.Empty(t, commit.Finish())
	})
}

func TestRun_SilentCoordinatorHoldsOnlyLaterLockHolders(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{HoldTimeout: testTimeout})
	proxyAddress, isMuted := startProxy(t, c.servers[0].Address)
	c.updateState(func(state *shardmap.State) { setPrimary(t, state, state.Map.Current.Shards[0], proxyAddress) })
	earlier, later := c.openConnection(), c.openConnection()
	executeSQL(t, c.openConnection(), "INSERT INTO items VALUES (1, $1, 1), (1, $2, 1)", c.findCustomer(0), c.findCustomer(1))
	readTotalSQL := fmt.Sprint("SELECT total FROM items WHERE customer_id = ", c.findCustomer(1))
	for _, conn := range []*pgx.Conn{earlier, later} { // Any shard can describe a new statement.
		require.NoError(t, <-startQuery(t, conn, readTotalSQL, 0))
	}
	executeSQL(t, earlier, formatAddition(c.findCustomer(0), 0))
	time.Sleep(2 * time.Second) // The router cannot order the lock and the PREPARE more closely than the latency of its wait.
	commit := c.prepareOnShards(2, "UPDATE items SET total = 1")
	require.NoError(t, commit.Decide())
	executeSQL(t, later, formatAddition(c.findCustomer(0), 0))

	isMuted.Store(true)
	heldRead := startQuery(t, later, readTotalSQL, 1)
	require.NoError(t, <-startQuery(t, earlier, readTotalSQL, 0))
	requireHeld(t, heldRead)
	require.Empty(t, commit.Finish())
	require.NoError(t, <-heldRead)
}
