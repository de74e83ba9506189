package preflight

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// The settings with which a migration states what --assume-unique and --assume-colocated state for a move.
const (
	AssumeUniqueSetting    = "pgrekey.assume_unique"
	AssumeColocatedSetting = "pgrekey.assume_colocated"
)

// ShardSchema is what CheckSchema needs of one shard.
type ShardSchema struct {
	source
	// assumed has the values of the session's settings.
	assumed Request
	// reuse covers the elements of earlierRelations that are still valid.
	reuse            *introspect.Reuse
	earlierRelations []catalog.Relation
}

// InspectSchema reads the digests of the objects that conn sees, and the rows of referenceTables.
// Any role can call it, and the methods of its result, in a transaction. They copy what reuse covers from earlier. Both may be nil.
func InspectSchema(ctx context.Context, conn *pgx.Conn, shard string, referenceTables []catalog.Table,
	reuse *introspect.Reuse, earlier *ShardSchema,
) (schema *ShardSchema, err error) {
	schema, earlier = &ShardSchema{source: source{shard: shard, conn: conn, tables: referenceTables}}, cmp.Or(earlier, &ShardSchema{})
	if earlier.definitions != nil {
		schema.reuse, schema.earlierRelations = reuse, earlier.definitions.Relations
	}
	const readList = `regexp_split_to_array(btrim(current_setting('%s', true)), '\s*,\s*')`
	err = conn.QueryRow(ctx, fmt.Sprintf("SELECT "+readList+", "+readList, AssumeUniqueSetting, AssumeColocatedSetting)).
		Scan(&schema.assumed.AssumeUnique, &schema.assumed.AssumeColocated)
	if err != nil {
		return nil, err
	}
	digests, err := drift.RefreshSchemaDigests(ctx, conn, reuse, earlier.schemaDigests)
	if err != nil {
		return nil, err
	}
	schema.setDigests(digests)
	return schema, schema.readReferenceDigests(ctx)
}

// ReadDefinitions reads the views and functions. CheckSchema needs those of the first shard.
func (s *ShardSchema) ReadDefinitions(ctx context.Context, conn *pgx.Conn) (err error) {
	s.definitions, err = introspect.RefreshDefinitions(ctx, conn, s.reuse, s.earlierRelations)
	return err
}

// ReadUnsupported makes CheckSchema include the shard's result of ListUnsupported.
func (s *ShardSchema) ReadUnsupported(ctx context.Context, conn *pgx.Conn) (err error) {
	s.unsupported, err = ListUnsupported(ctx, conn)
	return err
}

// GetDefinitions returns nil before ReadDefinitions.
func (s *ShardSchema) GetDefinitions() *catalog.Definitions { return s.definitions }

// GetSum returns a hash of the shard's definitions.
func (s *ShardSchema) GetSum() string { return s.schemaSum }

// CheckSchema returns what CreatePlan would refuse if each layout of shardMap were the target of a move.
// shards is in the order of the layouts and their shards.
func CheckSchema(shardMap *shardmap.Map, shards []*ShardSchema) []refusal.Problem {
	var findings report
	for _, layout := range shardMap.ListLayouts() {
		var sources []*source
		for _, schema := range shards {
			if layout.HasShard(schema.shard) {
				sources = append(sources, &schema.source)
			}
		}
		findings.checkSources(sources)
		findings.checkLayout(layout, shardMap.Tables, shards[0])
	}
	if shardMap.Move != nil {
		findings.checkMovingTables(shardMap)
		findings.checkTableCount(shardMap.Tables)
		findings.checkAppliedCode(shardMap.Tables, shards[0].definitions)
	}
	var problems []refusal.Problem
	for _, problem := range findings.problems {
		if !slices.Contains(problems, problem) {
			problems = append(problems, problem)
		}
	}
	return problems
}

func (r *report) checkLayout(layout *shardmap.Layout, tables []catalog.Table, first *ShardSchema) {
	for index := range tables {
		r.checkCurrentKey(&tables[index], layout.TableKeys[tables[index].FormatName()])
	}
	if len(layout.Shards) == 1 {
		return
	}
	checker := constraintChecker{
		report: r, tableKeys: layout.TableKeys, canSplitTenants: true,
		keyName:   formatKeyName(layout),
		unique:    newAssumptions("first run SET LOCAL "+AssumeUniqueSetting+" = '%s'", first.assumed.AssumeUnique),
		colocated: newAssumptions("first run SET LOCAL "+AssumeColocatedSetting+" = '%s'", first.assumed.AssumeColocated),
	}
	checker.checkPreparable(tables, first.definitions)
	if checker.checkTables(tables, first.definitions); !checker.canSplitTenants && placement.SplitsTenants(layout) {
		r.addProblem("a foreign key or a trigger joins tables with different prefixes of "+checker.keyName+
			", but the layout splits tenants over ranges",
			"give both tables every column of the key")
	}
}

func (r *report) checkMovingTables(shardMap *shardmap.Map) {
	for index := range shardMap.Tables {
		table := &shardMap.Tables[index]
		currentKey, newKey := shardMap.Current.TableKeys[table.FormatName()], shardMap.Move.Target.TableKeys[table.FormatName()]
		if !table.IsReference && !table.IsPartitioned {
			r.checkRowIdentity(table, currentKey, newKey, nil)
		}
		if table.Root == "" && len(currentKey.Columns) > 0 && len(newKey.Columns) == 0 {
			r.addProblem(formatMissingKey(table, shardMap.Move.Target.KeyColumns), "add the columns of the new key")
		}
	}
}
