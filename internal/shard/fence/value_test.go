package fence_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

func drawTextQuery(t *rapid.T, maxDepth int) string {
	switch operator := rapid.SampledFrom([]string{"", "!", "&", "|", "<->", "<0>", "<16384>"}).Draw(t, "operator"); {
	case operator == "" || maxDepth == 0:
		return rapid.StringMatching(`'([a é(&:]|''|\\\\){1,4}'(:[*A-D]{1,3})?`).Draw(t, "operand")
	case operator == "!":
		return "!" + drawTextQuery(t, maxDepth-1)
	default:
		return "(" + drawTextQuery(t, maxDepth-1) + operator + drawTextQuery(t, maxDepth-1) + ")"
	}
}

func TestFormatValue_RestoresEveryTextQuery(t *testing.T) {
	t.Parallel()
	ctx, conn := t.Context(), postgrestest.StartServer(t).Connect(t)
	require.NoError(t, fence.InstallSchema(ctx, conn, &shardmap.Map{Current: &shardmap.Layout{Shards: []string{"only"}}}, "only"))
	requireRestored := func(t require.TestingT, text string) {
		var expected, actual []byte
		const query = "SELECT tsquerysend($1::text::tsquery), tsquerysend(pgrekey.format_value($1::tsquery)::tsquery)"
		require.NoError(t, conn.QueryRow(ctx, query, text).Scan(&expected, &actual))
		require.Equal(t, expected, actual)
	}
	requireRestored(t, strings.Repeat("a | ", 3000)+strings.Repeat("b", 2046))
	rapid.Check(t, func(t *rapid.T) { requireRestored(t, drawTextQuery(t, 5)) })
}
