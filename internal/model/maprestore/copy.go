// Package maprestore derives the cluster's state from what the shards and the hosts store,
// after all controllers have lost their disks. It does no I/O. See journal/decisions/map-restore.md.
//
// The state has three sources:
//
//   - Each shard's database has a Copy of the map. It is written before a change of phase or schema takes effect.
//   - The fences have the owners of the ranges, so a cut writes no Copy.
//   - Each agent has an Inventory of its managed groups, which it can read while no instance runs.
package maprestore

import (
	"maps"
	"reflect"
	"slices"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// CounterIncrement is added to the stored epoch and terms, so that they exceed those that only the lost store had.
	CounterIncrement = 1_000_000
	// epochsPerCopy is the number of epochs after which an otherwise equivalent map is copied again.
	epochsPerCopy = CounterIncrement / 100
)

// Copy is the map as the shards store it. It has no password.
type Copy struct {
	Map      *shardmap.Map     `json:"map"`
	Settings shardmap.Settings `json:"settings"`
	// Groups is by shard name, and includes the retired shards.
	Groups map[string]GroupCopy `json:"groups"`
	// IsTentative is true if the copy precedes the compare-and-set of Map, which can fail.
	IsTentative bool `json:"is_tentative,omitempty"`
}

// GroupCopy identifies a group. Only Term, IsRestored and NeedsRepair are set for a managed one.
type GroupCopy struct {
	Term       int64    `json:"term"`
	SystemID   string   `json:"system_id,omitempty"`
	Timeline   uint32   `json:"timeline,omitempty"`
	Addresses  []string `json:"addresses,omitempty"`
	IsRestored bool     `json:"is_restored,omitempty"`
	// Incarnation is shardmap.Attachment.Incarnation.
	Incarnation string `json:"incarnation,omitempty"`
	// NeedsRepair is also true while the group has partial commits, which another repair finds again.
	NeedsRepair bool `json:"needs_repair,omitempty"`
}

// NewCopy returns the copy of shardMap with the groups and the settings of state. It shares their contents.
func NewCopy(state *shardmap.State, shardMap *shardmap.Map) *Copy {
	created := &Copy{Map: new(*shardMap), Groups: map[string]GroupCopy{}}
	if state.Settings != nil {
		created.Settings = *state.Settings
	}
	created.Map.Roles = nil
	for _, role := range shardMap.Roles {
		created.Map.Roles = append(created.Map.Roles, auth.Role{Name: role.Name})
	}
	groups := slices.Collect(maps.Values(state.Groups))
	if move := shardMap.Move; move != nil {
		groups = slices.Concat(move.AttachedGroups, groups)
		created.Map.Move = new(*move)
		created.Map.Move.AttachedGroups = nil
	}
	for _, group := range groups {
		copied := GroupCopy{
			Term: group.Term, IsRestored: group.IsRestored || group.CanLackLookupEntries(),
			NeedsRepair: group.NeedsRepair || len(group.PartialCommits) > 0,
		}
		if attachment := group.Attachment; attachment != nil {
			copied.SystemID, copied.Timeline, copied.Addresses = attachment.SystemID, attachment.Timeline, attachment.Addresses
			copied.Incarnation = attachment.Incarnation
		}
		created.Groups[group.Name] = copied
	}
	return created
}

// GetVersion orders the copies of one cluster. The stored map of an epoch supersedes the tentative ones.
func (c *Copy) GetVersion() int64 {
	if c.IsTentative {
		return 2 * c.Map.Epoch
	}
	return 2*c.Map.Epoch + 1
}

// IsEquivalent reports whether a restore from other, which may be nil, is as good as one from c.
func (c *Copy) IsEquivalent(other *Copy) bool {
	hasSameServers := func(a, b GroupCopy) bool {
		return a.SystemID == b.SystemID && a.Timeline == b.Timeline && slices.Equal(a.Addresses, b.Addresses) &&
			a.Incarnation == b.Incarnation && a.IsRestored == b.IsRestored && a.NeedsRepair == b.NeedsRepair
	}
	return other != nil && maps.EqualFunc(c.Groups, other.Groups, hasSameServers) &&
		reflect.DeepEqual(omitVolatileFields(*c.Map), omitVolatileFields(*other.Map))
}

// omitVolatileFields clears what cuts and verifications change. A restore derives or resets those fields.
func omitVolatileFields(shardMap shardmap.Map) shardmap.Map {
	shardMap.Epoch /= epochsPerCopy
	if shardMap.Move != nil {
		move := *shardMap.Move
		move.Moved, move.EverMoved, move.Cut, move.MaxWritePause, move.WritePauses = nil, nil, nil, 0, nil
		move.TransferEpoch = 0
		move.IsVerified, move.VerifiedCatalogVersions, move.Verification = false, nil, nil
		move.DiskLevels, move.IndexOutages, move.BlockedReason = nil, nil, ""
		shardMap.Move = &move
	}
	return shardMap
}

// ListMissingShards returns the shards of the map that groups lacks. Managed targets may never have been created.
func (c *Copy) ListMissingShards(groups map[string]*shardmap.Group) []string {
	move := c.Map.Move
	mayLackTargets := move != nil && (move.Phase == shardmap.PhaseProvisioning || move.Phase == shardmap.PhaseAborting)
	return slices.DeleteFunc(c.Map.ListShards(), func(shard string) bool {
		return groups[shard] != nil || mayLackTargets && move.Target.HasShard(shard) && c.Groups[shard].SystemID == ""
	})
}

// ListFencedShards returns the shards that can own a range. One of them has the next copy, if there is one.
func (c *Copy) ListFencedShards() []string {
	if c.Map.Move.IsFencedByRange() {
		return c.Map.ListShards()
	}
	return c.Map.GetServingLayout().Shards
}

// FindShard returns the last shard whose servers are those of attachment, or "". The servers of an aborted move can be used again.
func (c *Copy) FindShard(attachment *shardmap.Attachment) (shard string) {
	lastLayoutID := -1
	for name, group := range c.Groups {
		layoutID, _ := shardmap.ParseLayoutID(name)
		isListed := func(address string) bool { return slices.Contains(group.Addresses, address) }
		if layoutID > lastLayoutID && group.SystemID == attachment.SystemID && slices.ContainsFunc(attachment.Addresses, isListed) {
			shard, lastLayoutID = name, layoutID
		}
	}
	return shard
}
