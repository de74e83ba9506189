package sqlroute

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// isRestrictedColumn reports whether a role may select from table, but not its column called name.
func (s *schema) isRestrictedColumn(table *catalog.Table, name string) bool {
	for _, unreadable := range s.findDefinition(table).UnreadableColumns {
		if slices.Contains(unreadable, name) {
			return true
		}
	}
	return false
}
