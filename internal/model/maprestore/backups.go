package maprestore

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// Backup describes a data directory that the operator has recovered from a base backup.
type Backup struct {
	Database           string `json:"database"`
	ReplicaCount       int    `json:"replica_count"`
	Timeline           uint32 `json:"timeline"`
	MaxConnectionCount int64  `json:"max_connection_count,omitempty"`
}

// RestoreBackupGroups returns a group for each shard that has a backup on a host and no group in state.
// It gets new standbys and term 1, which Copy.ComputeBackupTerm corrects.
func RestoreBackupGroups(state *shardmap.State, inventories map[string]*Inventory) (groups []*shardmap.Group, err error) {
	state = &shardmap.State{Hosts: state.Hosts, Groups: maps.Clone(state.Groups)}
	for _, host := range slices.Sorted(maps.Keys(inventories)) {
		for _, shard := range slices.Sorted(maps.Keys(inventories[host].Backups)) {
			if state.Groups[shard] != nil {
				continue
			}
			backup := inventories[host].Backups[shard]
			layoutID, _ := shardmap.ParseLayoutID(shard)
			group := &shardmap.Group{
				Name: shard, LayoutID: layoutID, Term: 1, TimelineStart: shardmap.WALPosition{Timeline: backup.Timeline},
				LastTimeline: backup.Timeline, MaxConnectionCount: backup.MaxConnectionCount,
				Restore: shardmap.Restore{IsRestored: true, NeedsRepair: true},
			}
			for _, inventory := range inventories { // An agent refuses a group of another origin than its record.
				if recorded := inventory.Instances[shard].Group; recorded != nil {
					group.OriginStoreID = recorded.OriginStoreID
				}
			}
			if group.Replicas, err = state.PlanReplicasWithPrimary(layoutID, host, backup.ReplicaCount); err != nil {
				return nil, fmt.Errorf("the backup of shard %s: %w", shard, err)
			}
			state.Groups[shard], groups = group, append(groups, group)
		}
	}
	return groups, nil
}

// FindSettings returns the settings of the cluster that inventories have instances or backups of, or nil.
func FindSettings(inventories map[string]*Inventory) *shardmap.Settings {
	var recorded, derived *shardmap.Settings
	for _, inventory := range inventories {
		if len(inventory.Instances) > 0 {
			recorded = &inventory.Settings
		}
		for _, backup := range inventory.Backups {
			derived = &shardmap.Settings{ReplicaCount: backup.ReplicaCount, Database: backup.Database}
		}
	}
	return cmp.Or(recorded, derived)
}

// ComputeBackupTerm returns a term above those of the lost group, if group is from RestoreBackupGroups and needs one. Otherwise it returns 0.
func (c *Copy) ComputeBackupTerm(group *shardmap.Group) int64 {
	if storedTerm := c.Groups[group.Name].Term; group.IsRestored && group.Term < max(storedTerm, CounterIncrement) {
		return max(storedTerm, group.Term) + CounterIncrement
	}
	return 0
}
