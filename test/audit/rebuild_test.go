package audit_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/test/faults"
)

// rebuildTimeout bounds the waits for a failover and for the start of a rebuild. After it, the next fault is injected anyway.
const rebuildTimeout = 12 * time.Second

// chooseRebuildFault returns a fault that causes a rewind or a base backup of one of instances, and a second fault during it.
// At most one disk is lost or old. The primary is first in instances.
func (i *injector) chooseRebuildFault(instances []faults.Instance, logEvent func(string)) fault {
	c, primary, successor, lagging := i.cluster, instances[0], instances[1], instances[2]
	killProcesses := func(name string, selector faults.Selector) fault {
		return fault{"kill " + name, func() (faults.Heal, error) { return faults.Kill(selector) }}
	}
	wipeSuccessor := fault{"wipe " + successor.String(), c.GetInstanceDisk(successor).Wipe}
	first, rebuilt, source := wipeSuccessor, successor, primary
	var steps, secondFaults []fault
	if i.random.IntN(4) > 0 {
		first, rebuilt, source = fault{"replace the diverged " + primary.String(), func() (faults.Heal, error) {
			return nil, i.replaceDivergedPrimary(primary, successor, lagging)
		}}, primary, successor
		secondFaults = []fault{wipeSuccessor, {"restore the snapshot of " + successor.String(), c.GetInstanceDisk(successor).RestoreSnapshot}}
		if i.random.IntN(2) == 0 { // The watermark cannot advance, so the former primary needs a base backup beside its data.
			steps = []fault{
				{"keep the successor's WAL from " + lagging.Host, func() (faults.Heal, error) { return i.stopReplication(successor, lagging) }},
			}
		}
	}
	second := chooseElement(i.random, append(secondFaults,
		killProcesses("all of "+rebuilt.Host, c.SelectHost(rebuilt.Host)), killProcesses(source.String(), c.SelectInstance(source)))...)
	combined := fault{"during the rebuild " + second.name, func() (faults.Heal, error) {
		if waitUntil(func() bool { return c.GetInstanceDisk(rebuilt).HasFile("../staging") }) {
			time.Sleep(time.Duration(i.random.IntN(400)) * time.Millisecond)
			logEvent("the rebuild has begun")
		}
		return second.inject()
	}}
	for _, step := range slices.Backward(append(steps, first)) {
		combined = combineFaults(step, func() {}, combined)
	}
	return combined
}

// replaceDivergedPrimary takes a snapshot of successor, and then causes a failover from a primary
// that has acknowledged commits which lagging lacks, and unacknowledged ones which successor lacks too.
func (i *injector) replaceDivergedPrimary(primary, successor, lagging faults.Instance) (err error) {
	c := i.cluster
	i.snapshot = nil // A disk has only one snapshot.
	if err := c.GetInstanceDisk(successor).TakeSnapshot(); err != nil {
		return err
	}
	for _, standby := range []faults.Instance{lagging, successor} {
		heal, partitionErr := i.stopReplication(primary, standby)
		if partitionErr != nil {
			return partitionErr
		}
		defer func() { err = errors.Join(err, heal()) }()
		time.Sleep(400 * time.Millisecond)
	}
	// A running agent would restart the primary, whose longer WAL could win the election.
	resumeAgent, pauseErr := faults.Pause(faults.SelectNode(primary.Host))
	_, killErr := faults.Kill(c.SelectInstance(primary))
	waitUntil(func() bool {
		group := c.View.GetState().Groups[primary.Shard]
		return group == nil || group.HasPrimary() && group.GetPrimary().Host != primary.Host
	})
	return errors.Join(pauseErr, killErr, resumeAgent())
}

// stopReplication drops the packets between the PostgreSQL port of source and the host of standby.
func (i *injector) stopReplication(source, standby faults.Instance) (faults.Heal, error) {
	for _, replica := range i.cluster.View.GetState().Groups[source.Shard].Replicas {
		if replica.Host == source.Host {
			return i.cluster.Partition(faults.Link{From: []string{source.Host}, To: []string{standby.Host}, Port: replica.Port})
		}
	}
	return nil, faults.ErrNoTarget
}

// waitUntil reports whether condition became true within rebuildTimeout.
func waitUntil(condition func() bool) bool {
	for deadline := time.Now().Add(rebuildTimeout); time.Now().Before(deadline); time.Sleep(2 * time.Millisecond) {
		if condition() {
			return true
		}
	}
	return false
}

// logRecoveryCounts logs how often the nodes took each recovery path.
func logRecoveryCounts(t *testing.T, cluster *faults.Cluster) {
	paths, err := filepath.Glob(filepath.Join(cluster.DataDirectory, "*", "*.log"))
	require.NoError(t, err)
	counts := map[string]int{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for name, message := range map[string]string{
			"rewinds": "rewinding to the primary's history", "base-backups": "copying the primary",
			"refused-rewinds": "the standby has diverged, but no quorum", "etcd-rejoins": "joined etcd as a learner",
		} {
			counts[name] += bytes.Count(content, []byte(message))
		}
	}
	t.Logf("recovery paths: %v", counts)
}
