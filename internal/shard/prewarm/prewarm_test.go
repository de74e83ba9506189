package prewarm_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/prewarm"
)

func TestLoadIndexes(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		conn := postgrestest.StartServer(t).Connect(t)
		execute := func(statements string) {
			_, err := conn.Exec(t.Context(), statements)
			require.NoError(t, err)
		}
		execute(`CREATE TABLE public.items AS SELECT id, -id AS code, repeat('x', 1000) FROM generate_series(1, 100000) AS id;
			CREATE UNIQUE INDEX ON public.items (id); CREATE INDEX ON public.items (code DESC NULLS LAST, id) INCLUDE (id) WHERE code < 0`)
		execute("VACUUM ANALYZE public.items")
		require.NoError(t, postgres.PrepareRestrictedRole(t.Context(), conn))
		countMissedBlocks := func() (blockCount int) {
			execute("SELECT pg_stat_force_next_flush()")
			execute("BEGIN")
			defer execute("COMMIT")
			execute(`SELECT (SELECT id FROM public.items WHERE id = n), (SELECT id FROM public.items WHERE code = -n AND code < 0)
				FROM generate_series(1, 100000, 500) AS n`)
			const query = `SELECT sum(pg_stat_get_xact_blocks_fetched(indexrelid) - pg_stat_get_xact_blocks_hit(indexrelid))
				FROM pg_index WHERE indrelid = 'public.items'::regclass`
			require.NoError(t, conn.QueryRow(t.Context(), query).Scan(&blockCount))
			return blockCount
		}
		const scan = "SET LOCAL enable_seqscan = off; SELECT count(repeat) FROM public.items WHERE ctid >= '(0,0)';"
		execute(scan + scan)
		coldCount := countMissedBlocks()
		execute(scan + scan)
		startTime := time.Now()
		require.NoError(t, prewarm.LoadIndexes(t.Context(), conn.Config()))
		t.Logf("400 lookups missed %d blocks without LoadIndexes, which took %s", coldCount, time.Since(startTime))
		require.Less(t, countMissedBlocks(), coldCount/10)
	})
}
