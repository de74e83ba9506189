package fencesql

import (
	"fmt"
	"regexp"
	"strings"
)

// A wrapper replaces a read of the time in stored code. It returns the time of FormatSetTime if the transaction has one, and
// else evaluates the original read. It uses only built-in objects, so the code keeps its meaning on a server without pgrekey.

// The settings of FormatSetTime.
const (
	TransactionTimeSetting = "pgrekey.transaction_time"
	StatementTimeSetting   = "pgrekey.statement_time"
)

// TransactionIDSetting has, for the same kind of wrapper, the ID of a transaction on several shards.
const TransactionIDSetting = "pgrekey.transaction_id"

// QuerySetting has, for the same kind of wrapper, the result of current_query() while pgrekey.run_deferred_triggers replaces a COMMIT.
const QuerySetting = "pgrekey.commit_query"

// TimeWrapperPattern matches a wrapper, also a deparsed one, in Go and in PostgreSQL. One of its two groups is the original read.
const TimeWrapperPattern = `[(]CASE WHEN pg_catalog[.]current_setting[(]'pgrekey[.][a-z]+_(?:time|id|query)', true[)] <> '' ` +
	`(?:AND pg_catalog[.]btrim[(]` + CastOperandPattern + `::text[)] COLLATE "C" ILIKE 'now' )?THEN \S+ \S+ ELSE ` +
	`(` + timeReadPattern + `|` + timeCastPattern + `) END[)]|` +
	`COALESCE[(]+NULLIF[(][^(]+[(]'pgrekey[.][a-z]+_(?:time|id|query)'[^,]*, true[)], ''[^,]*, (` + timeReadPattern + `)[)]|` +
	notifyWrapperPartPattern

const (
	// CastOperandPattern matches the operands that FormatCastWrapper may evaluate twice, because they call no function.
	CastOperandPattern = `(?:[\w."$]+|[(][^()]*[)])`
	timeCastPattern    = CastOperandPattern + `\s*::[\w\s]+|\w+\s*[(][^()]*[)]`
	timeReadPattern    = `[a-zA-Z_."]+(?:\s*[(]\s*[0-9]*\s*[)])?`
)

var timeWrapperPattern = regexp.MustCompile(TimeWrapperPattern)

// FormatTimeWrapper returns the wrapper of readSQL, whose type in pg_catalog is typeName. Unless isParsed, its result column has
// the name of the original's. With isParsed, for SQL whose columns have aliases, PostgreSQL deparses it without line breaks.
func FormatTimeWrapper(readSQL, setting, typeName string, isParsed bool) string {
	value, casts := "pg_catalog.current_setting('"+setting+"', true)", "::pg_catalog.timestamptz"
	if setting == TransactionIDSetting || setting == QuerySetting {
		casts = "::pg_catalog." + typeName
	} else if typeName != "timestamptz" {
		casts += "::pg_catalog." + typeName
	}
	if isParsed {
		return fmt.Sprintf("COALESCE(NULLIF(%s, '')%s, %s)", value, casts, readSQL)
	}
	return fmt.Sprintf("(CASE WHEN %[1]s <> '' THEN %[1]s%s ELSE %s END)", value, casts, readSQL)
}

// FormatCastWrapper returns the wrapper of castSQL, which casts operandSQL to typeName in the quoted body of a function.
func FormatCastWrapper(castSQL, operandSQL, typeName string) string {
	test := ` AND pg_catalog.btrim(` + operandSQL + `::text) COLLATE "C" ILIKE 'now' THEN `
	return strings.Replace(FormatTimeWrapper(castSQL, TransactionTimeSetting, typeName, false), " THEN ", test, 1)
}

// ReplaceTimeWrappers replaces each wrapper in sql by the result of replaceRead for its original read.
func ReplaceTimeWrappers(sql string, replaceRead func(readSQL string) string) string {
	if !strings.Contains(sql, "'pgrekey.") {
		return sql
	}
	return timeWrapperPattern.ReplaceAllStringFunc(sql, func(wrapper string) string {
		return replaceRead(timeWrapperPattern.ReplaceAllString(wrapper, "$1$2"))
	})
}

// NormalizeParsedWrappers gives a wrapper of FormatTimeWrapper with isParsed the same text before and after PostgreSQL has deparsed it.
func NormalizeParsedWrappers(sql string) string {
	return timeWrapperPattern.ReplaceAllStringFunc(sql, func(wrapper string) string {
		if !strings.HasPrefix(wrapper, "COALESCE") {
			return wrapper
		}
		return "COALESCE(" + RemoveTimeWrappers(wrapper) + ")"
	})
}

// RemoveTimeWrappers restores the original reads in sql.
func RemoveTimeWrappers(sql string) string {
	return ReplaceTimeWrappers(sql, func(readSQL string) string { return readSQL })
}
