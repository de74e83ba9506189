package change_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// Each body is stored out of line, so each read of one is a scan of the index of the TOAST table.
func TestTable_HashScanReadsOnlyLargeValuesOfMatchingRows(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		ctx, conn := t.Context(), postgrestest.StartServer(t).Connect(t)
		_, err := conn.Exec(ctx, `BEGIN; SET search_path = public;
			CREATE TABLE documents (id int, body text); ALTER TABLE documents ALTER body SET STORAGE EXTERNAL;
			INSERT INTO documents SELECT id, repeat(letter, 10000) FROM generate_series(1, 100) AS id, unnest('{a,b}'::text[]) AS letter`)
		require.NoError(t, err)
		table := change.Table{
			QuotedName: "documents", Identity: []int{0, 1}, Columns: []catalog.Column{{Name: "id", TypeName: "int"}, {Name: "body", TypeName: "text"}},
		}
		countToastScans := func() (scanCount int) {
			require.NoError(t, conn.QueryRow(ctx, `SELECT pg_stat_get_xact_numscans(indexrelid) FROM pg_index
				WHERE indrelid = (SELECT reltoastrelid FROM pg_class WHERE relname = 'documents')`).Scan(&scanCount))
			return scanCount
		}
		initialCount := countToastScans()
		var hash, filterHash int64
		require.NoError(t, conn.QueryRow(ctx, table.FormatHashQuery(), 50, strings.Repeat("b", 10000)).Scan(&hash, &filterHash))
		tag, err := conn.Exec(ctx, table.FormatHashScan("\x00\x00"), []int64{hash}, []int64{filterHash})
		require.NoError(t, err)
		require.EqualValues(t, 1, tag.RowsAffected())
		readCount := countToastScans() - initialCount
		require.Positive(t, readCount)
		require.Less(t, readCount, 10, "only 2 of the 200 rows have the id 50")
	})
}
