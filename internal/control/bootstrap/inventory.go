package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/model/maprestore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	inventoryTimeout = 2 * time.Second
	// agentStartTimeout is the wait for an agent that has itself waited for the controllers.
	agentStartTimeout = 20 * time.Second
)

// registerHosts stores the hosts of the configuration file, and returns the state with them.
func (s *Session) registerHosts(ctx context.Context) (*shardmap.State, error) {
	for _, host := range s.node.Hosts {
		if err := s.store.PutHost(ctx, host); err != nil {
			return nil, err
		}
	}
	return s.store.LoadState(ctx)
}

// listRemovedHosts returns the stored hosts that the configuration file no longer has, and whose agents do not answer.
func (s *Session) listRemovedHosts(ctx context.Context) []string {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(s.View.GetState().Hosts)), func(name string) bool {
		return slices.ContainsFunc(s.node.Hosts, func(host config.Host) bool { return host.Name == name })
	})
	if len(names) == 0 {
		return nil
	}
	inventories := s.fetchInventories(ctx)
	return slices.DeleteFunc(names, func(name string) bool { return inventories[name] != nil })
}

// fetchInventories returns the inventory of each agent that answers, by host name.
func (s *Session) fetchInventories(ctx context.Context) map[string]*maprestore.Inventory {
	ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
	defer cancel()
	dialer, hosts := rpc.NewDialer(s.node.Credentials), s.View.GetState().Hosts
	defer dialer.Close()
	return fanout.CollectResults(slices.Collect(maps.Keys(hosts)), func(name string) (*maprestore.Inventory, error) {
		connection, err := dialer.GetConnection(hosts[name].FormatAgentAddress())
		if err != nil {
			return nil, err
		}
		return clusterstatus.FetchInventory(ctx, connection)
	})
}

// checkNoLostCluster refuses to begin a new cluster in a store that a restore needs. Agents protect their instances in any case.
func (s *Session) checkNoLostCluster(ctx context.Context) error {
	settings := s.View.GetState().Settings
	if settings != nil && settings.IsRestored {
		return errors.New("a restore of the map has not finished; run `pgrekey cluster restore` again")
	}
	for host, inventory := range s.fetchInventories(ctx) {
		for shard, instance := range inventory.Instances {
			if settings == nil || instance.StoreID != settings.StoreID {
				return fmt.Errorf("host %s has shard %s of a cluster whose map is lost; run `pgrekey cluster restore`, "+
					"or delete the shards in every host's data directory", host, shard)
			}
		}
	}
	return nil
}

// waitForInventories also returns the hosts whose agents have not answered within agentStartTimeout.
func (s *Session) waitForInventories(ctx context.Context) (inventories map[string]*maprestore.Inventory, absentHosts []string) {
	for deadline := time.Now().Add(agentStartTimeout); ; {
		inventories = s.fetchInventories(ctx)
		absentHosts = slices.Sorted(maps.Keys(s.View.GetState().Hosts))
		absentHosts = slices.DeleteFunc(absentHosts, func(host string) bool { return inventories[host] != nil })
		if len(absentHosts) == 0 || time.Now().After(deadline) || timeutil.Sleep(ctx, restoreRetryInterval) != nil {
			return inventories, absentHosts
		}
	}
}

// restoreManagedGroups stores the missing groups of the agents' instances, which then get their primaries.
// It needs every agent, since an absent one can have the only record of an election. With isOptional it needs none if there is no group.
func (r *restoration) restoreManagedGroups(ctx context.Context, isOptional bool) error {
	inventories, absentHosts := r.waitForInventories(ctx)
	for _, inventory := range inventories {
		r.lastLayoutID = max(r.lastLayoutID, inventory.LastLayoutID)
	}
	settings := maprestore.FindSettings(inventories)
	if len(absentHosts) > 0 && (settings != nil || !isOptional) {
		return fmt.Errorf("no agent answers on %s; start it, with an empty data directory if its disk is lost", strings.Join(absentHosts, ", "))
	}
	groups, state := maprestore.RestoreManagedGroups(inventories), r.View.GetState()
	known := &shardmap.State{Hosts: state.Hosts, Groups: map[string]*shardmap.Group{}}
	for _, group := range groups {
		known.Groups[group.Name] = group
	}
	maps.Copy(known.Groups, state.Groups)
	backupGroups, err := maprestore.RestoreBackupGroups(known, inventories)
	if err != nil {
		return err
	}
	groups = append(groups, backupGroups...)
	if settings != nil && state.Settings == nil {
		return r.store.BeginRestore(ctx, *settings, groups)
	}
	for _, group := range slices.DeleteFunc(groups, func(group *shardmap.Group) bool { return state.Groups[group.Name] != nil }) {
		if err := r.store.PutGroup(ctx, group); err != nil {
			return err
		}
	}
	return nil
}

// raiseBackupTerms gives the groups that were derived from backups their final terms. It fails if it has changed one, to end the attempt.
func (s *Session) raiseBackupTerms(ctx context.Context, groups map[string]*shardmap.Group, newest *maprestore.Copy) (err error) {
	for shard, seen := range groups {
		term := newest.ComputeBackupTerm(seen)
		if term == 0 {
			continue
		}
		errRaised := fmt.Errorf("shard %s is changing to term %d", shard, term)
		_, updateErr := s.store.UpdateGroup(ctx, shard, func(group *shardmap.Group) error {
			if group.Term != seen.Term || group.Election != nil {
				return errRaised
			}
			group.Term = term
			return nil
		})
		err = cmp.Or(updateErr, errRaised)
	}
	return err
}
