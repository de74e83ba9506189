package sqlroute

import (
	"regexp"
	"strings"
)

// Stored code reads the start time of its own shard's transaction. This file classifies those reads:
//
//   - The date is right unless midnight is between the two start times, which the shard checks.
//   - The value of moddatetime is corrected by a trigger of the fence.
//   - A read in a wrapper of timewrapper.go is right on any shard that has the setting.
//   - Any other read is right only on the shard whose start time is the transaction's.

// The patterns match the result of normalizeCode.
const (
	transactionTimeText = `(?:(?:now|transaction_timestamp) \( \)|current_timestamp|current_time|localtimestamp|localtime|'now')`
	statementTimeText   = `statement_timestamp \( \)`
	timeText            = `(?:timezone \( \S+ (?:: : text )?, )?(?:\( )*(?:` + transactionTimeText + `|` + statementTimeText + `)` +
		`(?: at time zone \S+(?: : : text)?)?`
	dateUnitText = `'?(?:day|dow|doy|isodow|week|month|quarter|year|isoyear)'?`
)

var (
	transactionTimePattern = regexp.MustCompile(` ` + transactionTimeText + ` `)
	statementTimePattern   = regexp.MustCompile(` ` + statementTimeText)
	datePattern            = regexp.MustCompile(` (?:current_date|age \(|'(?:today|tomorrow|yesterday)'|` +
		timeText + `(?: \))* (?:: :|as) date|` +
		`(?:date \(|(?:date_trunc|date_part|extract) \( ` + dateUnitText + ` (?:: : text )?(?:,|from)) ` + timeText + ` \)|` +
		`to_char \( ` + timeText + ` , '[ymdqw_./-]+')`)
	messagePattern = regexp.MustCompile(` raise [^;]*`)
	labelPattern   = regexp.MustCompile(` as (?:current_|local)time(?:stamp)? `)
)

func scanTimeReads(text string) (effects Effects) {
	removeMatches := func(pattern *regexp.Regexp) (hasMatch bool) {
		hasMatch, text = pattern.MatchString(text), pattern.ReplaceAllString(text, " ? ")
		return hasMatch
	}
	effects.ReadsTimeSetting = strings.Contains(text, wrapperMarker)
	removeMatches(messagePattern)
	removeMatches(labelPattern)
	effects.TransactionID = scanIDReads(text)
	effects.readsDate = removeMatches(datePattern)
	if transactionTimePattern.MatchString(text) {
		effects.TransactionTimeRead = "computes a value from now()"
	}
	if statementTimePattern.MatchString(text) {
		effects.StatementTimeRead = "computes a value from statement_timestamp()"
	}
	return effects
}
