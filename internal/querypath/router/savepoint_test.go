package router_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// listWrites returns statements whose every execution changes the result of listRowsSQL, or that change the transaction's state.
func listWrites(first, second int64) []string {
	const incrementItem = "UPDATE items SET total = total + 1 WHERE id = 1 AND customer_id "
	return []string{
		fmt.Sprint(incrementItem, "= ", first), fmt.Sprint(incrementItem, "= ", second),
		fmt.Sprintf("%sIN (%d, %d)", incrementItem, first, second),
		fmt.Sprintf("UPDATE items SET customer_id = %d - customer_id, total = total + 1 WHERE id = 2", first+second),
		fmt.Sprintf("UPDATE orders SET id = id + 2 WHERE customer_id = %d", first),
		"UPDATE rates SET value = value + 1",
		"SET LOCAL work_mem = '5MB'",
	}
}

const (
	failedStepSchemaSQL = `CREATE TABLE rates (id integer PRIMARY KEY, value bigint); INSERT INTO rates VALUES (1, 0);
		CREATE TABLE orders (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL)`
	listRowsSQL = `SELECT concat_ws(' ', (SELECT value FROM public.rates), item) FROM (
		SELECT items::text FROM public.items UNION ALL SELECT orders::text FROM public.orders) AS all_rows(item)`
)

// generateTransaction returns the statements between BEGIN and COMMIT.
func generateTransaction(random *rand.Rand, writes []string) (statements []string) {
	var openNames []string
	for range 7 {
		switch choice := random.IntN(10); {
		case choice < 6:
			statements = append(statements, writes[random.IntN(len(writes))])
		case choice < 8 || len(openNames) == 0:
			openNames = append(openNames, []string{"a", "a", "b"}[random.IntN(3)])
			statements = append(statements, "SAVEPOINT "+openNames[len(openNames)-1])
		case choice < 9:
			statements, openNames = append(statements, "RELEASE "+openNames[len(openNames)-1]), openNames[:len(openNames)-1]
		default:
			statements = append(statements, "ROLLBACK TO "+openNames[len(openNames)-1])
		}
	}
	return statements
}

// comparedSession repeats on one server what the router's replies say about each statement.
type comparedSession struct {
	t                 *testing.T
	routed, reference *pgx.Conn
	history           []string
}

// runStatement reports whether sql has succeeded through the router.
func (s *comparedSession) runStatement(sql string) bool {
	ctx, cancel := context.WithTimeout(s.t.Context(), testTimeout)
	defer cancel()
	tag, err := s.routed.Exec(ctx, sql)
	s.history = append(s.history, fmt.Sprint(sql, " -> ", tag, err))
	switch {
	case err == nil:
		expectedTag, err := s.reference.Exec(ctx, sql)
		require.NoError(s.t, err, s.history)
		require.Equal(s.t, expectedTag, tag, s.history)
		return true
	case sql == "COMMIT": // The fault precedes the step, so even an unknown outcome is a rollback.
		executeSQL(s.t, s.reference, "ROLLBACK")
		return false
	case strings.HasPrefix(sql, "SAVEPOINT"): // The recovery must not discard the statements before it.
		executeSQL(s.t, s.reference, sql)
	}
	require.NotEmpty(s.t, postgres.GetSQLState(err), s.history)
	require.Error(s.t, tryExecute(s.t, s.reference, "SELECT 1 / 0"))
	return false
}

// runTransaction recovers from an error by the first ROLLBACK TO that succeeds, and always commits.
func (s *comparedSession) runTransaction(statements []string) {
	s.history = nil
	s.runStatement("BEGIN")
	for _, sql := range statements {
		if !s.runStatement(sql) && !s.runStatement("ROLLBACK TO a") && !s.runStatement("ROLLBACK TO b") {
			break
		}
	}
	s.runStatement("COMMIT")
}

func TestRun_TransactionEqualsOneServerAfterEachFailedStep(t *testing.T) {
	t.Parallel()
	for seed, code := range []string{"57014", fence.CodeFrozen, ""} {
		t.Run(cmp.Or(code, "lost connection"), func(t *testing.T) {
			t.Parallel()
			c := startClusterWithSchema(t, 2, 1, router.Options{}, failedStepSchemaSQL, "rates")
			shards, first, second := c.view.GetState().Map.Current.Shards, c.findCustomer(0), c.findCustomer(1)
			proxies := []*faultProxy{startFaultProxy(t, c.servers[0]), startFaultProxy(t, c.servers[1])}
			c.updateState(func(state *shardmap.State) {
				for index, shard := range shards {
					setPrimary(t, state, shard, proxies[index].address)
				}
			})
			s := &comparedSession{t: t, routed: c.connectTo(c.startRouter(c.view, router.Options{})), reference: c.connectTo(c.servers[2].Address)}
			for _, format := range []string{
				"INSERT INTO items (id, customer_id, tenant_id) VALUES (1, %[1]d, 1), (1, %[2]d, 1), (2, %[1]d, 1)",
				"INSERT INTO orders VALUES (1, %d, 1), (2, %d, 1)",
			} {
				require.True(t, s.runStatement(fmt.Sprintf(format, first, second)), s.history)
			}
			// runWithFault reports whether the transaction has reached the step.
			runWithFault := func(statements []string, proxy *faultProxy, stepNumber int64) bool {
				fault := &stepFault{code: code}
				fault.remainingCount.Store(stepNumber)
				proxy.fault.Store(fault)
				s.runTransaction(statements)
				proxy.fault.Store(nil)
				var rows []string
				for _, shard := range shards {
					for _, id := range queryColumn[string](t, c.admins[shard], "SELECT quote_literal(gid) FROM pg_prepared_xacts") {
						executeSQL(t, c.admins[shard], "ROLLBACK PREPARED "+id) // As an agent does without a decision.
					}
					rows = append(rows, queryColumn[string](t, c.admins[shard], listRowsSQL)...)
				}
				require.ElementsMatch(t, queryColumn[string](t, s.reference, listRowsSQL), rows,
					"step %d on shard %d has failed:\n%s", stepNumber, slices.Index(proxies, proxy), strings.Join(s.history, "\n"))
				return fault.remainingCount.Load() <= 0
			}
			writes := listWrites(first, second)
			for _, statements := range [][]string{
				{writes[0], "SAVEPOINT a", writes[2], writes[2], "SAVEPOINT a", "RELEASE a"},
				generateTransaction(rand.New(rand.NewPCG(uint64(seed), 0)), writes),
			} {
				for _, proxy := range proxies {
					stepNumber := int64(1)
					for runWithFault(statements, proxy, stepNumber) {
						stepNumber++
					}
					require.Greater(t, stepNumber, int64(len(statements)))
				}
			}
		})
	}
}
