package preflight

import (
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// publishedTable is one row of publicationsQuery.
type publishedTable struct {
	// Table is the result of catalog.Table.FormatName.
	Table, Publication string
}

// publicationsQuery returns the tables whose updates or deletes the application publishes without a
// stored generated column. From version 18, such a table's updates fail under REPLICA IDENTITY FULL.
const publicationsQuery = `
SELECT formatted_name, pubname
FROM pg_publication_tables JOIN pg_publication USING (pubname)
JOIN application_relation AS relation ON (nspname, relname) = (schemaname, tablename)
WHERE current_setting('server_version_num')::integer >= 180000 AND (pubupdate OR pubdelete) AND NOT starts_with(pubname, 'pgrekey_')
    AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = relation.oid AND attgenerated = 's' AND attname <> ALL (attnames))
ORDER BY 1, 2`

// checkPublications is for a table that needs REPLICA IDENTITY FULL.
func (r *report) checkPublications(table *catalog.Table, published []publishedTable) {
	index := slices.IndexFunc(published, func(entry publishedTable) bool {
		return entry.Table == table.FormatName() || entry.Table == table.Root
	})
	if index >= 0 {
		r.addProblem(fmt.Sprintf("publication %q omits a generated column of table %s, "+
			"whose updates would therefore fail under REPLICA IDENTITY FULL",
			published[index].Publication, table.FormatName()), "set the publication's publish_generated_columns = stored")
	}
}
