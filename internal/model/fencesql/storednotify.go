package fencesql

import (
	"regexp"
	"strings"
)

// The wrapper of a notification has two parts, around the original statement, which can contain other wrappers.
// Without a router, it runs only that statement. TimeWrapperPattern matches each part.
const (
	notifyWrapperStart = "IF pg_catalog.current_setting('pgrekey.notify_mode', true) <> '' THEN PERFORM pgrekey_override.pg_notify"
	notifyWrapperEnd   = "; END IF /* 'pgrekey.notify_mode' */"

	notifyWrapperStartPattern = `IF pg_catalog[.]current_setting[(]'pgrekey[.]notify_mode', true[)] <> '' THEN PERFORM pgrekey_override[.]pg_notify`
	notifyWrapperEndPattern   = `; END IF /[*] 'pgrekey[.]notify_mode' [*]/`
	notifyWrapperPartPattern  = notifyWrapperStartPattern + `[^;]*; ELSE |` + notifyWrapperEndPattern
)

var notifyWrapperPattern = regexp.MustCompile(notifyWrapperStartPattern + `([^;]*); ELSE [^;]*` + notifyWrapperEndPattern)

// FormatNotifyWrapper returns the wrapper of statementSQL, which has the effect of pg_notify with argumentList.
// If either has a semicolon, it returns statementSQL, because the wrapper could not be removed.
func FormatNotifyWrapper(statementSQL, argumentList string) string {
	if strings.Contains(statementSQL+argumentList, ";") {
		return statementSQL
	}
	return notifyWrapperStart + argumentList + "; ELSE " + statementSQL + notifyWrapperEnd
}

// ReplaceNotifyWrappers replaces each such wrapper in sql by a call of functionName with the same arguments.
func ReplaceNotifyWrappers(sql, functionName string) string {
	return notifyWrapperPattern.ReplaceAllString(sql, "PERFORM "+functionName+"$1")
}
