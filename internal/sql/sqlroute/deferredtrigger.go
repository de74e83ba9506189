package sqlroute

// ConstraintMode is the mode that a SET CONSTRAINTS gives to the constraints with one name.
type ConstraintMode struct {
	// Schemas is empty for an unqualified name, and else has one element.
	Schemas    []string `json:"schemas,omitempty"`
	Name       string   `json:"name"`
	IsDeferred bool     `json:"is_deferred"`
}

// ListConstraintModes returns, in order, the modes that statements set after their last SET CONSTRAINTS ALL. The result is not nil.
func ListConstraintModes(statements []string) []ConstraintMode {
	modes := []ConstraintMode{}
	for _, sql := range statements {
		node, _ := parseStatement(sql) // The planner has parsed it before.
		command := node.GetConstraintsSetStmt()
		if command != nil && len(command.Constraints) == 0 {
			modes = modes[:0]
		}
		for _, constraint := range command.GetConstraints() {
			mode := ConstraintMode{Name: constraint.GetRangeVar().GetRelname(), IsDeferred: command.Deferred}
			if schemaName := constraint.GetRangeVar().GetSchemaname(); schemaName != "" {
				mode.Schemas = []string{schemaName}
			}
			modes = append(modes, mode)
		}
	}
	return modes
}

// CanQueueDeferredWrite reports whether the statement can queue a deferred trigger that writes.
func (p *Plan) CanQueueDeferredWrite() bool {
	effects := p.GetEffects()
	return effects.hasDeferredWrite || effects.HasUnknownCode && p.GetSchemaEffects().hasDeferredWrite
}

// NeedsDeferredWriteCheck reports whether a commit on one shard must check its deferred triggers for returned rows.
func (p *Plan) NeedsDeferredWriteCheck() bool { return p.CanQueueDeferredWrite() }

// NeedsPlainCommit reports whether a run of the deferred triggers before the commit could give a constraint another mode,
// or show them another current_query().
func (p *Plan) NeedsPlainCommit() bool {
	return p.schema.hasConstraintCommand || p.schema.hasDeferredQueryRead || p.GetEffects().DeferredModes.NestedTriggers != nil
}

// CanDeferSignalHandler reports whether the statement can queue a deferred trigger that reaches code with Effects.CanCatchSignal.
func (p *Plan) CanDeferSignalHandler() bool {
	effects := p.GetEffects()
	return p.CanQueueDeferredWrite() && (effects.CanCatchSignal || effects.HasUnknownCode && p.GetSchemaEffects().CanCatchSignal)
}

// findDeferredHandler returns effectIndex.hasDeferredHandler. The index must have all of codes.
func (s *schema) findDeferredHandler(codes []CodeEffects) bool {
	for position := range codes {
		if code := &codes[position]; code.IsDeferrable {
			if effects, _ := s.effects.collectFiredEffects(s.scanImplicitCode(code)); effects.CanCatchLockTimeout {
				return true
			}
		}
	}
	return false
}
