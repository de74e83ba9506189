package sqlroute

import (
	"regexp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// AdvisoryScope says how long the lock of an advisory lock function lasts.
type AdvisoryScope int

// The scopes. The functions that unlock have ScopeSession.
const (
	ScopeNone AdvisoryScope = iota
	ScopeSession
	ScopeTransaction
)

var advisoryFunctionPattern = regexp.MustCompile(`^pg_(try_)?advisory_`)

// analyzeAdvisoryCall fills the plan of a SELECT that consists of one call of an advisory lock
// function, with arguments that need no table. It reports whether statement is one.
func (p *Plan) analyzeAdvisoryCall(statement *pg.Node, searchPath SearchPath) bool {
	targets := statement.GetSelectStmt().GetTargetList()
	if len(targets) != 1 {
		return false
	}
	call := targets[0].GetResTarget().GetVal().GetFuncCall()
	name := getBuiltinName(call.GetFuncname())
	if !advisoryFunctionPattern.MatchString(name) || !proto.Equal(statement, makeSelectNode(&pg.SelectStmt{TargetList: targets})) {
		return false
	}
	arguments := &pg.SelectStmt{}
	for _, argument := range call.Args {
		arguments.TargetList = append(arguments.TargetList, pg.MakeResTargetNodeWithVal(argument, 0))
	}
	a, _ := runAnalyzer(makeSelectNode(arguments), p.schema, searchPath)
	if a.err != nil || a.fromItemCount > 0 || a.readsReferenceTable || a.settingCalls != nil {
		return false
	}
	p.Kind, p.CommandTag, p.ParameterCount, p.AdvisoryScope = KindAdvisoryCall, "SELECT", a.parameterCount, ScopeSession
	if strings.Contains(name, "_xact_") {
		p.AdvisoryScope = ScopeTransaction
	}
	return true
}
