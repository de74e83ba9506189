package sqlroute

// LogsCountedRows reports whether a row count above zero in the command tag proves that the statement has written WAL.
// Views are read-only, so only a rule can substitute the count of another statement.
func (p *Plan) LogsCountedRows() bool {
	if p.Kind != KindWrite || p.CommandTag == "SELECT" || p.query.writesReferenceTable {
		return false
	}
	for index := range p.query.references {
		if table := p.query.references[index].table; table.HasRules || table.HasUnloggedRows {
			return false
		}
	}
	return true
}
