package preflight

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// Assumptions has the values of --assume-unique and --assume-colocated, as in Request.
type Assumptions struct {
	Unique    []string `yaml:"assume_unique"`
	Colocated []string `yaml:"assume_colocated"`
}

// MarkAssumedKeys sets catalog.UniqueIndex.IsAssumed of each generated key of tables that names has, and of its partitions' indexes.
func MarkAssumedKeys(tables []catalog.Table, names []string) {
	assumed, assumedByRoot := newAssumptions("", names), map[string][]*catalog.UniqueIndex{}
	for table, index := range catalog.IterateGeneratedKeys(tables) {
		index.IsAssumed = assumed.matchConstraint(table, index.Name)
		if index.IsAssumed && table.IsPartitioned {
			assumedByRoot[table.GetRootName()] = append(assumedByRoot[table.GetRootName()], index)
		}
	}
	for table, index := range catalog.IterateGeneratedKeys(tables) {
		isParent := func(parent *catalog.UniqueIndex) bool {
			return slices.Equal(parent.Expressions, index.Expressions) && parent.Predicate == index.Predicate
		}
		index.IsAssumed = index.IsAssumed || index.IsInherited && slices.ContainsFunc(assumedByRoot[table.Root], isParent)
	}
}

// GetAssumedUnique returns the value of the session's AssumeUniqueSetting.
func (s *ShardSchema) GetAssumedUnique() []string { return s.assumed.AssumeUnique }
