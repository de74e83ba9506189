package sqlroute

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// This file says whether stored code depends on the session or the moment in which it runs.

// CanFireAtCommit reports whether a deferrable trigger can cause an event of trigger, and trigger only reads.
// The commit itself checks the mode of one that writes.
func CanFireAtCommit(tables []catalog.Table, definitions *catalog.Definitions, trigger *catalog.ImplicitCode) bool {
	index := newSchema(tables, definitions).effects
	firesTrigger := func(event tableEvent) bool {
		return slices.ContainsFunc(index.ofEvent[event], func(nested firedCode) bool {
			return nested.code != nil && nested.code.Name == trigger.Name && nested.code.Table == trigger.Table && !nested.code.canWrite()
		})
	}
	for _, codes := range index.ofEvent {
		for _, fired := range codes {
			if _, events := index.collectFiredEffects(fired); fired.code != nil && fired.code.IsDeferrable && slices.ContainsFunc(events, firesTrigger) {
				return true
			}
		}
	}
	return false
}

// FindUnqualifiedName returns a relation or a user's function that a called function finds through the session's search_path, or "".
func (c *CodeEffects) FindUnqualifiedName() string {
	for _, source := range c.sources {
		if !source.resolvesNamesLate || c.hasOwnSearchPath {
			continue
		}
		tokens := lexer{sql: source.sql}
		var previous token
		for current := tokens.readToken(); current.kind != tokenEnd; previous, current = current, tokens.readToken() {
			following, name := tokens, parseIdentifierToken(current)
			isCall := following.readToken().isSymbol("(") && c.index.functions[name] != nil
			isRelation := previous.isWord("from", "join") && (c.index.tables[name] != nil || c.index.views[name] != nil)
			if isCall && !previous.isSymbol(".") || isRelation {
				return name
			}
		}
	}
	return ""
}
