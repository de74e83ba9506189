package sqlroute

import (
	"regexp"
	"slices"
)

// The patterns of this file match the result of normalizeCode.

// firstOperand matches the token that supplies the start of a text expression.
const firstOperand = `(?:(?:\w+ )?\( )*(\S+)`

var (
	executePattern = regexp.MustCompile(` execute ` + firstOperand)
	// textAssignmentPattern also matches a declaration with a value.
	textAssignmentPattern = regexp.MustCompile(
		` (\w+) (?:constant )?(?:text |varchar |character varying )?(?:\( \d+ \) )?(?:(?:: ?)?=|default) ` + firstOperand)
)

// ExecutesComputedCommand reports whether the code has an EXECUTE whose text does not start with one of the code's string constants.
// FindSessionChange cannot see whether such a command is a SET.
func (c *CodeEffects) ExecutesComputedCommand() bool {
	return slices.ContainsFunc(c.sources, func(reached reachedSQL) bool { return hasComputedCommand(normalizeCode(reached.sql)) })
}

func hasComputedCommand(text string) bool {
	constantOperands := []string{"function", "procedure", "on"} // These follow EXECUTE in CREATE TRIGGER and in GRANT.
	for _, match := range textAssignmentPattern.FindAllStringSubmatch(text, -1) {
		if match[2][0] == '\'' {
			constantOperands = append(constantOperands, match[1])
		}
	}
	return slices.ContainsFunc(executePattern.FindAllStringSubmatch(text, -1), func(match []string) bool {
		return match[1][0] != '\'' && !slices.Contains(constantOperands, match[1])
	})
}
