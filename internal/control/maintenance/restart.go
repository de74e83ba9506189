package maintenance

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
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
	if err := o.checkLimits(ctx, group); err != nil {
		return err
	}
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

// checkLimits fails if the configuration lowers a limit that a standby needs. Each primary starts as a standby, so it keeps that limit too.
func (o *Operator) checkLimits(ctx context.Context, group *shardmap.Group) error {
	if len(group.Replicas) == 1 {
		return nil
	}
	lowered, err := queryColumn[string](ctx, o, group.Name, group.GetPrimary(), `SELECT name || ': ' || current_setting(name)
		FROM (SELECT DISTINCT ON (name) name, setting FROM pg_file_settings WHERE name = ANY ($1) ORDER BY name, seqno DESC) AS configured
		WHERE substring(setting FROM '^[1-9]\d*$')::bigint < current_setting(name)::bigint`, physical.StandbyLimitNames)
	if err == nil && len(lowered) > 0 {
		return fmt.Errorf("a limit of a replicated shard cannot be lowered; put %s in postgres.settings, and restart the agents",
			strings.Join(lowered, ", "))
	}
	return err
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
