package workflow_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestLookup_ApplierRequiresTheEntryOfConsecutiveRowsOnce(t *testing.T) {
	t.Parallel()
	const rowCount = 6000
	f := newLookupFixture(t)
	for _, shard := range f.layouts[1] {
		f.executeSQL(f.conns[shard], `CREATE SEQUENCE pgrekey.call_count; GRANT ALL ON pgrekey.call_count TO PUBLIC;
			ALTER FUNCTION pgrekey.require_lookup_entry RENAME TO uncounted_require;
			CREATE FUNCTION pgrekey.require_lookup_entry(bigint, integer, boolean) RETURNS boolean LANGUAGE sql
				AS $$ SELECT nextval('pgrekey.call_count'); SELECT pgrekey.uncounted_require($1, $2, $3) $$`)
	}
	// From one run of rows to the next, only the indexed value changes, or only the range.
	_, err := f.client.CopyFrom(t.Context(), pgx.Identifier{"events"}, []string{"id", "customer_id", "tenant_id", "total"},
		pgx.CopyFromSlice(rowCount, func(index int) ([]any, error) {
			return []any{1 + index/1000, 100 + index/200, 1 + (index+100)/200, 100 + index}, nil
		}))
	require.NoError(t, err)
	f.runRequest(shardmap.CommandCutover, 100)
	f.requireSuperset()
	callCount := 0
	for _, shard := range f.layouts[1] {
		var count int
		require.NoError(t, f.conns[shard].QueryRow(t.Context(), "SELECT last_value FROM pgrekey.call_count").Scan(&count))
		callCount += count
	}
	require.Less(t, callCount, rowCount*3/2, "calls for the indexes on id and customer_id")
}
