package maprestore

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// Inventory is what an agent stores about the instances of its host.
type Inventory struct {
	Settings shardmap.Settings `json:"settings"`
	// Instances is by shard name.
	Instances map[string]Instance `json:"instances"`
	// Backups is by shard name. It is read for each report, and is not stored.
	Backups map[string]Backup `json:"backups,omitempty"`
	// LastLayoutID is the highest number in an instance's LastLayoutFileName, or 0. It is also read for each report.
	LastLayoutID int `json:"last_layout_id,omitempty"`
}

// LastLayoutFileName is beside a data directory that was recovered to a restore point, and has the highest layout ID in the WAL archive.
const LastLayoutFileName = "last_layout_id"

// Instance has the last version of a managed group that an agent has seen.
type Instance struct {
	Group *shardmap.Group `json:"group"`
	// StoreID is that of the store that had Group.
	StoreID string `json:"store_id"`
	// Timeline is that of the last history file in pg_wal, or 0. It is read for each report, because Group can be older than the data.
	Timeline uint32 `json:"timeline,omitempty"`
}

// RestoreManagedGroups returns each group that a quorum of its hosts has, in a higher term, or whose replica on one of them is a Backup.
// Any other was deleted while a host was absent, or has lost commits.
func RestoreManagedGroups(inventories map[string]*Inventory) (groups []*shardmap.Group) {
	instancesByShard, backupsByShard := map[string][]Instance{}, map[string]map[string]Backup{}
	for host, inventory := range inventories {
		for shard, backup := range inventory.Backups {
			if backupsByShard[shard] == nil {
				backupsByShard[shard] = map[string]Backup{}
			}
			backupsByShard[shard][host] = backup
		}
		for shard, instance := range inventory.Instances {
			instancesByShard[shard] = append(instancesByShard[shard], instance)
		}
	}
	for shard, instances := range instancesByShard {
		newest := slices.MaxFunc(instances, func(a, b Instance) int { return compareGroupVersions(a.Group, b.Group) }).Group
		instances = slices.DeleteFunc(instances, func(other Instance) bool { return other.Group.OriginStoreID != newest.OriginStoreID })
		highestTimeline := slices.MaxFunc(instances, func(a, b Instance) int { return cmp.Compare(a.Timeline, b.Timeline) }).Timeline
		hasBackup := false
		for _, replica := range newest.Replicas {
			if backup, exists := backupsByShard[shard][replica.Host]; exists {
				hasBackup, highestTimeline = true, max(highestTimeline, backup.Timeline)
			}
		}
		if hasBackup || len(instances) >= len(newest.Replicas)-newest.CountSynchronousStandbys() {
			groups = append(groups, restoreManagedGroup(*newest, highestTimeline))
		}
	}
	return groups
}

func compareGroupVersions(a, b *shardmap.Group) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), a.TimelineStart.Compare(b.TimelineStart), cmp.Compare(a.LastTimeline, b.LastTimeline),
		cmp.Compare(rankReplacements(a), rankReplacements(b)))
}

// rankReplacements returns a number that increases with each step of a replica's replacement, which keeps the term.
func rankReplacements(group *shardmap.Group) (rank int) {
	const stepCount = 3
	for _, replica := range group.Replicas {
		rank += stepCount * replica.Generation
	}
	if learner, exists := group.GetLearner(); exists {
		return rank + stepCount*(learner.Generation-group.Replicas[group.Replacement.Index].Generation) - 2
	} else if group.Replacement != nil {
		return rank - 1
	}
	return rank
}

// restoreManagedGroup keeps the primary unless another replica may have been promoted, whose timeline is at most highestTimeline.
func restoreManagedGroup(group shardmap.Group, highestTimeline uint32) *shardmap.Group {
	group.Term += CounterIncrement
	group.Switchover, group.RestartIndex = nil, nil
	if group.Election != nil || group.HasPrimary() && len(group.Replicas) > 1 && highestTimeline > group.TimelineStart.Timeline {
		group.Election = &shardmap.Election{Votes: make([]*shardmap.Vote, len(group.Replicas)), RestartCount: 1}
		group.LastTimeline = max(group.LastTimeline, highestTimeline) + 1 // A promotion can be in progress.
	}
	return &group
}

// RestoreAttachedGroup returns the group called shard, whose present servers are those of inspected.
func (c *Copy) RestoreAttachedGroup(shard string, inspected shardmap.Group) (*shardmap.Group, error) {
	stored, attachment := c.Groups[shard], inspected.Attachment
	if stored.SystemID != "" && stored.SystemID != attachment.SystemID {
		return nil, fmt.Errorf("servers %v have shard %s of another cluster: their system identifier is %s, not %s",
			attachment.Addresses, shard, attachment.SystemID, stored.SystemID)
	}
	if attachment.Timeline < stored.Timeline {
		return nil, fmt.Errorf("the DSN of shard %s leads to a deposed primary: its timeline is %d, not %d; list all of %v",
			shard, attachment.Timeline, stored.Timeline, stored.Addresses)
	}
	inspected.Name, inspected.Term = shard, stored.Term+CounterIncrement
	inspected.IsRestored, inspected.NeedsRepair = stored.IsRestored, stored.NeedsRepair
	if stored.Timeline != 0 && attachment.Timeline > stored.Timeline && attachment.CanLoseCommits(attachment.WasStandby) {
		inspected.MarkRestored()
	} else if stored.Timeline != 0 && stored.Incarnation == "" {
		inspected.MarkUnproven()
	}
	// The leader then treats any other start of the primary as a restart that it has to check.
	inspected.Attachment = new(*attachment)
	inspected.Attachment.Incarnation = stored.Incarnation
	inspected.LayoutID, _ = shardmap.ParseLayoutID(shard)
	return &inspected, nil
}
