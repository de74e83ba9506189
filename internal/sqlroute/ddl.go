package sqlroute

// DDL describes a statement of KindDDL. It has what the text alone tells; the catalogs tell the rest after the statement has run.
type DDL struct {
	// SQL is the text for the shards.
	SQL string
	// NonAdditivePart names a part of the statement that a move cannot follow, or is empty.
	NonAdditivePart string
	// Table is the catalog.Table.FormatName of the table of an ALTER TABLE or CREATE INDEX, if the map has it.
	Table string
	// RetypedColumns names the columns of ALTER COLUMN ... TYPE.
	RetypedColumns []string
	// BuildsIndexConcurrently is true for CREATE INDEX CONCURRENTLY.
	BuildsIndexConcurrently bool
}
