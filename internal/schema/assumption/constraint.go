// Package assumption compares the rows of the current layout with --assume-unique and --assume-colocated.
//
// A scan reads each shard in chunks, on a standby if it can, and reports suspects. The chunks have different
// snapshots, so a suspect becomes a Violation only when the primaries confirm it. See journal/decisions/assumption-check.md.
package assumption

import (
	"fmt"
	"hash/fnv"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// Kind is the name of a type of constraint.
type Kind string

// The kinds of a Constraint.
const (
	KindUnique     Kind = "unique constraint"
	KindExclusion  Kind = "exclusion constraint"
	KindForeignKey Kind = "foreign key"
)

// Constraint is an assumed constraint of one table with rows.
type Constraint struct {
	Kind Kind `json:"kind"`
	// Table is a result of catalog.Table.FormatName.
	Table string `json:"table"`
	Name  string `json:"name"`
}

func (c Constraint) String() string { return fmt.Sprintf("%s %q of table %s", c.Kind, c.Name, c.Table) }

func (c Constraint) computeID() uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(c.String()))
	return hash.Sum64()
}

// ListConstraints returns those that the target of shardMap.Move cannot enforce, and that the current rows can violate.
// Plans and migrations accept each of them only as an assumption, so the map does not need the flags' values.
func ListConstraints(shardMap *shardmap.Map) (constraints []Constraint) {
	for tableIndex := range shardMap.Tables {
		table := &shardMap.Tables[tableIndex]
		if table.IsReference {
			continue
		}
		for _, index := range table.UniqueIndexes {
			kind := KindUnique
			if index.IsExclusion {
				kind = KindExclusion
			}
			// The index of a partitioned table has the partition key, so conflicting rows are in the same partition.
			if !table.IsPartitioned && canHaveConflicts(shardMap, table, &index) {
				constraints = append(constraints, Constraint{Kind: kind, Table: table.FormatName(), Name: index.Name})
			}
		}
		for _, foreignKey := range table.ForeignKeys {
			if len(listUnpairedColumns(shardMap.Move.Target, table.FormatName(), foreignKey)) == 0 {
				continue
			}
			for _, tableName := range listTablesWithRows(shardMap.Tables, table) {
				constraints = append(constraints, Constraint{Kind: KindForeignKey, Table: tableName, Name: foreignKey.Name})
			}
		}
	}
	return constraints
}

func canHaveConflicts(shardMap *shardmap.Map, table *catalog.Table, index *catalog.UniqueIndex) bool {
	isCheckedByRouters := table.FindGeneratedColumn(index) != nil && !index.IsAssumed
	isEnforcedNow := len(shardMap.Current.Shards) == 1 || index.CoversKey(shardMap.Current.TableKeys[table.FormatName()])
	return !isCheckedByRouters && !isEnforcedNow && !index.CoversKey(shardMap.Move.Target.TableKeys[table.FormatName()])
}

// listUnpairedColumns returns each column of layout's key that foreignKey does not equate, by its names in both tables.
func listUnpairedColumns(layout *shardmap.Layout, tableName string, foreignKey catalog.ForeignKey) (pairs [][2]string) {
	columns, referencedColumns := layout.TableKeys[tableName].Columns, layout.TableKeys[foreignKey.ReferencedTable].Columns
	for keyIndex := range min(len(columns), len(referencedColumns)) {
		name, referencedName := columns[keyIndex].Name, referencedColumns[keyIndex].Name
		if position := slices.Index(foreignKey.Columns, name); position < 0 || foreignKey.ReferencedColumns[position] != referencedName {
			pairs = append(pairs, [2]string{name, referencedName})
		}
	}
	return pairs
}

// listTablesWithRows returns the name of table or, if it is partitioned, those of all leaves below its root.
func listTablesWithRows(tables []catalog.Table, table *catalog.Table) (names []string) {
	if !table.IsPartitioned {
		return []string{table.FormatName()}
	}
	for index := range tables {
		if leaf := &tables[index]; !leaf.IsPartitioned && leaf.Root == table.GetRootName() {
			names = append(names, leaf.FormatName())
		}
	}
	return names
}
