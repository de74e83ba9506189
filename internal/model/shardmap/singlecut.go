package shardmap

// After a cut of only some ranges, a shard has owned rows and follower rows in one table. Routers hide the follower rows from
// clients' statements, but cannot hide them from stored code. A move whose schema could meet them therefore needs a single cut.

// NeedsSingleCut reports whether every cut must leave all ranges in one layout. m may be nil.
func (m *Move) NeedsSingleCut() bool { return m != nil && len(m.SingleCutReasons) > 0 }

// IsPartlyMoved reports whether a shard can own a range and follow another.
func (m *Move) IsPartlyMoved() bool {
	return m.HasMovedRanges() && (!m.IsFullyMoved() || m.Target.HasServingSource())
}

// IsPartialCut reports whether each layout owns a range after a cut of ranges, which have not changed their owner yet.
func (m *Move) IsPartialCut(ranges []int, isRollback bool) bool {
	if isRollback {
		return len(ranges) < m.CountMovedRanges()
	}
	return m.CountMovedRanges()+len(ranges) < m.Target.CountAssignedRanges()
}

// ExposesFollowerRows reports whether the move is partly moved although it needs a single cut. Only an upgrade, a restored map
// or a failover that loses a cut causes that. Routers then admit no write, and the leader rolls back. m may be nil.
func (m *Move) ExposesFollowerRows() bool { return m.NeedsSingleCut() && m.IsPartlyMoved() }

// ForbidsPartialCuts is Move.NeedsSingleCut for both the present schema and one that a migration may have committed.
func (m *Map) ForbidsPartialCuts() bool {
	return m.Move.NeedsSingleCut() || m.IsSchemaChanging() && len(m.Migration.Proposal.SingleCutReasons) > 0
}

// RollBackExposedMove requests a rollback if Move.ExposesFollowerRows, unless a rollback or an abort is running.
func (m *Map) RollBackExposedMove() {
	if m.Move.ExposesFollowerRows() && (!m.Move.Request.ReturnsRanges() || m.Move.Request.IsDone) {
		m.ReplaceRequest(&Request{ID: m.Epoch, Command: CommandRollback})
	}
}

// ReturnsRanges reports whether r is a rollback or an abort. r may be nil.
func (r *Request) ReturnsRanges() bool {
	return r != nil && (r.Command == CommandRollback || r.Command == CommandAbort)
}
