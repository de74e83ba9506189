package sqlroute

// InsertsRows reports whether the statement has an INSERT into a sharded table.
func (p *Plan) InsertsRows() bool {
	return p.query != nil && len(p.query.references) > 0 && p.query.references[len(p.query.references)-1].isInserted
}
