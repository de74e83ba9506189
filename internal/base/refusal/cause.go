package refusal

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Cause is the problems whose reasons differ only in the objects, shards and numbers that they name.
type Cause struct {
	// Pattern is their reason, with "..." for each of those.
	Pattern  string    `json:"cause"`
	Problems []Problem `json:"problems"`
}

var (
	shardPrefixPattern = regexp.MustCompile(`^on shard\d[^:]*: `)
	// namePattern matches a list in parentheses, a quoted or qualified name, a literal, and a word with a digit.
	namePattern = regexp.MustCompile(`\([^()]*\)|(\w+\.)?("[^"]*"\.?)+|\w+(\.\w+)+|\B'[^']*'|\w*\d\w*`)
)

// GroupByCause returns the causes in the order of their first problems.
func (e *Error) GroupByCause() []Cause {
	var causes []Cause
	indexes := map[string]int{}
	for _, problem := range e.Problems {
		pattern := namePattern.ReplaceAllString(shardPrefixPattern.ReplaceAllString(problem.Reason, ""), "...")
		index, isKnown := indexes[pattern]
		if !isKnown {
			index, indexes[pattern] = len(causes), len(causes)
			causes = append(causes, Cause{Pattern: pattern})
		}
		causes[index].Problems = append(causes[index].Problems, problem)
	}
	return causes
}

// formatText lists up to maxProblemCount problems, and a remedy that they share only once.
func (c Cause) formatText(maxProblemCount int) string {
	first := c.Problems[0]
	if len(c.Problems) == 1 {
		return first.Reason + "\n     remedy: " + first.Remedy
	}
	sharesRemedy := !slices.ContainsFunc(c.Problems, func(problem Problem) bool { return problem.Remedy != first.Remedy })
	lines := []string{fmt.Sprintf("%d problems have one cause:", len(c.Problems))}
	for _, problem := range c.Problems[:min(len(c.Problems), maxProblemCount)] {
		lines = append(lines, "- "+problem.Reason)
		if !sharesRemedy {
			lines = append(lines, "  remedy: "+problem.Remedy)
		}
	}
	if len(c.Problems) > maxProblemCount {
		lines = append(lines, fmt.Sprintf("- and %d more; --json lists all", len(c.Problems)-maxProblemCount))
	}
	if sharesRemedy {
		lines = append(lines, "remedy: "+first.Remedy)
	}
	return strings.Join(lines, "\n     ")
}
