package workflow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/postgres/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/throttle"
	"github.com/pgrekey/pgrekey/internal/workflow"
)

func TestWorkflow_BackfillWaitsForTheStandbysOfItsSource(t *testing.T) {
	t.Parallel()
	// Each source has 56 MB of COPY data.
	const rowCount, rowBytes = 28000, 4000
	f := newFixture(t, formatInvoiceSchema(rowCount))
	countCopiedBytes := func(source string) (byteCount int64) {
		for _, shard := range f.layouts[1] {
			var shardBytes int64
			require.NoError(t, f.conns[shard].QueryRow(t.Context(),
				"SELECT coalesce(sum(byte_count), 0) FROM pgrekey.copy_progress WHERE source = $1", source).Scan(&shardBytes))
			byteCount += shardBytes
		}
		return byteCount
	}
	stalled, healthy := f.layouts[0][0], f.layouts[0][1]
	f.setThrottle(shardmap.Throttle{MaxRate: 2e6})
	f.startMove()
	f.waitUntil("the copy has begun", func(status *workflow.Status) bool { return f.isCopying(status) && countCopiedBytes(stalled) > 0 })
	admin := f.servers[stalled].Connect(t)
	postgrestest.SetStandbyNames(t, admin, "absent")
	earlierBytes := countCopiedBytes(stalled)

	f.setThrottle(shardmap.Throttle{MinRate: shardmap.UnlimitedRate})
	f.waitUntil("the other source is copied", func(*workflow.Status) bool {
		return countCopiedBytes(healthy) > rowCount*rowBytes*2/5 && countCopiedBytes(stalled) > throttle.WindowBytes*3/4
	})
	time.Sleep(time.Second)
	require.Less(t, countCopiedBytes(stalled), earlierBytes+throttle.WindowBytes*5/4)

	postgrestest.SetStandbyNames(t, admin, "")
	f.runRequest(shardmap.CommandVerify, 0)
}
