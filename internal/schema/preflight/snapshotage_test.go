package preflight

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestReport_CheckSnapshotAges(t *testing.T) {
	t.Parallel()
	sources := []SourceCost{{Shard: "hot", KeylessBytes: 1e12, TransactionsPerSecond: 11000, MaxSnapshotAge: 1e9}}
	var findings report
	findings.checkSnapshotAges(sources, shardmap.Throttle{MinRate: 12e6}.WithDefaults())
	require.Empty(t, findings.problems)
	findings.checkSnapshotAges(sources, shardmap.Throttle{MinRate: 10e6}.WithDefaults())
	require.ErrorContains(t, findings.getRefusal(), "one snapshot for 1100000000 transactions")
}
