package preflight

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// PlanFileVersion is the format_version of the files that SavePlan writes.
const PlanFileVersion = 1

const replanRemedy = "run `pgrekey reshard plan --out` again"

// planFile is the YAML form of a request with its SavedLayout. It omits Request.Targets, which has passwords.
type planFile struct {
	FormatVersion       int                `yaml:"format_version"`
	ShardCount          int                `yaml:"shard_count"`
	KeyColumns          []string           `yaml:"key_columns"`
	TableKeys           []catalog.TableKey `yaml:"table_keys,omitempty"`
	AssumeUnique        []string           `yaml:"assume_unique,omitempty"`
	AssumeColocated     []string           `yaml:"assume_colocated,omitempty"`
	LookupColumns       []string           `yaml:"lookup,omitempty"`
	OmitsDefaultLookups bool               `yaml:"no_default_lookups,omitempty"`
	IgnoresDiskSpace    bool               `yaml:"ignore_disk_space,omitempty"`
	HasAttachedTargets  bool               `yaml:"has_attached_targets,omitempty"`
	Hosts               []string           `yaml:"hosts,omitempty,flow"`
	OmittedLibraries    []string           `yaml:"omit_library,omitempty,flow"`
	SavedLayout         `yaml:",inline"`
}

// SavedLayout is the ranges of an earlier plan, and what they were chosen for.
type SavedLayout struct {
	SourceShards     []string `json:"source_shards" yaml:"source_shards,flow"`
	SourceKeyColumns []string `json:"source_key_columns" yaml:"source_key_columns,flow"`
	SchemaSum        string   `json:"schema_sum" yaml:"schema_sum"`
	// LowerBounds and RangeShards are as in shardmap.Layout.
	LowerBounds []keyspace.ID `json:"lower_bounds" yaml:"lower_bounds,flow"`
	RangeShards []int         `json:"range_shards" yaml:"range_shards,flow"`
}

// SavePlan writes request and the layout that plan chose for it to path.
func SavePlan(path string, request Request, plan *Plan) error {
	if request.Partial != nil {
		return errors.New("the plan of a partial move cannot be saved; omit --out, and pass the same flags to `pgrekey reshard start`")
	}
	file := planFile{
		FormatVersion: PlanFileVersion, ShardCount: request.ShardCount, KeyColumns: request.KeyColumns, TableKeys: request.TableKeys,
		AssumeUnique: request.AssumeUnique, AssumeColocated: request.AssumeColocated, IgnoresDiskSpace: request.IgnoresDiskSpace,
		HasAttachedTargets: request.Targets != nil, OmittedLibraries: request.OmittedLibraries,
		LookupColumns: request.Lookups.Columns, OmitsDefaultLookups: request.Lookups.OmitsDefaults, Hosts: request.Hosts,
		SavedLayout: SavedLayout{
			SourceKeyColumns: plan.CurrentKeyColumns, SchemaSum: plan.SchemaSum, LowerBounds: plan.Target.LowerBounds,
			RangeShards: plan.Target.RangeShards,
		},
	}
	for _, shard := range plan.Before {
		file.SourceShards = append(file.SourceShards, shard.Shard)
	}
	return config.WriteYAML(path, file)
}

// LoadPlan returns the request that SavePlan wrote to path. targets must be set if, and only if, that request had Targets.
func LoadPlan(path string, targets *shardmap.ServerSet) (Request, error) {
	var file planFile
	err := config.ReadYAML(path, &file)
	switch {
	case file.FormatVersion != PlanFileVersion && (err == nil || file.FormatVersion != 0):
		err = fmt.Errorf("%s has format_version %d, and this program reads %d; %s", path, file.FormatVersion, PlanFileVersion, replanRemedy)
	case err != nil:
	case file.HasAttachedTargets && targets == nil:
		err = fmt.Errorf("%s was planned for existing servers and omits their passwords; repeat --targets or --target", path)
	case !file.HasAttachedTargets && targets != nil:
		err = fmt.Errorf("%s was planned for shards that agents create; omit --targets and --target, or %s with them", path, replanRemedy)
	}
	return Request{
		ShardCount: file.ShardCount, KeyColumns: file.KeyColumns, TableKeys: file.TableKeys, AssumeUnique: file.AssumeUnique,
		AssumeColocated: file.AssumeColocated, OmittedLibraries: file.OmittedLibraries,
		Lookups:          lookupindex.Request{Columns: file.LookupColumns, OmitsDefaults: file.OmitsDefaultLookups},
		IgnoresDiskSpace: file.IgnoresDiskSpace, Targets: targets, Hosts: file.Hosts, Saved: &file.SavedLayout,
	}, err
}

// HasRangesOf reports whether layout has the ranges of s.
func (s *SavedLayout) HasRangesOf(layout *shardmap.Layout) bool {
	return slices.Equal(s.LowerBounds, layout.LowerBounds) && slices.Equal(s.RangeShards, layout.RangeShards)
}

// checkSavedLayout refuses request.Saved unless it is a valid layout for the cluster as it is now.
func (r *report) checkSavedLayout(request Request, current *shardmap.Layout, schemaSum string, canSplitTenants bool) {
	saved := request.Saved
	if saved == nil {
		return
	}
	if !slices.Equal(saved.SourceShards, current.Shards) || !slices.Equal(saved.SourceKeyColumns, current.KeyColumns) {
		r.addProblem(fmt.Sprintf("the saved plan starts from %s, but the cluster has %s",
			describeLayout(saved.SourceShards, saved.SourceKeyColumns), describeLayout(current.Shards, current.KeyColumns)), replanRemedy)
	}
	if saved.SchemaSum != schemaSum {
		r.addProblem("the schema has changed since the plan was saved", replanRemedy)
	}
	if err := saved.validateRanges(request.ShardCount, canSplitTenants); err != nil {
		r.addProblem("the saved plan is invalid: "+err.Error(), replanRemedy)
	}
}

func describeLayout(shards, keyColumns []string) string {
	return fmt.Sprintf("%d shards (%s, ...) by (%s)", len(shards), strings.Join(shards[:min(1, len(shards))], ""),
		strings.Join(keyColumns, ", "))
}

func (s *SavedLayout) validateRanges(shardCount int, canSplitTenants bool) error {
	bounds, usedShards := s.LowerBounds, slices.Compact(slices.Sorted(slices.Values(s.RangeShards)))
	switch {
	case len(bounds) == 0 || len(bounds) > shardmap.MaxRangeCount || len(bounds) != len(s.RangeShards):
		return fmt.Errorf("it has %d lower_bounds and %d range_shards; both counts must be equal and from 1 to %d",
			len(bounds), len(s.RangeShards), shardmap.MaxRangeCount)
	case bounds[0] != math.MinInt64 || !slices.IsSorted(bounds) || len(slices.Compact(slices.Clone(bounds))) != len(bounds):
		return fmt.Errorf("lower_bounds must ascend strictly from %d", int64(math.MinInt64))
	case len(usedShards) != shardCount || usedShards[0] != 0 || usedShards[shardCount-1] != shardCount-1:
		return fmt.Errorf("range_shards must contain every index from 0 to %d, and no other", shardCount-1)
	case !canSplitTenants && placement.CountSplitTenants(bounds) > 0:
		return errors.New("it splits a tenant, whose rows a constraint or trigger needs on one shard")
	}
	return nil
}
