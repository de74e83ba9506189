package maintenance

import (
	"context"
	"errors"

	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// RestartInstances restarts the PostgreSQL instances of host, or of all hosts if it is empty.
// A shard has at most one replica down at a time, and ends with the primary that it had.
func (o *Operator) RestartInstances(ctx context.Context, host string) error {
	if host != "" {
		if err := o.checkHost(host); err != nil {
			return err
		}
	}
	isSelected := func(replica shardmap.Replica) bool { return host == "" || replica.Host == host }
	shards := o.listShards(func(group *shardmap.Group) bool { return host == "" || group.FindReplicaIndex(host) >= 0 })
	standbys := o.planStandbys(isSelected)
	return runOnShards(shards, func(shard string) error { return o.restartReplicas(ctx, shard, isSelected, standbys) })
}

// restartReplicas restarts the standbys first, which need a raised limit such as max_connections before their primary.
func (o *Operator) restartReplicas(ctx context.Context, shard string, isSelected func(shardmap.Replica) bool, standbys standbyPlan) error {
	group, err := o.waitForGroup(ctx, shard, o.ReadyTimeout, o.checkReady)
	if err != nil {
		return err
	}
	primary := group.GetPrimary()
	if isSelected(primary) {
		if err := o.checkSwitchable(ctx, shard); err != nil {
			return err
		}
	}
	for index, replica := range group.Replicas {
		if index != group.PrimaryIndex && isSelected(replica) {
			if err := o.restartStandby(ctx, group, index); err != nil {
				return err
			}
		}
	}
	if !isSelected(primary) {
		return nil
	}
	if err := o.switchToStandby(ctx, group, standbys); err != nil {
		return err
	}
	return o.switchPrimary(ctx, shard, primary.Host)
}

func (o *Operator) restartStandby(ctx context.Context, group *shardmap.Group, replicaIndex int) error {
	_, err := o.Store.UpdateGroup(ctx, group.Name, failover.SetRestartIndex(group.Term, &replicaIndex))
	if errors.Is(err, failover.ErrObsolete) {
		return errors.New("it has failed over meanwhile; repeat the command")
	} else if err != nil {
		return err
	}
	if _, err := o.waitForGroup(ctx, group.Name, o.ReadyTimeout, o.checkReady); err != nil {
		return err
	}
	o.reportProgress("%s: restarted the standby on %s", group.Name, group.Replicas[replicaIndex].Host)
	return nil
}
