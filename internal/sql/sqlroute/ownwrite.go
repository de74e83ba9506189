package sqlroute

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// RowChanges says what writes can have done to the tables of a read.
type RowChanges struct {
	CanInsert bool
	// CanDelete is true if they can remove whole rows from its result, and CanUpdate if they can change it in any other way.
	CanDelete, CanUpdate bool
}

// AddWrite adds what write, with all code that it can run, can do to the tables of read.
func (c *RowChanges) AddWrite(write, read *Plan) {
	effects := write.GetEffects()
	c.CanUpdate = c.CanUpdate || effects.HasUnknownCode
	hasOneTable := len(read.query.references) == 1 && !read.query.readsReferenceTable
	for _, written := range effects.writes {
		isWritten := func(reference tableReference) bool {
			return tableEvent{reference.table.GetRootName(), written.event} == written
		}
		switch {
		case !slices.ContainsFunc(read.query.references, isWritten) && (!write.query.writesReferenceTable || !read.query.readsReferenceTable):
		case written.event == catalog.EventInsert:
			c.CanInsert = true
		case written.event == catalog.EventDelete && hasOneTable:
			c.CanDelete = true
		default:
			c.CanUpdate = true
		}
	}
}
