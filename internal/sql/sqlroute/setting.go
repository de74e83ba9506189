package sqlroute

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

const seedSetting = "seed"

var (
	trueValues  = []string{"on", "true", "yes", "1"}
	falseValues = []string{"off", "false", "no", "0"}
	// warningLevels include warnings, both for a client and for the log.
	warningLevels = []string{"warning", "notice", "info", "debug", "debug1", "debug2", "debug3", "debug4", "debug5"}
)

// guardedSettings has the values that a client may choose, the first being the recommended one.
var guardedSettings = map[string]struct {
	values []string
	reason string
}{
	"synchronous_commit":       {append(slices.Clone(trueValues), "remote_apply"), "an acknowledged write could be lost in a failover"},
	"session_replication_role": {[]string{"origin"}, "it would disable the triggers of the fence"},
	"client_min_messages":      {append(slices.Clone(warningLevels), "log"), "it would hide the warning of a commit that no standby has"},
	"log_min_messages":         {warningLevels, "it would hide the warning of a commit that no standby has"},
	// SQL_ASCII disables conversion, so the bytes are still UTF-8.
	"client_encoding":             {[]string{"utf8", "utf-8", "utf_8", "unicode", "sql_ascii"}, "text keys are hashed as UTF-8"},
	"standard_conforming_strings": {trueValues, "the router and the shards would parse strings differently"},
	"array_nulls":                 {trueValues, "the router and the shards would parse arrays differently"},
	"transform_null_equals":       {falseValues, "the router and the shards would interpret = NULL differently"},
}

// CheckSetting refuses a value of a run-time parameter that would break a
// guarantee. GetPlan applies it to SET; the router applies it to startup parameters.
func CheckSetting(name, value string) error {
	if err := checkSetting(strings.ToLower(name), value); err != nil {
		return err
	}
	return nil
}

// checkChange is checkSetting for a statement, which can also set a hint.
func (s Setting) checkChange() *Error {
	switch {
	case s.Name != HintSetting:
		return checkSetting(s.Name, s.Value)
	case !s.IsLocal:
		return newRefusal("Use SET LOCAL.",
			"%s lasts for one transaction: in a session it would hide rows from the next user of a pooled connection", HintSetting)
	}
	return nil
}

func checkSetting(name, value string) *Error {
	if strings.HasPrefix(name, "pgrekey.") && !strings.HasPrefix(name, "pgrekey.assume_") { // A migration reads those.
		return newRefusal("Use another prefix.", "setting %q is reserved for the router", name)
	}
	if name == seedSetting {
		return newRefusal("Generate the numbers in the application.", "setting seed is not supported: it changes one pooled connection")
	}
	guarded, isGuarded := guardedSettings[name]
	// Some drivers quote the value of a startup parameter, which PostgreSQL accepts for an encoding.
	if !isGuarded || slices.Contains(guarded.values, strings.ToLower(strings.Trim(value, "'"))) {
		return nil
	}
	return newRefusal("Set it to "+guarded.values[0]+".", "%s = %q is not supported: %s", name, value, guarded.reason)
}

func (p *Plan) classifySet(statement *pg.VariableSetStmt) *Error {
	p.Kind, p.CommandTag = KindSet, "SET"
	setting := Setting{Name: strings.ToLower(statement.Name), IsLocal: statement.IsLocal}
	switch statement.Kind {
	case pg.VariableSetKind_VAR_RESET_ALL:
		p.Kind, p.CommandTag = KindResetAll, "RESET"
		return nil
	case pg.VariableSetKind_VAR_SET_MULTI:
		return p.classifyTransactionSet(statement)
	case pg.VariableSetKind_VAR_RESET:
		p.CommandTag, setting.IsReset = "RESET", true
	case pg.VariableSetKind_VAR_SET_DEFAULT:
		setting.IsReset = true
	default:
		var isConstant bool
		if setting.Value, isConstant = formatSettingValue(setting.Name, statement.Args); !isConstant {
			return newRefusal("Give the value as a string or a number.", "this form of SET %s is not supported", setting.Name)
		}
		if err := setting.checkChange(); err != nil {
			return err
		}
	}
	if slices.Contains([]string{"transaction_isolation", "transaction_read_only", "transaction_deferrable"}, setting.Name) {
		p.Kind = KindSetTransaction
		p.setTransactionModes([]Setting{setting})
		return nil
	}
	p.Name, p.Settings = setting.Name, []Setting{setting}
	return nil
}

func (p *Plan) classifyTransactionSet(statement *pg.VariableSetStmt) *Error {
	switch statement.Name {
	case "TRANSACTION":
		p.Kind = KindSetTransaction
		p.setTransactionModes(listTransactionModes(statement.Args))
	case "SESSION CHARACTERISTICS":
		for _, mode := range listTransactionModes(statement.Args) {
			p.Settings = append(p.Settings, Setting{Name: "default_" + mode.Name, Value: mode.Value, IsLocal: statement.IsLocal})
		}
	default:
		return newRefusal("Connect to the shard as the administrator.", "SET %s is not supported: a snapshot belongs to one shard",
			statement.Name)
	}
	return nil
}

// formatSettingValue joins the arguments of SET as PostgreSQL's flatten_set_variable_args does.
func formatSettingValue(name string, arguments []*pg.Node) (string, bool) {
	isIdentifierList := name == "search_path" || name == "temp_tablespaces" || strings.HasSuffix(name, "_preload_libraries")
	if name == "timezone" && len(arguments) == 1 && arguments[0].GetTypeCast() != nil {
		return formatZoneInterval(arguments[0].GetTypeCast())
	}
	items := make([]string, len(arguments))
	for index, argument := range arguments {
		switch constant := argument.GetAConst().GetVal().(type) {
		case *pg.A_Const_Ival:
			items[index] = strconv.Itoa(int(constant.Ival.Ival))
		case *pg.A_Const_Fval:
			items[index] = constant.Fval.Fval
		case *pg.A_Const_Sval:
			items[index] = constant.Sval.Sval
			if isIdentifierList && !isPlainIdentifier(items[index]) {
				items[index] = sqltext.Identifier{items[index]}.Sanitize()
			}
		default:
			return "", false
		}
	}
	return strings.Join(items, ", "), len(items) > 0
}

var zoneOffsetPattern = regexp.MustCompile(`^[+-]?\d+:\d+$`)

// formatZoneInterval accepts the SET TIME ZONE INTERVAL '+02:00' HOUR TO MINUTE with which Sequelize starts a session.
func formatZoneInterval(interval *pg.TypeCast) (string, bool) {
	const hourToMinuteMask = 1<<10 | 1<<11
	offset, modifiers := interval.Arg.GetAConst().GetSval().GetSval(), interval.TypeName.GetTypmods()
	keepsMinutes := len(modifiers) == 0 || modifiers[0].GetAConst().GetIval().GetIval() == hourToMinuteMask
	return "INTERVAL '" + offset + "'", keepsMinutes && zoneOffsetPattern.MatchString(offset)
}

func isPlainIdentifier(name string) bool {
	return name != "" && !isDigit(name[0]) && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789_") == ""
}
