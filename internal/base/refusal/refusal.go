package refusal

import (
	"cmp"
	"fmt"
	"strings"
)

// Problem is one reason to refuse a move.
type Problem struct {
	Reason string `json:"reason"`
	Remedy string `json:"remedy"`
}

// Error is the error of a move that is not safe. Retrying does not help until its Problems are fixed.
type Error struct {
	Problems []Problem `json:"problems"`
	// Operation names what is refused, if that is not a move.
	Operation string `json:"-"`
}

func (e *Error) Error() string { return e.FormatText(len(e.Problems)) }

// FormatText lists up to maxProblemCount problems of each cause.
func (e *Error) FormatText(maxProblemCount int) string {
	var text strings.Builder
	text.WriteString(cmp.Or(e.Operation, "the move") + " is refused:")
	for index, cause := range e.GroupByCause() {
		fmt.Fprintf(&text, "\n%3d. %s", index+1, cause.formatText(maxProblemCount))
	}
	return text.String()
}
