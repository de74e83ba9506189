package faults_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/test/faults"
)

// A fault that has no effect would let every other test pass.
func TestCluster_FaultsTakeEffectAndHeal(t *testing.T) {
	runScenario(t, faults.ClusterOptions{HasHostDisks: true}, func(f *fixture) {
		const delay, timeout = 150 * time.Millisecond, time.Second
		routers, primary := f.ListRouters(), f.getPrimary(f.shardA)
		link := faults.Link{From: routers[:1], To: []string{primary.Host}}
		for index, oneWayLink := range []faults.Link{link, link.Reverse()} {
			id := int64(2 * index)
			conn := f.openConnection(f.RouterDSNs[0])
			heal := f.requireFault(f.DropPackets(oneWayLink))
			require.False(t, f.tryStatement(conn, f.formatInsert(id), timeout), "the link %s carries packets", oneWayLink)
			require.True(t, f.tryStatement(f.openConnection(f.RouterDSNs[1]), f.formatInsert(id+1), waitTimeout), "the other router is affected")
			heal()
		}

		conn := f.openConnection(f.RouterDSNs[0])
		heal := f.requireFault(f.DelayPackets(delay, link, link.Reverse()))
		startTime := time.Now()
		require.True(t, f.tryStatement(conn, f.formatInsert(4), waitTimeout))
		require.GreaterOrEqual(t, time.Since(startTime), 2*delay)
		heal()

		writeFile := func(host string) error {
			return os.WriteFile(filepath.Join(f.Config.DataDirectory, host, "filler"), make([]byte, 64<<20), 0o600)
		}
		heal = f.requireFault(f.FillDisk(primary.Host))
		require.True(t, errors.Is(writeFile(primary.Host), syscall.ENOSPC))
		require.NoError(t, writeFile(f.ListInstances(f.shardA)[1].Host))
		heal()
		require.NoError(t, writeFile(primary.Host))
		f.waitUntilHealthy()
	})
}

func TestPause_RefusesToRunOutsideASandbox(t *testing.T) {
	t.Parallel()
	_, err := faults.Pause(faults.SelectAny())
	require.ErrorContains(t, err, "RunSandbox")
}
