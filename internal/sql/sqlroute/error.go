package sqlroute

import "fmt"

// The SQLSTATE values of refusals.
const (
	codeNotSupported      = "0A000"
	codeProtocolViolation = "08P01"
	codeOutOfRange        = "22003"
	codeInvalidLimit      = "2201W"
	codeInvalidOffset     = "2201X"
	codeInvalidParameter  = "22023"
	codeInvalidEncoding   = "22021"
	codeSyntaxError       = "42601"
	codeUndefinedColumn   = "42703"
	codeUndefinedFunction = "42883"
	codeUndefinedTable    = "42P01"
	codeOutOfMemory       = "53200"
	codeLimitExceeded     = "54000"
	codeTooComplex        = "54001"
	codeInternalError     = "XX000"
)

// Error is a refusal, with the fields of an ErrorResponse. Every error of this
// package is an *Error, except those that a RowSource returned.
type Error struct {
	// Code is the SQLSTATE.
	Code string
	// Message is the reason.
	Message string
	// Hint is the remedy, or empty.
	Hint string
	// Position is the 1-based character index of a syntax error, or zero.
	Position int

	// allowsGather is true if only the independent execution on several shards is refused.
	allowsGather bool
}

// Error returns the reason and the SQLSTATE.
func (e *Error) Error() string { return fmt.Sprintf("%s (SQLSTATE %s)", e.Message, e.Code) }

// newRefusal returns a feature_not_supported error with a formatted reason.
func newRefusal(hint, format string, arguments ...any) *Error {
	return &Error{Code: codeNotSupported, Message: fmt.Sprintf(format, arguments...), Hint: hint}
}
