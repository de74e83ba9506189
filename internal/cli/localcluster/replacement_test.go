package localcluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The replaced standby is the only one that acknowledges, so commits wait during the handover of its vote.
func TestReplaceHost_OfTheOnlyStandby(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--replicas", "2")
	primary, standbys := cluster.getReplicas()
	cluster.addHost("spare")
	stopWriters := cluster.startStrictWriters()
	cluster.requireCommand("replace-host", "--host", standbys[0].Host, "--to", "spare")
	stopWriters()
	_, standbys = cluster.getReplicas()
	require.Equal(t, "spare", standbys[0].Host)
	require.NotContains(t, requireValue[string](t, primary.DSN, "SHOW synchronous_standby_names"), "_excluded")
	primary.takeOffline()
	waitUntil(t, "the successor is promoted", func() bool {
		isPrimary, err := queryValue[bool](standbys[0].DSN, waitTimeout, "SELECT NOT pg_is_in_recovery()")
		return err == nil && isPrimary
	})
	primary.bringOnline()
	cluster.requireConsistency()
}
