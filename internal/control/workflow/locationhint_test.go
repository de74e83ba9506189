package workflow_test

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// locationFixture is a complete cutover without a lookup index on id. Customer 11 has rows on every new shard.
type locationFixture struct{ *lookupFixture }

func newLocationFixture(t *testing.T) locationFixture {
	f := locationFixture{newFixtureWithLookups(t, "events_pkey")}
	f.runRequest(shardmap.CommandCutover, 100)
	for _, shard := range f.layouts[1] {
		f.executeSQL(f.conns[shard], `CREATE SEQUENCE pgrekey.read_count; GRANT ALL ON pgrekey.read_count TO PUBLIC;
			ALTER FUNCTION pgrekey.assert_readable RENAME TO uncounted_assertion;
			CREATE FUNCTION pgrekey.assert_readable(bigint, integer, varbit) RETURNS boolean LANGUAGE plpgsql STABLE
				AS $$ BEGIN RETURN nextval('pgrekey.read_count') > 0 AND pgrekey.uncounted_assertion($1, $2, $3); END $$`)
	}
	return f
}

// countShardReads reads each of ids of customer 11, requires expectedRowCount rows for each, and returns the number of reads on the shards.
func (f locationFixture) countShardReads(ids []int64, expectedRowCount int) (readCount int) {
	f.t.Helper()
	for _, id := range ids {
		require.Len(f.t, f.listIDs("SELECT id FROM orders WHERE id = $1 AND customer_id = 11", id), expectedRowCount, "id %d", id)
	}
	for _, shard := range f.layouts[1] {
		var count int
		require.NoError(f.t, f.conns[shard].QueryRow(f.t.Context(),
			"SELECT nextval('pgrekey.read_count') - 1, setval('pgrekey.read_count', 1, false)").Scan(&count, nil))
		readCount += count
	}
	return readCount
}

func (f locationFixture) listIDs(sql string, arguments ...any) []int64 {
	f.t.Helper()
	rows, _ := f.client.Query(f.t.Context(), sql, arguments...)
	ids, err := pgx.CollectRows(rows, pgx.RowTo[int64])
	require.NoError(f.t, err)
	return ids
}

func TestLocationHints_SaveProbes(t *testing.T) {
	t.Parallel()
	f := newLocationFixture(t)

	// An absent row costs every probe once, and then one probe before the fan-out.
	require.Equal(t, 2*newShardCount, f.countShardReads([]int64{-404}, 0))
	require.Equal(t, 1+newShardCount, f.countShardReads([]int64{-404}, 0))
	f.executeSQL(f.client, "INSERT INTO orders VALUES (-404, 11, 20)")
	f.countShardReads([]int64{-404}, 1)
	require.Equal(t, 1, f.countShardReads([]int64{-404}, 1))

	// Each shard issues other residues, so earlier reads predict the shard of a new row. Otherwise a read would average two shards.
	const insertSQL = "INSERT INTO orders (customer_id, tenant_id) VALUES (11, $1) RETURNING id"
	var readCount int
	for range 2 {
		readCount = 0
		for index := range 100 {
			readCount += f.countShardReads(f.listIDs(insertSQL, 11+index%50), 1)
		}
	}
	require.Less(t, readCount, 150)

	// These values have no class in common. After a read-ahead on the last shard of the search, no read needs all shards.
	lastID := int64(0)
	f.waitUntil("a read-ahead has stored locations", func(*workflow.Status) bool {
		var ids []int64
		for tenantID := 11; tenantID <= 60; tenantID++ {
			lastID -= 1 << 20
			ids = append(ids, f.listIDs("INSERT INTO orders VALUES ($1, 11, $2) RETURNING id", lastID, tenantID)...)
		}
		f.countShardReads(ids[:20], 1)
		return !slices.ContainsFunc(ids[20:], func(id int64) bool { return f.countShardReads([]int64{id}, 1) == newShardCount })
	})
}
