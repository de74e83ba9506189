package workflow_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// addStandbys gives shard two synchronous standbys, each on a host with an agent, and returns the names of the hosts.
func (f *fixture) addStandbys(shard string) (hosts []string) {
	state := *f.store.view.GetState()
	group := *state.Groups[shard]
	state.Hosts, state.Groups = maps.Clone(state.Hosts), maps.Clone(state.Groups)
	for _, name := range []string{"first_standby", "second_standby"} {
		host, primaryHost := shard+"_"+name, state.Hosts[shard]
		f.servers[host] = f.servers[shard].StartStandby(f.t, name)
		address, _, err := net.SplitHostPort(f.servers[host].Address)
		require.NoError(f.t, err)
		state.Hosts[host] = &shardmap.Host{Name: host, Address: address, AgentPort: primaryHost.AgentPort}
		group.Replicas, hosts =
			append(slices.Clone(group.Replicas), shardmap.Replica{Host: host, Port: group.Replicas[0].Port}), append(hosts, host)
	}
	state.Groups[shard] = &group
	f.store.view.SetState(&state)
	for _, host := range hosts {
		f.startAgent(host)
	}
	postgrestest.SetStandbyNames(f.t, f.conns[shard], "ANY 1 (first_standby, second_standby)")
	f.waitForRowCount(f.conns[shard], "SELECT state FROM pg_stat_replication WHERE sync_state = 'quorum'", 2)
	return hosts
}

// countScannedRows returns the rows of the application's tables that ended sessions have read on the primary without an index.
func (f *fixture) countScannedRows(shard string) (rowCount int64) {
	conn := f.conns[shard]
	f.executeSQL(conn, "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE application_name = '"+
		bulkread.SessionName+"' AND state = 'idle'")
	f.executeSQL(conn, "SELECT pg_stat_force_next_flush()")
	require.NoError(f.t,
		conn.QueryRow(f.t.Context(), "SELECT sum(seq_tup_read) FROM pg_stat_user_tables WHERE schemaname = 'public'").Scan(&rowCount))
	return rowCount
}

func (f *fixture) countCopiedBytes(source string) (byteCount int64) {
	for _, shard := range f.layouts[1] {
		var shardBytes int64
		require.NoError(f.t, f.conns[shard].QueryRow(f.t.Context(),
			"SELECT coalesce(sum(byte_count), 0) FROM pgrekey.copy_progress WHERE source = $1", source).Scan(&shardBytes))
		byteCount += shardBytes
	}
	return byteCount
}

func TestWorkflow_ScansNoTableOfAServingPrimary(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		const rowCount = 3000
		f := newFixture(t, formatInvoiceSchema(rowCount)+formatEventSchema(rowCount))
		source := f.layouts[0][0]
		f.addStandbys(source)
		f.startMove()
		f.waitUntilStreaming()

		// The plan's samples are behind, and the second copy is like the first.
		f.restartAgent(source)
		f.readGeneration(source)
		stopWriters := f.startWriters(source, "SET enable_seqscan = off; UPDATE invoices SET total = total + 1 WHERE id = %d",
			fmt.Sprintf("INSERT INTO events VALUES (%d, %%d %%%% 37, 'new')", f.findCustomer(0)))
		earlierCount := f.countScannedRows(source)
		f.submitResynchronization([]string{source})
		f.waitUntil("the source is copied again", func(status *workflow.Status) bool { return findSource(status, source).Generation == 2 })
		f.runRequest(shardmap.CommandVerify, 0)
		stopWriters()
		require.Equal(t, earlierCount, f.countScannedRows(source))
		require.EqualValues(t, 2, f.readGeneration(source))
	})
}

func TestVerification_ReadsASecondStandbyAndRepeatsItsFailedChunk(t *testing.T) {
	t.Parallel()
	const rowCount, deletedIDInterval = 26000, 2000
	f := newFixture(t, formatInvoiceSchema(10))
	source := f.layouts[0][0]
	// That size gives source two sessions and an extra one. Each of its chunks has a row that the new layout will lack.
	f.executeSQL(f.conns[source], fmt.Sprintf(
		"INSERT INTO invoices SELECT id, %d, id %% 37, id, 0, create_body(id) FROM generate_series(11, %d) AS id", f.findCustomer(0), rowCount))
	second := f.servers[f.addStandbys(source)[1]].Connect(t)
	f.setThrottle(shardmap.Throttle{MinRate: shardmap.UnlimitedRate})
	f.startMove()
	f.waitUntilStreaming()
	f.corruptLayout(1, fmt.Sprintf("DELETE FROM invoices WHERE id %% %d = 0", deletedIDInterval))

	const extraSession = " FROM pg_stat_activity WHERE application_name = '" + bulkread.SessionName + "'"
	for _, terminatesSession := range []bool{false, true} {
		f.waitForRowCount(second, "SELECT state"+extraSession, 0)
		f.executeSQL(second, "SELECT pg_stat_reset()")
		f.setThrottle(shardmap.Throttle{MaxRate: 1000})
		f.submitRequest(shardmap.CommandVerify, 0)
		f.waitForRowCount(second, "SELECT state"+extraSession+" AND state = 'idle' AND query LIKE '%pg_last_wal_replay_lsn%'", 1)
		if terminatesSession {
			f.executeSQL(second, "SELECT pg_terminate_backend(pid, 10000)"+extraSession)
		}
		f.setThrottle(shardmap.Throttle{MinRate: shardmap.UnlimitedRate})
		mismatch := f.waitForRequest()
		for id := deletedIDInterval; id <= rowCount; id += deletedIDInterval {
			require.Contains(t, mismatch, fmt.Sprintf("row (id=%d, ", id))
		}
		if !terminatesSession {
			f.waitForRowCount(second, "SELECT relname::text FROM pg_statio_user_tables WHERE relname = 'invoices' AND toast_blks_hit > 0", 1)
		}
	}
}

func TestWorkflow_CopyContinuesOnAnotherServer(t *testing.T) {
	t.Parallel()
	const rowCount = 24000
	f, random := newFixture(t, formatInvoiceSchema(rowCount)), rand.New(rand.NewPCG(7, 0))
	source := f.layouts[0][0]
	hosts := f.addStandbys(source)
	waitForCopyFrom := func(role string) {
		f.writeUntil("the "+role+" is read", random, rowCount, func(status *workflow.Status) bool {
			return findSource(status, source).ScannedRole == role
		})
		earlierBytes := f.countCopiedBytes(source)
		f.writeUntil("the copy advances", random, rowCount, func(*workflow.Status) bool { return f.countCopiedBytes(source) > earlierBytes+1e6 })
		require.Equal(t, role, findSource(f.getStatus(), source).ScannedRole)
	}
	f.setThrottle(shardmap.Throttle{MaxRate: 1e6})
	f.startMove()
	waitForCopyFrom("standby")
	f.stopAgent[hosts[0]]()
	waitForCopyFrom("standby")
	require.NoError(t, f.servers[hosts[0]].Instance.Kill())
	waitForCopyFrom("primary") // Commits now depend on the other standby.

	f.setThrottle(shardmap.Throttle{MinRate: shardmap.UnlimitedRate})
	f.runRequest(shardmap.CommandVerify, 0)
	f.requireLayoutsEqualOracle()
	require.EqualValues(t, 1, f.readGeneration(source), "the copy started over")
}

func TestWorkflow_BackfillWaitsForTheStandbysOfItsSource(t *testing.T) {
	t.Parallel()
	// Each source has 56 MB of COPY data, of which its sessions can have maxConfirmedBytes waiting for the throttle.
	const rowCount, rowBytes, maxConfirmedBytes = 28000, 4000, 8 << 20
	f := newFixture(t, formatInvoiceSchema(rowCount))
	stalled, healthy := f.layouts[0][0], f.layouts[0][1]
	f.setThrottle(shardmap.Throttle{MaxRate: 2e6})
	f.startMove()
	f.waitUntil("the copy has begun", func(status *workflow.Status) bool { return f.isCopying(status) && f.countCopiedBytes(stalled) > 0 })
	admin := f.servers[stalled].Connect(t)
	postgrestest.SetStandbyNames(t, admin, "absent")
	earlierBytes := f.countCopiedBytes(stalled)

	f.setThrottle(shardmap.Throttle{MinRate: shardmap.UnlimitedRate})
	f.waitUntil("the other source is copied", func(*workflow.Status) bool { return f.countCopiedBytes(healthy) > rowCount*rowBytes*2/5 })
	time.Sleep(time.Second)
	require.Less(t, f.countCopiedBytes(stalled), earlierBytes+maxConfirmedBytes)

	postgrestest.SetStandbyNames(t, admin, "")
	f.runRequest(shardmap.CommandVerify, 0)
}
