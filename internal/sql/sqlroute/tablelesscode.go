package sqlroute

import (
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// A statement that can run an operator, a cast or the code of a domain depends on their functions, and is refused if
// that code is unchecked, as a write is for a trigger. See journal/decisions/direct-ddl.md.

type tablelessCode struct {
	catalog.TypeCode
	// effects has the elements of catalog.Definitions.ImplicitCode with that kind and name.
	effects []*CodeEffects
}

// addTablelessCode fills s.tablelessCode.
func (s *schema) addTablelessCode(definitions *catalog.Definitions, codes []CodeEffects) {
	for _, described := range definitions.TypeCode {
		code := tablelessCode{TypeCode: described}
		for index := range codes {
			if effects := &codes[index]; effects.Table == "" && effects.Kind == described.Kind && effects.Name == described.Name {
				code.effects = append(code.effects, effects)
			}
		}
		s.tablelessCode = append(s.tablelessCode, code)
	}
}

// listTablelessCode returns the elements of s.tablelessCode that sql can run, if it can also use the objects called names.
func (s *schema) listTablelessCode(context sqlContext, sql string, names ...string) (codes []tablelessCode) {
	if s.tablelessCode == nil {
		return nil
	}
	syntax := scanTypeSyntax(context, sql, names)
	for _, code := range s.tablelessCode {
		checksDomain := code.Kind != domainDefaultKind && syntax.canConvertTo(&code.TypeCode, s.relationNames)
		isOfDomain := code.Kind != operatorKind && code.Kind != castKind
		// A table's check names an operator by its function.
		if syntax.canCall(&code.TypeCode) || slices.ContainsFunc(code.effects, syntax.namesFunctionOf) ||
			isOfDomain && syntax.canYieldType(&code.TypeCode) && (context != contextQuery || checksDomain) {
			codes = append(codes, code)
		}
	}
	return codes
}

// canConvertTo reports whether a query can convert a value to the domain of code: by a cast, a call, an array, hstore's #= or a constant.
func (t *typeSyntax) canConvertTo(code *catalog.TypeCode, relations map[string]bool) bool {
	namesType := slices.ContainsFunc(code.TypeSources, func(name string) bool {
		_, isRelation := relations[name]
		return t.isNamed[name] && !isRelation
	})
	return namesType || t.hasCast() || strings.ContainsAny(t.symbols, "([#") || code.CastContext == catalog.CastImplicit
}

func (t *typeSyntax) namesFunctionOf(code *CodeEffects) bool {
	return len(code.sources) > 1 && (code.Kind == operatorKind || code.Kind == castKind) && t.isNamed[code.sources[1].functionName]
}

// inspectTablelessCode records the code that the statement with the text sql, or an object that it reaches, can run.
func (a *analyzer) inspectTablelessCode(sql string) {
	if a.schema.tablelessCode == nil {
		return
	}
	search := a.schema.newObjectSearch(a.writtenTable == nil)
	search.scanSQL(sql, false)
	texts, names := search.listReachedSQL()
	context := contextQuery
	if a.writtenTable != nil || a.dependence.usesDefinitions || a.dependence.reachesStoredCode {
		context = contextAssignment
	}
	codes := a.schema.listTablelessCode(context, strings.Join(append(texts, sql), "\n;"), names...)
	for _, code := range codes {
		a.dependence.reachesStoredCode = true
		for _, effects := range code.effects {
			a.readsReferenceTable = a.readsReferenceTable || a.schema.reachesReferenceTable(effects)
			if effects.explainShardDependence() != "" {
				a.dependence.shardDependentCode = appendDistinct(a.dependence.shardDependentCode, dependentCode{effects, effects.formatIdentity(), a.schema})
			}
		}
	}
}

// reachesReferenceTable reports whether first, or an operator, a cast or a domain that it can run through any chain, uses a reference table.
func (s *schema) reachesReferenceTable(first *CodeEffects) bool {
	reached := []*CodeEffects{first}
	for next := 0; next < len(reached); next++ { //nolint:intrange // The loop appends to reached.
		if slices.ContainsFunc(reached[next].Uses, func(use TableUse) bool { return use.Table.IsReference }) {
			return true
		}
		for _, source := range reached[next].sources {
			for _, code := range s.listTablelessCode(contextAssignment, source.sql, source.functionName) {
				reached = appendDistinct(reached, code.effects...)
			}
		}
	}
	return false
}
