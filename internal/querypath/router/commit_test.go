package router_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func formatAddition(customerID int64, amount int) string {
	return fmt.Sprintf("UPDATE items SET total = total + %d WHERE customer_id = %d AND id = 1;", amount, customerID)
}

// countOnAllShards sums a query of one number over the shards of both layouts.
func (c *cluster) countOnAllShards(sql string) (sum int) {
	for _, admin := range c.admins {
		sum += queryColumn[int](c.t, admin, sql)[0]
	}
	return sum
}

func TestRun_CrossShardWrites(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, targetShardCount, router.Options{})
	conn, first, second := c.openConnection(), c.findCustomer(0), c.findCustomer(1)
	runCase := func(name string, run func(t *testing.T), expectedTotals ...int) {
		t.Run(name, func(t *testing.T) {
			executeSQL(t, conn, "DELETE FROM items")
			executeSQL(t, conn, "INSERT INTO items (id, customer_id, tenant_id) VALUES (1, $1, 1), (1, $2, 1)", first, second)
			run(t)
			require.Equal(t, expectedTotals, queryColumn[int](t, conn, "SELECT total FROM items WHERE id = 1 ORDER BY customer_id = $1", second))
			require.Zero(t, c.countOnAllShards("SELECT count(*) FROM pg_prepared_xacts"))
		})
	}

	runCase("commit and rollback", func(t *testing.T) {
		executeSQL(t, conn, "BEGIN;"+formatAddition(first, 1)+formatAddition(second, 2))
		require.Equal(t, []int{3}, queryColumn[int](t, conn, "SELECT sum(total) FROM items"))
		require.Equal(t, []int{0}, queryColumn[int](t, c.openConnection(), "SELECT sum(total) FROM items"))
		executeSQL(t, conn, "COMMIT; BEGIN;"+formatAddition(first, 10)+formatAddition(second, 10)+"ROLLBACK")
	}, 1, 2)

	runCase("one statement", func(t *testing.T) {
		tag, err := conn.Exec(t.Context(), "UPDATE items SET total = 5")
		require.NoError(t, err)
		require.Equal(t, "UPDATE 2", tag.String())
		requireCode(t, "23514", tryExecute(t, conn, "UPDATE items SET total = CASE customer_id WHEN $1 THEN 7 ELSE -1 END", first))
	}, 5, 5)

	runCase("savepoints and settings reach a shard that joins later", func(t *testing.T) {
		executeSQL(t, conn, "BEGIN;"+formatAddition(first, 1)+"SET LOCAL app.amount = 7; SAVEPOINT a;"+formatAddition(second, 100)+"SAVEPOINT b")
		requireCode(t, "23514", tryExecute(t, conn, "UPDATE items SET total = total - 50"))
		executeSQL(t, conn, "ROLLBACK TO b")
		require.Equal(t, []int{101}, queryColumn[int](t, conn, "SELECT sum(total) FROM items"))
		executeSQL(t, conn, "ROLLBACK TO a; UPDATE items SET total = total + current_setting('app.amount')::int; RELEASE a; COMMIT")
	}, 8, 7)

	runCase("a deferred constraint fails on either participant", func(t *testing.T) {
		for _, customerID := range []int64{first, second} {
			executeSQL(t, conn, "BEGIN;"+formatAddition(first, 1)+formatAddition(second, 1))
			executeSQL(t, conn, "INSERT INTO items (id, customer_id, tenant_id, slot) VALUES (2, $1, 1, 1), (3, $1, 1, 1)", customerID)
			requireCode(t, "23505", tryExecute(t, conn, "COMMIT"))
		}
	}, 0, 0)

	runCase("a participant's connection is lost", func(t *testing.T) {
		executeSQL(t, conn, "BEGIN;"+formatAddition(first, 1)+formatAddition(second, 1))
		shard := c.view.GetState().Map.Current.Shards[1]
		executeSQL(t, c.admins[shard], "SELECT pg_terminate_backend($1, 10000)",
			c.waitForBackend(shard, "state = 'idle in transaction' AND backend_xid IS NOT NULL"))
		requireCode(t, "40001", tryExecute(t, conn, "COMMIT"))
	}, 0, 0)

	runCase("SET LOCAL ROLE", func(t *testing.T) {
		for _, admin := range c.admins {
			executeSQL(t, admin, "CREATE ROLE clerk; GRANT ALL ON public.items TO clerk; GRANT clerk TO "+c.servers[0].Credentials.ApplicationUser)
		}
		executeSQL(t, conn, "BEGIN; SET LOCAL ROLE clerk; UPDATE items SET total = 1; COMMIT")
		executeSQL(t, conn, "SET ROLE clerk")
		executeSQL(t, conn, "BEGIN; RESET ROLE; UPDATE items SET total = total + 1; COMMIT")
	}, 2, 2)

	runCase("a deadlock fails one transaction", func(t *testing.T) {
		holders, customerIDs := []*pgx.Conn{c.openConnection(), c.openConnection()}, []int64{first, second}
		var results []<-chan error
		for index, holder := range holders {
			executeSQL(t, holder, "BEGIN;"+formatAddition(customerIDs[index], 1))
		}
		for index, holder := range holders {
			results = append(results, executeAsync(t, holder, formatAddition(customerIDs[1-index], 1)+"COMMIT"))
		}
		codes := []string{postgres.GetSQLState(<-results[0]), postgres.GetSQLState(<-results[1])}
		require.Contains(t, codes, "40001")
		for index, code := range codes {
			if code != "" {
				require.Equal(t, "40001", code)
				executeSQL(t, holders[index], "ROLLBACK; UPDATE items SET total = total + 1")
			}
		}
	}, 2, 2)

	runCase("a split INSERT returns its rows in order", func(t *testing.T) {
		for modeIndex, mode := range []pgx.QueryExecMode{
			pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol,
		} {
			arguments, rows, ids := []any{mode, "happy"}, []string{}, []int{}
			for index := range 20 {
				ids = append(ids, 100*(modeIndex+1)+index)
				arguments, rows = append(arguments, index), append(rows, fmt.Sprintf("(%d, $%d, (1), /* ) */ 'values ($9)')", ids[index], index+2))
			}
			sql := "INSERT INTO items (id, customer_id, tenant_id, body) VALUES " + strings.Join(rows, ", ") +
				" ON CONFLICT (id, customer_id, tenant_id) DO NOTHING RETURNING id + length($1) - 5"
			require.Equal(t, ids, queryColumn[int](t, conn, sql, arguments...))
			executeSQL(t, conn, "DELETE FROM items WHERE id IN ($1, $2)", ids[3], ids[19])
			require.Equal(t, []int{ids[3], ids[19]}, slices.Sorted(slices.Values(queryColumn[int](t, conn, sql, arguments...))))
		}
	}, 0, 0)

	// Each transaction deletes the decisions of the earlier ones.
	for _, shard := range c.view.GetState().Map.Current.Shards {
		require.LessOrEqual(t, queryColumn[int](t, c.admins[shard], "SELECT count(*) FROM pgrekey.commit_decision")[0], 4)
	}

	t.Run("both layouts", func(t *testing.T) {
		c.startMove()
		tenantIDs := c.listTenants(3)[1:]
		executeSQL(t, conn, "INSERT INTO items (id, customer_id, tenant_id) VALUES (7, $1, $2), (7, $1, $3)", first, tenantIDs[0], tenantIDs[1])
		executeSQL(t, conn, "BEGIN")
		executeSQL(t, conn, incrementSQL, 7, first, tenantIDs[0])
		frozen := c.freezeTenant(tenantIDs[1])
		result := executeAsync(t, conn, incrementSQL, 7, first, tenantIDs[1])
		requireHeld(t, result)
		frozen.commitCut()
		require.NoError(t, <-result)
		executeSQL(t, conn, "COMMIT")
		require.Equal(t, []int{2, 2}, queryColumn[int](t, conn, "UPDATE items SET total = total + 1 WHERE id = 7 RETURNING total"))
		require.Equal(t, []int{4}, queryColumn[int](t, conn, "SELECT sum(total) FROM items WHERE id = 7"))
	})
}

func TestRun_ShardWithoutPreparedTransactions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})
	server := c.servers[1]
	executeSQL(t, server.Connect(t), "ALTER SYSTEM SET max_prepared_transactions = 0")
	require.NoError(t, server.Instance.Stop(t.Context()))
	postmaster, err := server.Instance.Start()
	require.NoError(t, err)
	require.NoError(t, server.Instance.WaitUntilReady(t.Context(), postmaster))

	conn := c.openConnection()
	err = tryExecute(t, conn, "INSERT INTO items (id, customer_id, tenant_id) VALUES (1, $1, 1), (1, $2, 1)",
		c.findCustomer(0), c.findCustomer(1))
	requireCode(t, "0A000", err)
	require.ErrorContains(t, err, "cannot prepare it")
	require.Empty(t, queryColumn[int](t, conn, "SELECT id FROM items"))
}

// BenchmarkRun_CrossShard measures one client on two shards without standbys.
func BenchmarkRun_CrossShard(b *testing.B) {
	c := startCluster(b, 2, 0, router.Options{})
	conn, first, second := c.openConnection(), c.findCustomer(0), c.findCustomer(1)
	executeSQL(b, conn, "INSERT INTO items (id, customer_id, tenant_id) VALUES (1, $1, 1), (1, $2, 1)", first, second)
	for name, customerID := range map[string]int64{"one shard": first, "two shards": second} {
		b.Run("transaction on "+name, func(b *testing.B) {
			for b.Loop() {
				executeSQL(b, conn, "BEGIN")
				executeSQL(b, conn, incrementSQL, 1, first, 1)
				executeSQL(b, conn, incrementSQL, 1, customerID, 1)
				executeSQL(b, conn, "COMMIT")
			}
		})
	}
	b.Run("read of two shards", func(b *testing.B) {
		for b.Loop() {
			executeSQL(b, conn, "SELECT total FROM items WHERE id = $1", 1)
		}
	})
	b.Run("COPY of 10,000 rows", func(b *testing.B) {
		for code := 0; b.Loop(); {
			_, err := conn.CopyFrom(b.Context(), pgx.Identifier{"codes"}, []string{"code", "customer_id", "tenant_id"},
				pgx.CopyFromSlice(10000, func(int) ([]any, error) {
					code++
					return []any{code, code, 1}, nil
				}))
			require.NoError(b, err)
		}
	})
}
