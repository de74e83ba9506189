package sqlroute

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// classifyVacuum accepts VACUUM and ANALYZE without FULL, which would block the streams and every client of a table on all shards.
func (p *Plan) classifyVacuum(statement *pg.VacuumStmt) *Error {
	if slices.ContainsFunc(statement.Options, func(option *pg.Node) bool {
		return option.GetDefElem().GetDefname() == "full" && !slices.Contains(falseValues, strings.ToLower(formatOptionValue(option.GetDefElem())))
	}) {
		return newRefusal("Run it on one shard at a time as the administrator, while no move is running.", "VACUUM FULL is not supported by the router")
	}
	if p.Kind, p.CommandTag, p.EveryShardSQL = KindEveryShard, "ANALYZE", p.SQL; statement.IsVacuumcmd {
		p.CommandTag = "VACUUM"
	}
	return nil
}

// analyzeSetval reports whether statement is a SELECT of only setval with constants, as pg_dump writes it, and then fills the plan.
func (p *Plan) analyzeSetval(statement *pg.Node) bool {
	targets := statement.GetSelectStmt().GetTargetList()
	if len(targets) != 1 {
		return false
	}
	call := targets[0].GetResTarget().GetVal().GetFuncCall()
	if getBuiltinName(call.GetFuncname()) != "setval" || len(call.Args) < 2 || len(call.Args) > 3 {
		return false
	}
	name, number, isCalled := call.Args[0].GetAConst().GetSval(), call.Args[1].GetAConst(), true
	value, err := strconv.ParseInt(number.GetFval().GetFval(), 10, 64)
	if number.GetIval() != nil {
		value, err = int64(number.GetIval().Ival), nil
	}
	if len(call.Args) == 3 {
		isCalled = call.Args[2].GetAConst().GetBoolval().GetBoolval()
	}
	if name == nil || err != nil {
		return false
	}
	// Any other clause or kind of argument makes the canonical texts differ.
	arguments := fmt.Sprintf("%s, %d, %t", sqltext.QuoteLiteral(name.Sval), value, isCalled)
	plainSQL := fmt.Sprintf("SELECT %ssetval(%s)", strings.Repeat("pg_catalog.", len(call.Funcname)-1), arguments)
	if len(call.Args) == 2 {
		plainSQL = strings.TrimSuffix(plainSQL, ", true)") + ")"
	}
	plain, parseError := parseStatement(plainSQL)
	if parseError != nil {
		return false
	}
	expected, _ := formatStatement(plain)
	if actual, _ := formatStatement(statement); actual == "" || actual != expected {
		return false
	}
	p.Kind, p.CommandTag, p.EveryShardSQL = KindEveryShard, "SELECT", "SELECT pgrekey.advance_sequence("+arguments+") AS setval"
	return true
}
