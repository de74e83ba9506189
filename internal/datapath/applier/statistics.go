package applier

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// WithReferenceStatistics returns d and an ANALYZE of each reference table among tables. Autovacuum never analyzes a partitioned one.
func (d DeferredDDL) WithReferenceStatistics(tables []catalog.Table) *DeferredDDL {
	var statements []string
	for index := range tables {
		if table := &tables[index]; table.IsReference && table.Root == "" {
			statements = append(statements, "ANALYZE "+table.FormatName())
		}
	}
	d.Others = slices.Concat(statements, d.Others)
	return &d
}
