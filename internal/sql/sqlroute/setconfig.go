package sqlroute

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// A SELECT that has nothing but set_config calls is a SET with parameters. The
// router records the settings as it does for SET. A shard computes the result,
// with every call made local so that its pooled connection keeps nothing.

// settingArgument is a constant or a parameter of set_config.
type settingArgument struct {
	// parameterNumber is zero for a constant.
	parameterNumber int
	// constant is nil for NULL.
	constant []byte
}

// listSettingCalls returns the calls of a statement that consists of set_config calls, or nil.
func listSettingCalls(statement *pg.Node) (calls []*pg.FuncCall) {
	targets := statement.GetSelectStmt().GetTargetList()
	for _, target := range targets {
		call := target.GetResTarget().GetVal().GetFuncCall()
		if getBuiltinName(call.GetFuncname()) != "set_config" || len(call.Args) != 3 ||
			slices.ContainsFunc(call.Args, func(node *pg.Node) bool { _, isValid := parseSettingArgument(node); return !isValid }) {
			return nil
		}
		calls = append(calls, call)
	}
	if calls == nil || !proto.Equal(statement, makeSelectNode(&pg.SelectStmt{TargetList: targets})) {
		return nil
	}
	return calls
}

func parseSettingArgument(node *pg.Node) (argument settingArgument, isValid bool) {
	if cast := node.GetTypeCast(); cast != nil && len(cast.TypeName.Typmods) == 0 &&
		slices.Contains([]string{"text", "varchar", "bool"}, getBuiltinName(cast.TypeName.Names)) {
		node = cast.Arg
	}
	switch constant := node.GetAConst(); {
	case constant.GetSval() != nil:
		return settingArgument{constant: []byte(constant.GetSval().Sval)}, true
	case constant.GetBoolval().GetBoolval():
		return settingArgument{constant: []byte("true")}, true
	case constant.GetBoolval() != nil:
		return settingArgument{constant: []byte("false")}, true
	}
	return settingArgument{parameterNumber: int(node.GetParamRef().GetNumber())}, node.GetParamRef() != nil || node.GetAConst().GetIsnull()
}

// makeSettingCallsLocal keeps the third argument, which may be the only use of a parameter.
func (a *analyzer) makeSettingCallsLocal() {
	for _, call := range a.settingCalls {
		call.Args[2] = a.parseExpression(a.formatExpression(call.Args[2]) + " OR true")
	}
}

// ChangesSettings reports whether the statement consists of set_config calls. Its kind is KindAnyShard.
func (p *Plan) ChangesSettings() bool { return p.query != nil && len(p.query.settingCalls) > 0 }

// ListSettings returns the changes of one execution of a plan for which ChangesSettings is true.
func (p *Plan) ListSettings(request *Request) ([]Setting, error) {
	var settings []Setting
	for _, arguments := range p.query.settingCalls {
		var values [3][]byte
		for index, argument := range arguments {
			var err *Error
			if values[index], err = argument.evaluateText(inputs{request: request}, index == 2); err != nil {
				return nil, err
			}
		}
		setting := Setting{Name: strings.ToLower(string(values[0])), Value: string(values[1]), IsReset: values[1] == nil}
		if setting.IsLocal = isTrueText(values[2]); strings.HasPrefix(setting.Name, "transaction_") && setting.Name != "transaction_timeout" {
			return nil, newRefusal("Use SET TRANSACTION.", "setting %s with set_config is not supported", setting.Name)
		}
		if err := setting.checkChange(); err != nil && !setting.IsReset {
			return nil, err
		}
		settings = append(settings, setting)
	}
	return settings, nil
}

// evaluateText returns the text of the argument, or nil for NULL.
func (a settingArgument) evaluateText(in inputs, isBoolean bool) ([]byte, *Error) {
	if a.parameterNumber == 0 {
		return a.constant, nil
	}
	value, isBinary, typeOID := in.getParameter(a.parameterNumber - 1)
	switch {
	case isBoolean && isBinary && len(value) == 1:
		return []byte{'0' + min(value[0], 1)}, nil
	case value == nil, isBoolean && !isBinary, typeOID == 0, isTextType(typeOID) && typeOID != pgtype.BPCharOID:
		return value, checkText(string(value))
	}
	return nil, newRefusal("Pass it as text.", "a parameter of set_config with type OID %d is not supported", typeOID)
}

// isTrueText reports whether PostgreSQL's boolean input function returns true for text.
func isTrueText(text []byte) bool {
	word := strings.ToLower(strings.TrimSpace(string(text)))
	return slices.Contains([]string{"t", "tr", "tru", "y", "ye"}, word) || slices.Contains(trueValues, word)
}
