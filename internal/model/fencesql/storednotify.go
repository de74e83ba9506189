package fencesql

import (
	"regexp"
	"strings"
)

// The wrapper of a notification has two parts, around the original statement, which can contain other wrappers.
// Without a router, it runs only that statement. TimeWrapperPattern matches each part.
const (
	notifyWrapperStart = "IF pg_catalog.current_setting('pgrekey.notify_mode', true) <> '' THEN "
	notifyWrapperEnd   = "; END IF /* 'pgrekey.notify_mode' */"
	// emptyConditionalEnd ends an IF that only evaluates a call. Unlike PERFORM, it does not set FOUND.
	emptyConditionalEnd = " IS NULL THEN END IF"

	notifyWrapperStartPattern = `IF pg_catalog[.]current_setting[(]'pgrekey[.]notify_mode', true[)] <> '' THEN (?:PERFORM|IF) pgrekey_override[.]pg_notify`
	notifyWrapperEndPattern   = `; END IF /[*] 'pgrekey[.]notify_mode' [*]/`
	notifyWrapperPartPattern  = notifyWrapperStartPattern + `[^;]*; ELSE |` + notifyWrapperEndPattern
)

var notifyWrapperPattern = regexp.MustCompile(
	notifyWrapperStartPattern + `([^;]*?)(?:` + emptyConditionalEnd + `)?; ELSE [^;]*` + notifyWrapperEndPattern)

// FormatNotifyWrapper returns the wrapper of statementSQL, a PERFORM of pg_notify with argumentList.
// If either has a semicolon, it returns statementSQL, because the wrapper could not be removed.
func FormatNotifyWrapper(statementSQL, argumentList string) string {
	return formatNotifyBranches("PERFORM pgrekey_override.pg_notify"+argumentList, statementSQL)
}

// FormatNotifyCommandWrapper is FormatNotifyWrapper for NOTIFY, which leaves FOUND unchanged.
func FormatNotifyCommandWrapper(statementSQL, argumentList string) string {
	return formatNotifyBranches("IF pgrekey_override.pg_notify"+argumentList+emptyConditionalEnd, statementSQL)
}

func formatNotifyBranches(overrideSQL, statementSQL string) string {
	if strings.Contains(overrideSQL+statementSQL, ";") {
		return statementSQL
	}
	return notifyWrapperStart + overrideSQL + "; ELSE " + statementSQL + notifyWrapperEnd
}

// ReplaceNotifyWrappers replaces each such wrapper in sql by a call of functionName with the same arguments.
func ReplaceNotifyWrappers(sql, functionName string) string {
	return notifyWrapperPattern.ReplaceAllString(sql, "PERFORM "+functionName+"$1")
}
