package config

import (
	"regexp"
	"slices"
	"strings"
)

// redactedText replaces a password.
const redactedText = "***"

var (
	// urlPasswordPattern extends to the last @ of the line, because a malformed password can contain any character.
	urlPasswordPattern = regexp.MustCompile(`:/+[^\s:/]*:(.*)@`)
	// settingPasswordPattern does not match prose such as "cannot read the password: EOF".
	settingPasswordPattern = regexp.MustCompile(`(?i)(?:password|passwd|pwd)(?:\s*=\s*|:)('(?:\\+.|[^'\\])*'?|\\?"[^"]*"|\S+)`)
)

// RedactPasswords returns text without the password of any DSN or assignment in it.
func RedactPasswords(text string) string {
	// Both patterns match the original text, because one replacement can remove the prefix of another match.
	matches := append(urlPasswordPattern.FindAllStringSubmatchIndex(text, -1), settingPasswordPattern.FindAllStringSubmatchIndex(text, -1)...)
	const passwordStart, passwordEnd = 2, 3
	slices.SortFunc(matches, func(first, second []int) int { return first[passwordStart] - second[passwordStart] })
	var redacted strings.Builder
	offset := 0
	for _, match := range matches {
		if match[passwordStart] > offset {
			redacted.WriteString(text[offset:match[passwordStart]] + redactedText)
		}
		offset = max(offset, match[passwordEnd])
	}
	return redacted.String() + text[offset:]
}

// ContainsPassword reports whether RedactPasswords changes text.
func ContainsPassword(text string) bool { return RedactPasswords(text) != text }
