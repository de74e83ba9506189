package fence_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

const (
	installEpoch  = 10
	freezeTimeout = time.Minute
)

// shard is the first of two old shards in a move, with one row in each of two ranges.
type shard struct {
	t        *testing.T
	server   *postgrestest.Server
	conn     *pgx.Conn
	shardMap *shardmap.Map
	// tenantIDs[i] is in ranges[i]. customerIDs[i] belongs on old shard i.
	tenantIDs, customerIDs [2]int64
	ranges                 [2]int
}

func findRange(layout *shardmap.Layout, value int64) int {
	return layout.FindRange(layout.TableKeys[`"public"."invoices"`].ComputeID([]uint64{keyspace.HashInteger(value)}))
}

func newShard(t *testing.T) *shard {
	t.Helper()
	server := postgrestest.StartServer(t)
	s := &shard{t: t, server: server, conn: server.Connect(t)}
	s.requireCode("", s.conn,
		`CREATE TABLE public.invoices (id bigint PRIMARY KEY, customer_id bigint, tenant_id bigint, total bigint DEFAULT 0);
		CREATE TABLE public.currencies (code text PRIMARY KEY)`)
	tables, err := introspect.ReadTables(t.Context(), s.conn, []string{"currencies"})
	require.NoError(t, err)
	current, err := placement.CreateUniformLayout(1, 2, []string{"customer_id"}, tables)
	require.NoError(t, err)
	target, err := placement.CreateUniformLayout(2, 2, []string{"tenant_id"}, tables)
	require.NoError(t, err)
	for value := int64(1); value < 100; value++ {
		s.customerIDs[current.RangeShards[findRange(current, value)]] = value
		s.tenantIDs[target.RangeShards[findRange(target, value)]] = value
	}
	s.shardMap = &shardmap.Map{Epoch: installEpoch, Tables: tables, Current: current, Move: &shardmap.Move{
		Target: target, Phase: shardmap.PhaseStreaming, Moved: shardmap.NewRangeSet(target.CountRanges()),
	}}
	require.NoError(t, fence.InstallSchema(t.Context(), s.conn, s.shardMap, current.Shards[0]))
	for index, tenantID := range s.tenantIDs {
		s.ranges[index] = findRange(target, tenantID)
		s.requireCode("", s.conn, fmt.Sprintf("INSERT INTO public.invoices VALUES (%d, %d, %d)", index, s.customerIDs[0], tenantID))
	}
	return s
}

// requireCode runs statements and checks their SQLSTATE, which is empty for success.
func (s *shard) requireCode(expected string, conn *pgx.Conn, statements string) {
	s.t.Helper()
	_, err := conn.Exec(s.t.Context(), statements)
	require.Equal(s.t, expected, postgres.GetSQLState(err), "%s: %v", statements, err)
}

// requireAccess checks the SQLSTATE of a read and of a write of the row in s.ranges[index] by a router at epoch.
func (s *shard) requireAccess(index int, epoch int64, readCode, writeCode string) {
	s.t.Helper()
	rangeSet := shardmap.NewRangeSet(s.shardMap.Move.Target.CountRanges(), s.ranges[index])
	s.requireCode(readCode, s.conn, fmt.Sprintf("SELECT pgrekey.assert_readable(%d, %d, NULL)", epoch, s.ranges[index]))
	s.requireCode(readCode, s.conn, fmt.Sprintf("SELECT pgrekey.assert_readable(%d, NULL, X'%x')", epoch, []byte(rangeSet)))
	s.requireCode(writeCode, s.conn, fmt.Sprintf("SELECT pgrekey.assert_writable(%d, %d, NULL)", epoch, s.ranges[index]))
	s.requireCode(writeCode, s.conn, formatRouterAssertion(epoch, s.ranges[index]))
}

func (s *shard) createCut(cutID int64, decision shardmap.Decision) *shardmap.Cut {
	return &shardmap.Cut{ID: cutID, Ranges: s.ranges[:1], Decision: decision, DecisionEpoch: cutID + 1}
}

func (s *shard) freezeRanges(cutID int64) error {
	_, err := fence.FreezeRanges(s.t.Context(), s.conn, s.createCut(cutID, shardmap.DecisionPending), freezeTimeout)
	return err
}

const updateFirstRow = "UPDATE public.invoices SET total = total + 1 WHERE id = 0"

func TestCut_ChangesWhatTheShardServes(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	s.requireAccess(0, installEpoch-1, fence.CodeNotOwner, fence.CodeNotOwner)
	s.requireAccess(0, installEpoch, "", "")
	s.requireCode("", s.conn, "SELECT pgrekey.assert_readable(10, NULL, NULL), pgrekey.assert_writable(10, NULL, NULL)")

	require.NoError(t, s.freezeRanges(11))
	s.requireAccess(0, installEpoch, "", fence.CodeFrozen)
	s.requireCode(fence.CodeFrozen, s.conn, updateFirstRow)
	s.requireCode(fence.CodeNotOwner, s.conn, "SELECT pgrekey.assert_writable(11, NULL, NULL)")

	require.NoError(t, fence.CloseRanges(t.Context(), s.conn, s.createCut(11, shardmap.DecisionPending)))
	s.requireAccess(0, 99, fence.CodeNotOwner, fence.CodeNotOwner)
	s.requireAccess(1, installEpoch, "", "")
	s.requireCode(fence.CodeNotOwner, s.conn, "DELETE FROM public.invoices")
	s.requireCode(fence.CodeNotOwner, s.conn, "SELECT pgrekey.assert_readable(99, NULL, NULL)")
	s.requireCode(fence.CodeMisplacedRow, s.conn, fmt.Sprintf("UPDATE public.invoices SET tenant_id = %d WHERE id = 1", s.tenantIDs[0]))

	// After a rollback the range is here again, but not for a router that missed both cuts.
	require.NoError(t, fence.ApplyDecision(t.Context(), s.conn, s.createCut(20, shardmap.DecisionCommitted)))
	s.requireAccess(0, 20, fence.CodeNotOwner, fence.CodeNotOwner)
	s.requireAccess(0, 21, "", "")
}

func TestCut_RefusesLateCommands(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	require.ErrorIs(t, s.freezeRanges(installEpoch-1), fence.ErrRefused, "a freeze of an earlier move")
	require.ErrorIs(t, fence.CloseRanges(t.Context(), s.conn, s.createCut(11, shardmap.DecisionPending)),
		fence.ErrRefused, "a close without a freeze")

	require.NoError(t, fence.ApplyDecision(t.Context(), s.conn, s.createCut(11, shardmap.DecisionAborted)))
	require.ErrorIs(t, s.freezeRanges(11), fence.ErrRefused, "a freeze after its abort")

	require.NoError(t, s.freezeRanges(12))
	frozen, err := fence.FindFrozenCut(t.Context(), s.conn)
	require.NoError(t, err)
	require.NoError(t, fence.ThawRanges(t.Context(), s.conn, frozen))
	require.ErrorIs(t, fence.CloseRanges(t.Context(), s.conn, frozen), fence.ErrRefused, "a close after a thaw")
	s.requireAccess(0, installEpoch, "", "")

	require.NoError(t, s.freezeRanges(13))
	require.NoError(t, fence.CloseRanges(t.Context(), s.conn, s.createCut(13, shardmap.DecisionPending)))
	require.NoError(t, fence.ThawRanges(t.Context(), s.conn, s.createCut(13, shardmap.DecisionPending)))
	require.NoError(t, fence.ApplyDecision(t.Context(), s.conn, s.createCut(12, shardmap.DecisionAborted)))
	require.NoError(t, fence.InstallSchema(t.Context(), s.conn, s.shardMap, s.shardMap.Current.Shards[0]))
	s.requireAccess(0, 99, fence.CodeNotOwner, fence.CodeNotOwner)
}

func TestFreeze_WaitsForWritersOfItsRangesOnly(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	writer, other := s.server.Connect(t), s.server.Connect(t)
	s.requireCode("", other, "BEGIN; UPDATE public.invoices SET total = 1 WHERE id = 1")
	for _, statement := range []string{updateFirstRow, "SELECT pgrekey.assert_writable(10, NULL, NULL)"} {
		s.requireCode("", writer, "BEGIN; "+statement)
		_, err := fence.FreezeRanges(t.Context(), s.conn, s.createCut(11, shardmap.DecisionPending), 20*time.Millisecond)
		require.ErrorIs(t, err, fence.ErrBlocked)
		s.requireCode("", writer, "COMMIT")
	}
	require.NoError(t, s.freezeRanges(11))
}

func TestFreeze_StopsWritersAtEveryIsolationLevel(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	var acknowledgedCount atomic.Int64
	var isStopped atomic.Bool
	var writers errgroup.Group
	for _, level := range []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"} {
		conn := s.server.Connect(t)
		writers.Go(func() error {
			for !isStopped.Load() {
				// The sleep makes the transaction's snapshot older than a freeze that precedes its write.
				_, err := conn.Exec(context.Background(),
					"BEGIN ISOLATION LEVEL "+level+"; SELECT pg_sleep(random() / 500); "+updateFirstRow+"; COMMIT")
				if code := postgres.GetSQLState(err); err == nil {
					acknowledgedCount.Add(1)
				} else if code != fence.CodeFrozen && code != "40001" {
					return err
				} else if _, err := conn.Exec(context.Background(), "ROLLBACK"); err != nil {
					return err
				}
			}
			return nil
		})
	}
	readTotal := func() (total int64) {
		require.NoError(t, s.conn.QueryRow(t.Context(), "SELECT total FROM public.invoices WHERE id = 0").Scan(&total))
		return total
	}
	for cutID := int64(11); cutID < 200 || acknowledgedCount.Load() == 0 && cutID < 10000; cutID++ {
		require.NoError(t, s.freezeRanges(cutID))
		frozenTotal := readTotal()
		time.Sleep(3 * time.Millisecond)
		require.Equal(t, frozenTotal, readTotal(), "a write committed to a frozen range")
		require.NoError(t, fence.ApplyDecision(t.Context(), s.conn, s.createCut(cutID, shardmap.DecisionAborted)))
		time.Sleep(3 * time.Millisecond)
	}
	isStopped.Store(true)
	require.NoError(t, writers.Wait())
	require.Positive(t, acknowledgedCount.Load())
	require.Equal(t, acknowledgedCount.Load(), readTotal())
}

func TestInstall_RefusesWhatAMoveCannotFollow(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	insertMisplacedRow := fmt.Sprintf("INSERT INTO public.invoices VALUES (2, %d, 1)", s.customerIDs[1])
	const changeReferenceTable = "INSERT INTO public.currencies VALUES ('EUR')"
	s.requireCode(fence.CodeMisplacedRow, s.conn, insertMisplacedRow)
	s.requireCode(fence.CodeRefusedStatement, s.conn, "TRUNCATE public.invoices")
	s.requireCode(fence.CodeRefusedStatement, s.conn, changeReferenceTable)
	s.requireCode("", s.conn, "PREPARE inlined AS SELECT pgrekey.find_range(2, id) FROM generate_series(0, 1) AS id; EXECUTE inlined")

	s.shardMap.Epoch, s.shardMap.Move.Phase = 20, shardmap.PhaseAborting
	require.NoError(t, fence.InstallSchema(t.Context(), s.conn, s.shardMap, s.shardMap.Current.Shards[0]))
	s.requireAccess(0, 99, fence.CodeNotOwner, fence.CodeNotOwner)
	s.requireCode(fence.CodeNotOwner, s.conn, "EXECUTE inlined")
	s.requireCode(fence.CodeNotOwner, s.conn, "SELECT pgrekey.find_range(2, 0)")
	s.requireCode(fence.CodeNotOwner, s.conn, "SELECT pgrekey.assert_writable(19, NULL, NULL)")
	s.requireCode(fence.CodeMisplacedRow, s.conn, insertMisplacedRow)
	s.requireCode("", s.conn, "SELECT pgrekey.assert_writable(20, NULL, NULL); "+updateFirstRow+"; "+changeReferenceTable)
}

func TestReleaseClosedRanges_AdmitsOnlyRoutersThatKnowTheMovedRanges(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	require.NoError(t, s.freezeRanges(11))
	require.NoError(t, fence.CloseRanges(t.Context(), s.conn, s.createCut(11, shardmap.DecisionPending)))
	require.NoError(t, fence.ReleaseClosedRanges(t.Context(), s.conn, s.shardMap.Move.Target.ID, 20))
	s.requireAccess(0, 20, fence.CodeNotOwner, fence.CodeNotOwner)
	s.requireAccess(1, 20, "", "")
	for _, function := range []string{"assert_readable", "assert_writable"} {
		s.requireCode(fence.CodeNotOwner, s.conn, fmt.Sprintf("SELECT pgrekey.%s(%d, NULL, NULL)", function, installEpoch))
		s.requireCode("", s.conn, fmt.Sprintf("SELECT pgrekey.%s(20, NULL, NULL)", function))
	}
}
