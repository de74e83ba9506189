package fence_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// The router takes a row outside the asserted ranges for a follower row, so the search must not return one that the shard owns.
func TestKeySearch_FailsIfTheShardGainsARangeDuringItsWait(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	s.requireCode("", s.conn, "CREATE TABLE public.orders (id bigserial PRIMARY KEY, customer_id bigint, tenant_id bigint)")
	tables, err := introspect.ReadTables(t.Context(), s.conn, []string{"currencies"})
	require.NoError(t, err)
	s.shardMap.Tables = tables
	for _, layout := range s.shardMap.ListLayouts() {
		layout.TableKeys[`"public"."orders"`] = layout.TableKeys[`"public"."invoices"`]
	}
	require.NoError(t, fence.InstallSchema(t.Context(), s.conn, s.shardMap, s.shardMap.Current.Shards[0]))
	writer, searcher := s.server.Connect(t), s.server.Connect(t)
	s.requireCode("", writer, fmt.Sprintf("INSERT INTO public.orders VALUES (1, %d, %d)", s.customerIDs[0], s.tenantIDs[1]))
	setMode := func(mode string, epoch int) {
		s.requireCode("", s.conn, fmt.Sprintf("SELECT pgrekey.set_mode('{%d}', '%s', 4 * %d + 3, NULL, %[3]d)", s.ranges[0], mode, epoch))
	}
	setMode("closed", installEpoch+1)
	s.requireCode("", writer, "SET "+postgres.RoutedSetting+" = on; BEGIN; DELETE FROM public.orders")
	searchErrors := make(chan error, 1)
	go func() {
		ranges := shardmap.NewRangeSet(s.shardMap.Move.Target.CountRanges(), s.ranges[1])
		_, err := searcher.PgConn().ExecParams(t.Context(), fence.FormatKeySearch(`"public"."orders"`), [][]byte{
			fmt.Append(nil, installEpoch+1), nil, fmt.Appendf(nil, "x%x", []byte(ranges)), []byte("orders_pkey"), []byte(`[["1"]]`), []byte(`["(1,1,1)"]`),
		}, nil, nil, nil).Close()
		searchErrors <- err
	}()
	require.Eventually(t, func() bool {
		var isWaiting bool
		err := s.conn.QueryRow(t.Context(), "SELECT pg_blocking_pids($1) <> '{}'", searcher.PgConn().PID()).Scan(&isWaiting)
		return err == nil && isWaiting
	}, time.Minute, 5*time.Millisecond)
	setMode("serving", installEpoch+2)
	s.requireCode("", writer, fmt.Sprintf("INSERT INTO public.orders VALUES (1, %d, %d); COMMIT", s.customerIDs[0], s.tenantIDs[0]))
	require.Equal(t, fence.CodeNotOwner, postgres.GetSQLState(<-searchErrors))
}
