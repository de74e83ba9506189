package postgres_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

func TestCheckClusterName(t *testing.T) {
	t.Parallel()
	const managedName = "shard1_000-0123456789abcdef"
	require.NoError(t, postgres.CheckClusterName(managedName, "shard1_000"))
	require.ErrorContains(t, postgres.CheckClusterName(managedName, "shard1_001"), "shard shard1_001 reaches shard shard1_000")
}
