package sqlroute

const nextvalName = "nextval"

// ReadsSequence reports whether the statement can call nextval and is not a write. The commit of a
// write makes its values durable. Other values can be issued again after a crash or a failover.
func (p *Plan) ReadsSequence() bool {
	return p.query != nil && p.query.callsNextval && (p.Kind == KindRead || p.Kind == KindLockingRead || p.Kind == KindAnyShard)
}
