package router_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_SerializableWriteFailsAfterCutOfItsReads(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, targetShardCount, router.Options{})
	c.startMove()
	conn, tenantIDs := c.openConnection(), c.listTenants(6)
	writtenID := tenantIDs[0]
	for _, tenantID := range tenantIDs {
		executeSQL(t, conn, insertSQL, 1, 1, tenantID)
	}
	// runCase reads, lets the range of cutID move, and then commits, with a write if isWrite.
	runCase := func(read func(), cutID int64, isWrite bool) error {
		executeSQL(t, conn, "BEGIN ISOLATION LEVEL SERIALIZABLE")
		executeSQL(t, conn, readSQL, 1, 1, writtenID)
		read()
		c.freezeTenant(cutID).commitCut()
		if isWrite {
			executeSQL(t, conn, incrementSQL, 1, 1, writtenID)
		}
		return tryExecute(t, conn, "COMMIT")
	}
	readTenant := func(index int) func() { return func() { executeSQL(t, conn, readSQL, 1, 1, tenantIDs[index]) } }

	requireCode(t, "40001", runCase(readTenant(1), tenantIDs[1], true))
	requireCode(t, "40001", runCase(func() {
		executeSQL(t, conn, "SAVEPOINT a")
		executeSQL(t, conn, readSQL+" FOR SHARE", 1, 1, tenantIDs[2])
		executeSQL(t, conn, "ROLLBACK TO a")
	}, tenantIDs[2], true))
	require.NoError(t, runCase(readTenant(3), tenantIDs[3], false), "a transaction that only reads is no pivot")
	require.NoError(t, runCase(readTenant(4), tenantIDs[5], true), "the cut is of another range")
	require.Equal(t, []int{1}, queryColumn[int](t, conn, readSQL, 1, 1, writtenID))
}
