// Package shardmap defines the cluster's shared state: the layouts, the owner of
// each range, the workflow record of a move, and the replica groups. It does no I/O.
package shardmap

import (
	"errors"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// FormatVersion is the version of the JSON form of Map.
const FormatVersion = 6

// OldestFormatVersion is the lowest version that this program can upgrade.
const OldestFormatVersion = 1

// ErrUnconfirmed is the error of a change of a map with IsUnconfirmed.
var ErrUnconfirmed = errors.New("the controllers' map can be out of date after --force-new-cluster or trust-disk, so it does not change " +
	"until every shard of one layout has answered; start the shards, or, if they were deleted or have other addresses, stop all controllers, " +
	"start them with empty data directories, and run `pgrekey cluster restore`, or `pgrekey cluster attach` for attached shards")

// Map is the routing and workflow state. It changes only by compare-and-set, as one value.
type Map struct {
	// FormatVersion is raised when every shard has been upgraded. See package upgrade.
	FormatVersion int `json:"format_version"`
	// ClusterID is in the stored identity of every shard. It is empty in the formats before version 6.
	ClusterID string `json:"cluster_id,omitempty"`
	// FormerClusterIDs has the ClusterID of each earlier attachment, which a shard has again after a restore of an older backup.
	FormerClusterIDs []string `json:"former_cluster_ids,omitempty"`
	// Epoch increases by one with every change of the map, except the one that sets IsUnconfirmed.
	Epoch int64 `json:"epoch"`
	// CommandEpoch is the epoch at which the last operator command was recorded.
	CommandEpoch int64 `json:"command_epoch,omitempty"`
	// Database is the name of the application's database on every shard.
	Database string `json:"database"`
	// Roles has the only roles that can log in to a router while State.UsesAttachedShards is true.
	Roles []auth.Role `json:"roles,omitempty"`
	// IsDetached is true from the start of `cluster detach` of the current layout until the next `cluster attach`.
	IsDetached bool `json:"is_detached,omitempty"`
	// StaleReason is not empty once a shard has shown a later epoch. Only a restore replaces such a map.
	StaleReason string `json:"stale_reason,omitempty"`
	// IsUnconfirmed is true from a start of a controller that can have lost changes until the shards have shown no later epoch.
	// The store refuses every change that leaves it set, so that Epoch cannot reach the lost epochs.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
	// SchemaVersion is the ID of the last migration that changed the schema, or 0.
	SchemaVersion int64 `json:"schema_version,omitempty"`
	// MigratedLayoutID is the highest ID of a layout whose shards have committed that migration. A later layout starts with version 0.
	MigratedLayoutID int `json:"migrated_layout_id,omitempty"`
	// Migration is nil unless a migration is running.
	Migration *Migration `json:"migration,omitempty"`
	// Tables keeps its order while Move is set: a migration then only appends tables and columns.
	Tables    []catalog.Table `json:"tables"`
	Sequences []Sequence      `json:"sequences,omitempty"`
	// SequenceShards has, for each sequence whose values overlapped between the attached shards, the shard with the highest position.
	SequenceShards map[string]string `json:"sequence_shards,omitempty"`
	// CheckedCode has the name and digest of each catalog.ImplicitCode that depends on its shard, and that a plan or a migration has accepted.
	// If it is nil, all code counts as accepted.
	CheckedCode []string `json:"checked_code,omitzero"`
	// TableVersions has, for each table that a migration has created or renamed, the SchemaVersion of that migration.
	TableVersions map[string]int64 `json:"table_versions,omitempty"`
	// Current is the layout that serves every range that has not moved.
	Current *Layout `json:"current"`
	// LastLayoutID is the highest Layout.ID that was ever used.
	LastLayoutID int `json:"last_layout_id"`
	// Throttle applies to the running move and to later ones.
	Throttle Throttle `json:"throttle,omitzero"`
	// Move is nil unless a move is running.
	Move *Move `json:"move,omitempty"`
	// LastMove is the record of the most recently aborted or retired move, or nil.
	LastMove *Move `json:"last_move,omitempty"`
}

// NeedsUpgrade reports whether the shards can still have the SQL objects of an earlier release. m may be nil.
func (m *Map) NeedsUpgrade() bool {
	return m != nil && m.FormatVersion >= OldestFormatVersion && m.FormatVersion < FormatVersion
}

// Sequence has what all shards share of a sequence. Each shard stores its own part of the values.
type Sequence struct {
	// Name is quoted and schema-qualified.
	Name string `json:"name"`
	// NextValue exceeds the values that were stored at the last plan, and those of the shards that have left the map.
	NextValue int64 `json:"next_value"`
	// MaxValue is the MAXVALUE that the schema declared, at most TypeMaxValue.
	MaxValue int64 `json:"max_value"`
	// TypeMaxValue is the maximum of the narrowest type among the sequence and the columns that it fills.
	TypeMaxValue int64 `json:"type_max_value"`
	// Increment is the declared one. It is positive.
	Increment int64 `json:"increment"`
	// Remainders has those of all values modulo Increment: one, or one for each shard that the application interleaved.
	Remainders []int64 `json:"remainders"`
}
