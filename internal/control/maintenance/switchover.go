package maintenance

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	switchoverAttemptCount = 3
	// switchoverSpacing lets the held requests finish, so that none is held by two attempts in a row.
	switchoverSpacing = 500 * time.Millisecond
	// agentResponseTimeout is the time in which the primary's agent must start the election or give up.
	agentResponseTimeout = 5 * time.Second
)

var (
	errNoPrimary = errors.New("it has no primary")
	// errNotSwitched means that an attempt left the shard as it was, or with another primary than the target.
	errNotSwitched = errors.New("the switchover failed")
)

// SwitchShard makes the replica on targetHost the primary of shard.
// An empty targetHost selects the standby whose host has the fewest primaries.
func (o *Operator) SwitchShard(ctx context.Context, shard, targetHost string) error {
	state := o.View.GetState()
	group := state.Groups[shard]
	switch {
	case group == nil:
		return fmt.Errorf("the cluster has no shard %q; `pgrekey cluster status` lists the shards", shard)
	case group.Attachment != nil:
		return fmt.Errorf("shard %s is attached; switch its primary with the tool that manages its failover", shard)
	case targetHost == "":
		targetHost = state.ChooseStandbys([]string{shard})[shard]
	case group.FindReplicaIndex(targetHost) < 0:
		return fmt.Errorf("shard %s has no replica on host %q; `pgrekey cluster status` lists its hosts", shard, targetHost)
	}
	return o.switchShards(ctx, []string{shard}, map[string]string{shard: targetHost})
}

// SwitchHost moves every primary away from host, and lets none return to it by a failback.
func (o *Operator) SwitchHost(ctx context.Context, host string) error {
	if err := o.checkHost(host); err != nil {
		return err
	}
	for _, shard := range o.listShards(func(group *shardmap.Group) bool { return group.GetFailbackHost() == host }) {
		if _, err := o.Store.UpdateGroup(ctx, shard, failover.CancelFailback(host)); err != nil {
			return fmt.Errorf("shard %s: %w", shard, err)
		}
	}
	shards := o.listShards(func(group *shardmap.Group) bool { return group.GetPrimary().Host == host })
	return o.switchShards(ctx, shards, o.View.GetState().ChooseStandbys(shards))
}

// standbyPlan has, by shard, the host that takes over its primary.
type standbyPlan map[string]string

// planStandbys chooses for all selected primaries together. Concurrent choices for single shards would all find the same host least loaded.
func (o *Operator) planStandbys(isSelected func(primary shardmap.Replica) bool) standbyPlan {
	return o.View.GetState().ChooseStandbys(o.listShards(func(group *shardmap.Group) bool { return isSelected(group.GetPrimary()) }))
}

// switchToStandby moves the primary of group to its host in plan, or to another standby if the group has changed since.
func (o *Operator) switchToStandby(ctx context.Context, group *shardmap.Group, plan standbyPlan) error {
	targetHost := plan[group.Name]
	if index := group.FindReplicaIndex(targetHost); index < 0 || index == group.PrimaryIndex {
		targetHost = o.View.GetState().ChooseStandbys([]string{group.Name})[group.Name]
	}
	return o.switchPrimary(ctx, group.Name, targetHost)
}

// SpreadPrimaries gives the hosts equal numbers of each layout's primaries, as far as their replicas allow.
func (o *Operator) SpreadPrimaries(ctx context.Context) error {
	targetHosts := o.View.GetState().PlanSpread()
	return o.switchShards(ctx, o.listShards(func(group *shardmap.Group) bool { return targetHosts[group.Name] != "" }), targetHosts)
}

func (o *Operator) switchShards(ctx context.Context, shards []string, targetHosts map[string]string) error {
	if len(shards) == 0 {
		o.reportProgress("No primary has to move.")
	}
	return runOnShards(shards, func(shard string) error { return o.switchPrimary(ctx, shard, targetHosts[shard]) })
}

// switchPrimary returns when the primary is on targetHost and every replica is ready again.
func (o *Operator) switchPrimary(ctx context.Context, shard, targetHost string) error {
	if group := o.View.GetState().Groups[shard]; group != nil && group.HasPrimary() && group.GetPrimary().Host == targetHost {
		o.reportProgress("%s: the primary is already on %s", shard, targetHost)
		return nil
	}
	if err := o.checkSwitchable(ctx, shard); err != nil {
		return err
	}
	for attempt := 1; ; attempt++ {
		group, err := o.prepareSwitchover(ctx, shard, targetHost)
		if err != nil || group.GetPrimary().Host == targetHost {
			return err
		}
		isLastAttempt := attempt >= switchoverAttemptCount
		switch err := o.attemptSwitchover(ctx, group, targetHost, o.IsForced && isLastAttempt); {
		case err == nil:
			_, err = o.waitForGroup(ctx, shard, o.ReadyTimeout, o.checkReady)
			return err
		case isLastAttempt || !errors.Is(err, errNotSwitched):
			return err
		default:
			o.reportProgress("%s: retrying: %v", shard, err)
		}
	}
}

// prepareSwitchover does the slow work before any request is held.
func (o *Operator) prepareSwitchover(ctx context.Context, shard, targetHost string) (*shardmap.Group, error) {
	hasCheckpoint, slotPositions := false, map[string]int64{}
	return o.waitForGroup(ctx, shard, o.ReadyTimeout, func(ctx context.Context, group *shardmap.Group) error {
		if err := o.checkReady(ctx, group); err != nil {
			return err
		}
		if err := o.checkSlots(ctx, group, targetHost); err != nil {
			return err
		}
		if err := o.checkSlotCopies(ctx, group, targetHost, slotPositions); err != nil {
			return err
		}
		if !hasCheckpoint {
			if err := o.writeDirtyPages(ctx, group); err != nil {
				return err
			}
			hasCheckpoint = true
		}
		return o.checkReplay(ctx, group)
	})
}

// checkSwitchable returns the errors that no wait can end.
func (o *Operator) checkSwitchable(ctx context.Context, shard string) error {
	group, err := o.waitForGroup(ctx, shard, o.ReadyTimeout, o.checkReady)
	if err != nil {
		return err
	}
	if len(group.Replicas) == 1 {
		return errSingleReplica
	}
	return o.checkFailoverSlots(ctx, group)
}

func (o *Operator) attemptSwitchover(ctx context.Context, group *shardmap.Group, targetHost string, isForced bool) error {
	o.switchoverMutex.Lock()
	defer func() { time.AfterFunc(switchoverSpacing, o.switchoverMutex.Unlock) }()
	request := shardmap.Switchover{ID: rand.Text(), TargetIndex: group.FindReplicaIndex(targetHost), IsForced: isForced}
	startTime := time.Now()
	requested, err := o.Store.UpdateGroup(ctx, group.Name, func(stored *shardmap.Group) error {
		if !slices.Equal(stored.Replicas, group.Replicas) || request.TargetIndex < 0 {
			return failover.ErrObsolete
		}
		return failover.RequestSwitchover(group.Term, request)(stored)
	})
	if errors.Is(err, failover.ErrObsolete) {
		return fmt.Errorf("%w: %w", errNotSwitched, err)
	} else if err != nil {
		return err
	}
	result, err := o.waitForOutcome(ctx, requested)
	switch {
	case err != nil:
		return err
	case result.Term == group.Term && result.Switchover.Failure != "":
		return fmt.Errorf("%w: %s; end them, or pass --force to roll them back", errNotSwitched, result.Switchover.Failure)
	case result.GetPrimary().Host != targetHost:
		return fmt.Errorf("%w: the primary is on host %s", errNotSwitched, result.GetPrimary().Host)
	}
	o.reportProgress("%s: the primary moved from %s to %s in %s", group.Name, group.GetPrimary().Host, targetHost,
		time.Since(startTime).Round(time.Millisecond))
	return nil
}

// waitForOutcome returns the group after the switchover of requested has failed or has elected a primary.
func (o *Operator) waitForOutcome(ctx context.Context, requested *shardmap.Group) (*shardmap.Group, error) {
	_, err := o.waitForGroup(ctx, requested.Name, agentResponseTimeout, func(_ context.Context, group *shardmap.Group) error {
		if group.GetSwitchoverID() == requested.Switchover.ID {
			return fmt.Errorf("the agent of host %s did not start the switchover", group.GetPrimary().Host)
		}
		return nil
	})
	if err != nil {
		// An agent that returns later must not find the request, since the routers have resumed by then.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reportTimeout)
		defer cancel()
		// err is the cause.
		_, _ = o.Store.UpdateGroup(ctx, requested.Name, failover.FailSwitchover(requested.Term, requested.Switchover.ID, "it was withdrawn"))
		return nil, err
	}
	return o.waitForGroup(ctx, requested.Name, o.ReadyTimeout, checkPrimary)
}

func checkPrimary(_ context.Context, group *shardmap.Group) error {
	if !group.HasPrimary() {
		return errNoPrimary
	}
	return nil
}
