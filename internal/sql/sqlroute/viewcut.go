package sqlroute

import (
	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// ListUnfilterableViews returns the names of the views that a role may read without their tables, and
// on whose output no condition can hide the follower rows of a move to a layout with newKeys as its TableKeys.
func ListUnfilterableViews(tables []catalog.Table, definitions *catalog.Definitions, newKeys map[string]keyspace.Key) (names []string) {
	var s *schema
	for _, view := range definitions.Relations {
		if !view.GrantsAccess {
			continue
		}
		if s == nil {
			s = newSchema(tables, definitions)
		}
		name := sqltext.Identifier{view.Schema, view.Name}.Sanitize()
		statement, err := parseStatement("SELECT * FROM " + name)
		if err != nil {
			continue
		}
		// The router refuses a view with an error in any phase.
		if a, _ := runAnalyzer(statement, s, ""); a.err == nil && a.listViewOutputs(&shardmap.Layout{TableKeys: newKeys}) == nil {
			names = append(names, name)
		}
	}
	return names
}
