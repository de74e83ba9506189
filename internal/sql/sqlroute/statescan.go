package sqlroute

import (
	"regexp"
	"slices"
	"strings"
)

// The patterns of this file match the result of normalizeCode.

const statementStart = ` (?:;|begin|then|else|loop|atomic) `

// sessionChanges has each way in which SQL changes the state of its session, other than nextval and the settings.
var sessionChanges = []struct {
	pattern *regexp.Regexp
	// undoText, unless it is empty, shows that the code also reverts the change. The connection is reset, as after any unsafe code.
	undoText string
	cause    string
}{
	{regexp.MustCompile(`[ .]pg_(try_)?advisory_lock(_shared)? `), "pg_advisory_unlock", "takes a session-level advisory lock"},
	{regexp.MustCompile(`[ .]setseed `), "", "calls setseed"},
	{regexp.MustCompile(`[ .](` + strings.Join(settingFunctions, "|") + `) \( [^)]`), "", "changes a setting of an extension"},
	{regexp.MustCompile(` update pg_settings `), "", "updates pg_settings"},
	{regexp.MustCompile(` with hold for `), "", "declares a cursor WITH HOLD"},
	{regexp.MustCompile(` create ((or replace |global |local )*temp(orary)? |[^;(]* pg_temp\.)`), " drop ", "creates a temporary object"},
	{regexp.MustCompile(statementStart + `listen (\w+ |% \w+ )?; `), "", "contains LISTEN"},
	{regexp.MustCompile(statementStart + `prepare (% )?\w+ (\([^;]*\) )?as `), " deallocate ", "contains PREPARE"},
	{regexp.MustCompile(statementStart + `(deallocate (prepare )?all|discard \w+|load '[^']*') ; `), "", "has DEALLOCATE, DISCARD or LOAD"},
}

// settingFunctions are the functions of selfContainedExtensions that change a setting of the session when they have an argument.
var settingFunctions = []string{"set_limit", "isn_weak"}

var (
	sequenceStatePattern = regexp.MustCompile(`[ .](currval|lastval) `)
	setStatementPattern  = regexp.MustCompile(statementStart + `(?:set (local )?([\w.]+|%|;)|(reset) ([\w.]+|%|;))`)
	settingCallPattern   = regexp.MustCompile(` (set_config|current_setting) \((?: '([\w.]+)'(?: : : text)? [,)])?`)
	showStatementPattern = regexp.MustCompile(statementStart + `show ([\w.]+)`)
	lockHandlerPattern   = regexp.MustCompile(` exception when (.* )?(others|lock_not_available|object_not_in_prerequisite_state|sqlstate) `)
	signalHandlerPattern = regexp.MustCompile(` exception when (.* )?` +
		`(assert_failure|plpgsql_error|query_canceled|operator_intervention|sqlstate '(p000[04]|570(00|14)|\?)') `)
	// caseKeywords can follow a column that has the name of a statement, in a CASE expression.
	caseKeywords = strings.Fields("end else when is and or")
	// localFlagPattern matches the last argument of a set_config that lasts until the end of the transaction.
	localFlagPattern = regexp.MustCompile(` , (true|'(t|true|on|y|yes|1)')( : : bool(ean)?)? $`)
)

// scanCode returns the direct effects of the SQL of one function, policy or expression.
func scanCode(sql string) Effects {
	text := normalizeCode(sql)
	effects := scanSessionState(text)
	effects.addEffects(scanTimeReads(text), "")
	return effects
}

func scanSessionState(text string) (effects Effects) {
	for _, change := range sessionChanges {
		if change.pattern.MatchString(text) && (change.undoText == "" || !strings.Contains(text, change.undoText)) {
			effects.sessionChange = change.cause
		}
	}
	if strings.Contains(text, " current_schema") || readsPathFromView(text) {
		effects.ReadSettings = []string{searchPathSetting}
	}
	effects.ReadsSequenceState = sequenceStatePattern.MatchString(text)
	effects.CanCatchLockTimeout = lockHandlerPattern.MatchString(text)
	effects.CanCatchSignal = signalHandlerPattern.MatchString(text)
	for _, match := range setStatementPattern.FindAllStringSubmatch(text, -1) {
		switch name := match[2] + match[4]; {
		case match[1] != "":
			effects.LocalSettings = appendDistinct(effects.LocalSettings, parseSettingName(name))
		case name != "constraints" && name != "transaction" && !slices.Contains(caseKeywords, name):
			effects.sessionChange = "contains SET without LOCAL, or RESET"
		}
	}
	for _, match := range showStatementPattern.FindAllStringSubmatch(text, -1) {
		effects.ReadSettings = appendDistinct(effects.ReadSettings, match[1])
	}
	for _, match := range settingCallPattern.FindAllStringSubmatchIndex(text, -1) {
		switch name := parseSettingName(text[max(match[4], 0):max(match[5], 0)]); {
		case text[match[2]:match[3]] == "current_setting":
			effects.ReadSettings = appendDistinct(effects.ReadSettings, name)
		case localFlagPattern.MatchString(cutArguments(text[match[3]:])):
			effects.LocalSettings = appendDistinct(effects.LocalSettings, name)
		default:
			effects.sessionChange = "calls set_config without is_local = true"
		}
	}
	if slices.Contains(effects.LocalSettings, seedSetting) {
		effects.sessionChange = "sets the random seed"
	}
	return effects
}

// parseSettingName returns AnySetting for the placeholder or the absence of a name.
func parseSettingName(text string) string {
	if strings.Trim(text, "%;") == "" || strings.HasSuffix(text, ".") {
		return AnySetting
	}
	return text
}

// cutArguments returns text up to the parenthesis that closes its first one.
func cutArguments(text string) string {
	depth := 0
	for index, character := range text {
		switch character {
		case '(':
			depth++
		case ')':
			if depth--; depth == 0 {
				return text[:index]
			}
		case ';':
			return ""
		}
	}
	return ""
}
