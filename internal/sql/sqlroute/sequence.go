package sqlroute

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"
)

const nextvalName = "nextval"

// ReadsSequence reports whether the statement can call nextval and is not a write. The commit of a
// write makes its values durable. Other values can be issued again after a crash or a failover.
func (p *Plan) ReadsSequence() bool {
	return p.query != nil && p.query.callsNextval && (p.Kind == KindRead || p.Kind == KindLockingRead || p.Kind == KindAnyShard)
}

// needsOwner reports whether a statement without sharded tables must run on a shard that owns a range.
// Another shard can have stale reference rows, and sequence values that have been given to others.
func (q *query) needsOwner() bool { return q.readsReferenceTable || q.callsNextval }

// substituteSequenceView redirects a reference to a system view of sequences to its copy with the declared increments.
func (a *analyzer) substituteSequenceView(reference *pg.RangeVar) {
	if isSequenceView(cmp.Or(reference.Schemaname, "pg_catalog"), reference.Relname) {
		reference.Schemaname, a.hasSequenceView = "pgrekey", true
	}
}

// requalifySequenceColumn is the visitor that does the same for each reference of the form schema.view.column.
func requalifySequenceColumn(node *pg.Node) bool {
	fields := node.GetColumnRef().GetFields()
	if index := len(fields) - 3; index >= 0 && isSequenceView(getString(fields[index]), getString(fields[index+1])) {
		fields[index] = pg.MakeStrNode("pgrekey")
	}
	return true
}

func isSequenceView(schemaName, name string) bool {
	return schemaName == "information_schema" && name == "sequences" || schemaName == "pg_catalog" && name == "pg_sequences"
}
