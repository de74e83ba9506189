// Package preflight decides whether a move is safe and chooses its target layout. It changes nothing.
package preflight

import (
	"fmt"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/shadow"
)

// AssumeAll in Request.AssumeUnique or Request.AssumeColocated stands for every constraint.
const AssumeAll = "all"

// Request describes the move that the operator asks for.
type Request struct {
	ShardCount int `json:"shard_count"`
	// Partial is nil unless the move keeps the key and takes only some rows. ShardCount is then the number of new shards.
	Partial *PartialRequest `json:"partial,omitempty"`
	// KeyColumns is a result of catalog.ParseKey. A partial move ignores it.
	KeyColumns []string `json:"key_columns"`
	// TableKeys is a result of catalog.ParseTableKeys.
	TableKeys []catalog.TableKey `json:"table_keys,omitempty"`
	// IgnoresDiskSpace accepts a move whose estimated size exceeds a disk.
	IgnoresDiskSpace bool `json:"ignores_disk_space,omitempty"`
	// AllowsBrokenTraffic accepts a move that makes the routers refuse statements which they run now.
	AllowsBrokenTraffic bool `json:"allows_broken_traffic,omitempty"`
	// AllowsOverload accepts a move after which the present traffic would saturate the new primaries.
	AllowsOverload bool `json:"allows_overload,omitempty"`
	// AssumeUnique names the unique and exclusion constraints that the application enforces across shards.
	AssumeUnique []string `json:"assume_unique,omitempty"`
	// AssumeColocated names the foreign keys and the catalog.ImplicitCode whose rows always have equal values of the new key.
	AssumeColocated []string `json:"assume_colocated,omitempty"`
	// Lookups selects the lookup indexes of the new layout.
	Lookups lookupindex.Request `json:"lookups,omitzero"`
	// Targets has the empty databases that become the new shards. If it is nil, agents create the shards.
	Targets *shardmap.ServerSet `json:"targets,omitempty"`
	// Hosts is as in shardmap.Layout. It must be empty if Targets is set.
	Hosts []string `json:"hosts,omitempty"`
	// OmittedLibraries has the preloaded libraries of the current shards that the new ones may lack.
	OmittedLibraries []string `json:"omitted_libraries,omitempty"`
	// Saved, unless nil, has the ranges to use instead of new ones. Every check still runs.
	Saved *SavedLayout `json:"saved,omitempty"`
}

// Plan is a move that passed every check.
type Plan struct {
	Target *shardmap.Layout `json:"target"`
	// Tables is the present definition of the tables. It replaces shardmap.Map.Tables.
	Tables []catalog.Table `json:"tables"`
	// CurrentTableKeys replaces the TableKeys of the current layout. It adds the partitions that were created since.
	CurrentTableKeys map[string]keyspace.Key `json:"current_table_keys"`
	// SchemaSum is as in shardmap.Move.
	SchemaSum string `json:"schema_sum"`
	// Sequences replaces shardmap.Map.Sequences.
	Sequences []shardmap.Sequence `json:"sequences,omitempty"`
	// CheckedCode becomes shardmap.Map.CheckedCode.
	CheckedCode []string `json:"checked_code,omitzero"`
	// SingleCutReasons is as in shardmap.Move.
	SingleCutReasons []string `json:"single_cut_reasons,omitempty"`
	// EarlierMajorVersion is as in shardmap.Move.
	EarlierMajorVersion int `json:"-"`
	// EstimatedBytes and EstimatedRows are the binary COPY data of the sharded tables.
	EstimatedBytes int64 `json:"estimated_bytes"`
	EstimatedRows  int64 `json:"estimated_rows"`
	// EstimatedSeconds is the time until every range is cut over, and EstimatedDiskBytes the peak size of all new replicas.
	// CheckCapacity sets them.
	EstimatedSeconds   float64 `json:"estimated_seconds"`
	EstimatedDiskBytes int64   `json:"estimated_disk_bytes"`
	// FloorSeconds is as in Durations.
	FloorSeconds float64 `json:"floor_seconds"`
	Costs        Costs   `json:"costs"`
	// The sizes on disk include the indexes. ReferenceDiskBytes is for one shard, and the others are for all.
	ShardedDiskBytes   float64 `json:"sharded_disk_bytes"`
	ReferenceDiskBytes float64 `json:"reference_disk_bytes"`
	WALBytesPerSecond  float64 `json:"wal_bytes_per_second"`
	// CurrentKeyColumns is the key of the layout that the move starts from.
	CurrentKeyColumns []string `json:"current_key_columns"`
	// Before and After are in the order of the sources and of the shards of Target.
	Before []ShardEstimate `json:"before"`
	After  []ShardEstimate `json:"after"`
	// The expected real maximum of the new shards exceeds that of After by the sampling error.
	ExpectedMaxBytes           float64 `json:"expected_max_bytes"`
	ExpectedMaxWritesPerSecond float64 `json:"expected_max_writes_per_second"`
	// SampledWriteCount is the number of writes that the estimates of load rest on.
	SampledWriteCount  int              `json:"sampled_write_count"`
	SampledTenantCount int              `json:"sampled_tenant_count"`
	HeaviestTenants    []TenantEstimate `json:"heaviest_tenants,omitempty"`
	// LacksPreparedTransactions is true if an attached server of either layout cannot take part in a two-phase commit.
	LacksPreparedTransactions bool `json:"-"`
	// Traffic is the effect of the move on the routers' traffic. CheckTraffic sets it.
	Traffic *shadow.Report `json:"traffic,omitempty"`
	// UsableCoreCount is the CPU of all new primaries, or 0 if their machines are unknown. CheckCapacity sets it.
	UsableCoreCount float64 `json:"usable_core_count,omitempty"`
	// SplitTenantCount is the number of values of the first key column that are in more than one range.
	SplitTenantCount int      `json:"split_tenant_count"`
	Warnings         []string `json:"warnings,omitempty"`
	// StandbyHosts has the host of one standby of each old shard that has any.
	StandbyHosts map[string]string `json:"-"`
	// SourceHosts has the host that decodes each old shard, and Throttle is that of the map.
	SourceHosts map[string]string `json:"-"`
	Throttle    shardmap.Throttle `json:"-"`
	// MaxWALBytes is the max_wal_size of the new instances, or 0 for the default.
	MaxWALBytes float64 `json:"-"`
	// ReplicaLimits is a result of ComputeReplicaLimits.
	ReplicaLimits map[string]float64 `json:"-"`
	// AttachedGroups and Roles are set for Request.Targets. They contain passwords, so they stay in the controller.
	AttachedGroups []*shardmap.Group `json:"-"`
	Roles          []auth.Role       `json:"-"`
}

// Summarize returns the part of p that a move records.
func (p *Plan) Summarize() (prediction shardmap.Prediction) {
	for _, shard := range p.After {
		prediction.WritesPerSecond += shard.WritesPerSecond
	}
	if prediction.WritesPerSecond > 0 {
		prediction.WriteRatio = p.ExpectedMaxWritesPerSecond * float64(len(p.After)) / prediction.WritesPerSecond
	}
	prediction.SizeRatio = p.ExpectedMaxBytes * float64(len(p.After)) / float64(max(p.EstimatedBytes, 1))
	return prediction
}

// ShardEstimate is the estimated size and load of one shard.
type ShardEstimate struct {
	Shard string `json:"shard"`
	// Bytes is binary COPY data.
	Bytes int64 `json:"bytes"`
	// WritesPerSecond counts transactions. It is 0 on every shard if the cluster was idle.
	WritesPerSecond float64 `json:"writes_per_second"`
}

// report collects the results of the checks.
type report struct {
	problems []refusal.Problem
	warnings []string
}

func (r *report) addProblem(reason, remedy string) {
	r.problems = append(r.problems, refusal.Problem{Reason: reason, Remedy: remedy})
}

func (r *report) addWarning(format string, arguments ...any) {
	r.warnings = append(r.warnings, fmt.Sprintf(format, arguments...))
}

// getRefusal returns a *refusal.Error, or nil if there is no problem.
func (r *report) getRefusal() error {
	if len(r.problems) == 0 {
		return nil
	}
	return &refusal.Error{Problems: r.problems}
}
