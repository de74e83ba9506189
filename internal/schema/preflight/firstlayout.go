package preflight

import (
	"context"
	"fmt"
	"reflect"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

const (
	unloggedQuery = `SELECT CASE relkind WHEN 'S' THEN 'sequence ' ELSE 'table ' END || formatted_name
		FROM application_relation WHERE relkind IN ('r', 'S') AND relpersistence = 'u' ORDER BY 1`
	inheritanceQuery = `SELECT child.formatted_name AS child, parent.formatted_name AS parent FROM pg_inherits
		JOIN application_relation AS child ON child.oid = inhrelid JOIN application_relation AS parent ON parent.oid = inhparent
		WHERE child.relkind = 'r' AND NOT child.relispartition ORDER BY 1, 2`
)

// CheckFirstLayout returns a *refusal.Error if the schema on conn would give wrong answers or lose rows in shardMap.Current,
// whose shards have replicaCount replicas. It accepts what only a move cannot handle, and sets shardMap.CheckedCode.
func CheckFirstLayout(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, replicaCount int, assumed Assumptions) error {
	definitions, err := introspect.ReadDefinitions(ctx, conn)
	if err != nil {
		return err
	}
	var findings report
	findings.checkFirstLayout(shardMap, definitions, assumed)
	if err := findings.checkInheritance(ctx, conn, shardMap.Current); err != nil {
		return err
	}
	if replicaCount > 1 {
		if err := findings.checkUnloggedRelations(ctx, conn); err != nil {
			return err
		}
	}
	if len(findings.problems) == 0 {
		return nil
	}
	return &refusal.Error{Operation: "the schema", Problems: findings.problems}
}

func (r *report) checkFirstLayout(shardMap *shardmap.Map, definitions *catalog.Definitions, assumed Assumptions) {
	checker := r.newFlagChecker(assumed)
	checker.keyName, checker.tableKeys = formatKeyName(shardMap.Current), listPlacementKeys(shardMap.Current)
	problemCount := len(r.problems)
	checker.checkTables(shardMap.Tables, definitions)
	checker.checkPreparable(shardMap.Tables, definitions)
	if len(shardMap.Current.Shards) == 1 { // One shard enforces everything, but the flags must still name constraints.
		r.problems = r.problems[:problemCount]
		checker.checkComputedCommands(shardMap.Tables, definitions)
	}
	checker.checkFlagValues()
	shardMap.CheckedCode = sqlroute.ListShardDependentCode(shardMap.Tables, definitions)
}

// checkComputedCommands has the part of checkImplicitCode that also applies to one shard, whose connections are pooled too.
func (c *constraintChecker) checkComputedCommands(tables []catalog.Table, definitions *catalog.Definitions) {
	for _, code := range sqlroute.AnalyzeImplicitCode(tables, definitions) {
		if code.UnsafeCause != "" && code.ExecutesComputedCommand() && !c.colocated.matchConstraint(findCodeTable(tables, &code), code.Name) {
			c.addProblem(describeCode(&code)+" executes a computed command, and the effect of a SET there would end with the transaction",
				fmt.Sprintf("start the command with a string constant or, if it never changes its session, "+c.colocated.remedyFormat, code.Name))
		}
	}
}

// listPlacementKeys returns the part of each table's key that selects a shard of layout: only the first column, unless tenants are split.
func listPlacementKeys(layout *shardmap.Layout) map[string]keyspace.Key {
	if placement.SplitsTenants(layout) {
		return layout.TableKeys
	}
	keys := make(map[string]keyspace.Key, len(layout.TableKeys))
	for tableName, key := range layout.TableKeys {
		keys[tableName] = keyspace.Key{Length: key.Length, Columns: key.Columns[:min(1, len(key.Columns))]}
	}
	return keys
}

func (r *report) checkUnloggedRelations(ctx context.Context, conn *pgx.Conn) error {
	relations, err := introspect.QueryCatalog(ctx, conn, unloggedQuery, pgx.RowTo[string])
	if err != nil {
		return fmt.Errorf("read the unlogged relations: %w", err)
	}
	for _, relation := range relations {
		r.addProblem(relation+" is unlogged, so each failover and each restart of its shard would reset it",
			"remove UNLOGGED from its definition, or pass --replicas 1")
	}
	return nil
}

// checkInheritance refuses a child table that a statement on its parent, which is routed by the parent's key, would not find.
func (r *report) checkInheritance(ctx context.Context, conn *pgx.Conn, layout *shardmap.Layout) error {
	pairs, err := introspect.QueryCatalog(ctx, conn, inheritanceQuery, pgx.RowToStructByPos[struct{ Child, Parent string }])
	if err != nil {
		return fmt.Errorf("read the tables with INHERITS: %w", err)
	}
	for _, pair := range pairs {
		if len(layout.Shards) > 1 && !reflect.DeepEqual(layout.TableKeys[pair.Child], layout.TableKeys[pair.Parent]) {
			r.addProblem(fmt.Sprintf("table %s inherits from table %s but has another shard key, so queries of the parent would miss rows",
				pair.Child, pair.Parent), "remove INHERITS, or give both tables the same key columns")
		}
	}
	return nil
}
