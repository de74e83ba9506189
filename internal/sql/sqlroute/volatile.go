package sqlroute

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// VOLATILE is the default of CREATE FUNCTION, and most functions that return a set have it without need. So their bodies decide.

// generatorFunctions return another value for each call.
var generatorFunctions = strings.Fields(`clock_timestamp timeofday nextval random random_normal gen_random_uuid gen_random_bytes gen_salt
	uuid_generate_v1 uuid_generate_v1mc uuid_generate_v4 uuidv4 uuidv7`)

// callsGenerator reports whether sql reaches a call of one of generatorFunctions, also through other functions.
func (s *schema) callsGenerator(sql string) bool {
	texts := []string{sql}
	for next := 0; next < len(texts); next++ { //nolint:intrange // The loop appends to texts.
		tokens := lexer{sql: texts[next]}
		var previous token
		for current := tokens.readToken(); current.kind != tokenEnd; previous, current = current, tokens.readToken() {
			if !current.isSymbol("(") || previous.kind != tokenWord && !strings.HasPrefix(previous.text, `"`) {
				continue
			}
			name := parseIdentifierToken(previous)
			if slices.Contains(generatorFunctions, name) {
				return true
			} else if function := s.functions[name]; function != nil {
				texts = appendDistinct(texts, function.texts...)
			}
		}
	}
	return false
}

// isGeneratorCall reports whether call can reach one of generatorFunctions.
func (s *schema) isGeneratorCall(call *pg.FuncCall) bool {
	function := s.findUserFunction(call)
	return slices.Contains(generatorFunctions, getString(call.Funcname[len(call.Funcname)-1])) ||
		function != nil && slices.ContainsFunc(function.texts, s.callsGenerator)
}

// isVolatileCall reports whether call, which may be nil, can have another result on each shard.
func (s *schema) isVolatileCall(call *pg.FuncCall) bool {
	if call == nil {
		return false
	}
	class := s.classifyFunction(call)
	return class == classVolatile || class == classSet && s.isGeneratorCall(call)
}
