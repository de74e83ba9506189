package etcdstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// PutSettings stores the settings, which apply to the groups that are created afterwards.
func (s *Store) PutSettings(ctx context.Context, settings shardmap.Settings) error {
	_, err := updateValue(ctx, s, settingsKey, func(stored *shardmap.Settings) error {
		if *stored == (shardmap.Settings{}) {
			stored.StoreID = rand.Text()
		}
		stored.ReplicaCount, stored.Database = settings.ReplicaCount, settings.Database
		return nil
	})
	return err
}

// PutHost adds or replaces a host.
func (s *Store) PutHost(ctx context.Context, host config.Host) error {
	// A retried write on an empty cache would look for its own effect in history that may be compacted.
	state, err := s.LoadState(ctx)
	if err != nil || state.Hosts[host.Name] != nil && *state.Hosts[host.Name] == shardmap.Host(host) {
		return err
	}
	_, err = updateValue(ctx, s, hostPrefix+host.Name, func(stored *shardmap.Host) error {
		*stored = shardmap.Host(host)
		return nil
	})
	return err
}

// DeleteHost deletes a host that no group uses.
func (s *Store) DeleteHost(ctx context.Context, name string) error {
	for {
		if _, err := s.LoadState(ctx); err != nil {
			return err
		}
		state, revision := s.cache.getState()
		if state.Hosts[name] == nil {
			return nil
		}
		for _, group := range state.Groups {
			if _, index := group.FindMember(name); index >= 0 {
				return fmt.Errorf("host %s has a replica of shard %s; repeat the command that is building or replacing it", name, group.Name)
			} else if group.Attachment != nil && group.Attachment.AgentHost == name {
				return fmt.Errorf("host %s runs the streams of attached shard %s; stop its agent, so that another takes over, and repeat the command",
					name, group.Name)
			}
		}
		hasSameGroups := clientv3.Compare(clientv3.ModRevision(groupPrefix), "<", revision+1).WithPrefix()
		_, err := callWithRetry(ctx, s, func(ctx context.Context, client *clientv3.Client) (*clientv3.TxnResponse, error) {
			return client.Txn(ctx).If(hasSameGroups).Then(clientv3.OpDelete(hostPrefix + name)).Commit()
		})
		if err != nil {
			return err
		}
	}
}

// CreateGroups creates the missing replica groups of layout. Agents then start their instances.
func (s *Store) CreateGroups(ctx context.Context, layout *shardmap.Layout) error {
	for {
		if _, err := s.LoadState(ctx); err != nil {
			return err
		}
		state, revision := s.cache.getState()
		groups, err := state.PlanGroups(layout)
		if err != nil || len(groups) == 0 {
			return err
		}
		operations := make([]clientv3.Op, len(groups))
		for index, group := range groups {
			encoded, err := encodeValue(groupPrefix+group.Name, group)
			if err != nil {
				return err
			}
			operations[index] = clientv3.OpPut(groupPrefix+group.Name, encoded)
		}
		// A group that was created since revision may have taken the same ports.
		conditions := []clientv3.Cmp{clientv3.Compare(clientv3.CreateRevision(groupPrefix), "<", revision+1).WithPrefix()}
		for name := range state.Hosts { // DeleteHost may have removed one.
			conditions = append(conditions, clientv3.Compare(clientv3.CreateRevision(hostPrefix+name), ">", 0))
		}
		_, err = callWithRetry(ctx, s, func(ctx context.Context, client *clientv3.Client) (*clientv3.TxnResponse, error) {
			return client.Txn(ctx).If(conditions...).Then(operations...).Commit()
		})
		if err != nil {
			return err
		}
	}
}

// PutGroup adds or replaces an attached group. The term of a replaced group increases, and it keeps Restore and the incarnation.
func (s *Store) PutGroup(ctx context.Context, group *shardmap.Group) error {
	_, err := updateValue(ctx, s, groupPrefix+group.Name, func(stored *shardmap.Group) error {
		previous := *stored
		*stored = *group
		stored.Term, stored.Restore = max(previous.Term+1, group.Term), previous.Restore
		stored.MergeLosses(&group.Restore)
		if previous.Attachment != nil && group.Attachment != nil {
			stored.Attachment = new(*group.Attachment)
			stored.Attachment.RowSummary = cmp.Or(group.Attachment.RowSummary, previous.Attachment.RowSummary)
			stored.Attachment.Incarnation = previous.Attachment.Incarnation
		}
		return nil
	})
	return err
}

// UpdateGroup is UpdateMap for an existing group.
func (s *Store) UpdateGroup(ctx context.Context, name string, update func(*shardmap.Group) error) (*shardmap.Group, error) {
	return updateValue(ctx, s, groupPrefix+name, func(group *shardmap.Group) error {
		if group.Name == "" {
			return fmt.Errorf("shard %s has no replica group", name)
		}
		return update(group)
	})
}

// DeleteGroup deletes a group if it exists. Agents then stop its instances and delete their data.
func (s *Store) DeleteGroup(ctx context.Context, name string) error {
	_, err := callWithRetry(ctx, s, func(ctx context.Context, client *clientv3.Client) (*clientv3.DeleteResponse, error) {
		return client.Delete(ctx, groupPrefix+name)
	})
	return err
}

// Watermarks has, by group, a WAL position that a quorum of its replicas is known to have reached.
type Watermarks = map[string]shardmap.WALPosition

// LoadWatermark returns the stored watermark of the group called name, or zero.
func (s *Store) LoadWatermark(ctx context.Context, name string) (shardmap.WALPosition, error) {
	watermarks, err := s.LoadWatermarks(ctx)
	return watermarks[name], err
}

// LoadWatermarks returns the stored watermarks.
func (s *Store) LoadWatermarks(ctx context.Context) (Watermarks, error) {
	response, err := s.getKeys(ctx, watermarksKey)
	if err != nil || len(response.Kvs) == 0 {
		return nil, err
	}
	watermarks, err := decodeValue[Watermarks](watermarksKey, response.Kvs[0].Value)
	if err != nil {
		return nil, err
	}
	return *watermarks, nil
}

// RaiseWatermarks merges observed into the stored watermarks and returns the result.
// Those of groups that are missing from observed are removed.
func (s *Store) RaiseWatermarks(ctx context.Context, observed Watermarks) (Watermarks, error) {
	merged, err := updateValue(ctx, s, watermarksKey, func(stored *Watermarks) error {
		raised := maps.Clone(observed)
		for name, position := range *stored {
			if observedPosition, isPresent := raised[name]; isPresent && position.Compare(observedPosition) > 0 {
				raised[name] = position
			}
		}
		*stored = raised
		return nil
	})
	if err != nil {
		return nil, err
	}
	return *merged, nil
}
