package bootstrap

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
)

func TestCompareCollations_RefusesAnotherTextOrder(t *testing.T) {
	t.Parallel()
	admin := postgrestest.StartServer(t).Connect(t)
	createShard := func(name, options string) drift.Shard {
		_, err := admin.Exec(t.Context(), "CREATE DATABASE "+name+" TEMPLATE template0 "+options)
		require.NoError(t, err)
		config := admin.Config()
		config.Database = name
		conn, err := pgx.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		defer conn.Close(t.Context())
		shard, err := drift.DescribeCollations(t.Context(), conn, name)
		require.NoError(t, err)
		return shard
	}
	shards := []drift.Shard{createShard("a", ""), createShard("b", ""), createShard("c", "LOCALE_PROVIDER icu ICU_LOCALE 'sv'")}
	require.NoError(t, compareCollations(shards[:1]))
	require.NoError(t, compareCollations(shards[:2]))
	require.ErrorContains(t, compareCollations(shards), `order of collation "default"`)
}
