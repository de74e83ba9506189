package pgwire

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgproto3"
)

// The severities of an Error.
const (
	SeverityError = "ERROR"
	SeverityFatal = "FATAL"
)

// Error is an ErrorResponse or NoticeResponse, from a server or for a client.
type Error struct{ pgproto3.ErrorResponse }

// NewError returns an error of severity ERROR with a formatted message.
func NewError(code, format string, arguments ...any) *Error {
	err := &Error{pgproto3.ErrorResponse{Code: code, Message: fmt.Sprintf(format, arguments...)}}
	err.SetSeverity(SeverityError)
	return err
}

// DecodeError decodes an ErrorResponse or NoticeResponse.
func DecodeError(message Message) *Error {
	decoded := &Error{}
	if err := decoded.Decode(message.GetBody()); err != nil {
		return NewError("08P01", "the server sent an invalid error message: %v", err)
	}
	return decoded
}

// The types of the fields of an ErrorResponse or NoticeResponse.
const (
	FieldCode    = 'C'
	FieldDetail  = 'D'
	FieldMessage = 'M'
	FieldRoutine = 'R'
)

// FindNoticeField returns one field of a NoticeResponse without decoding the others.
// It returns an empty string if the field is absent or message has another type.
func FindNoticeField(message Message, fieldType byte) string {
	if message.GetType() != TypeNoticeResponse {
		return ""
	}
	for field := range bytes.SplitSeq(message.GetBody(), []byte{0}) {
		if len(field) > 0 && field[0] == fieldType {
			return string(field[1:])
		}
	}
	return ""
}

// GetCode returns the SQLSTATE of err, or an empty string if it does not wrap an *Error.
func GetCode(err error) string {
	if wireError, isFound := errors.AsType[*Error](err); isFound {
		return wireError.Code
	}
	return ""
}

// Error returns the message and the SQLSTATE.
func (e *Error) Error() string { return fmt.Sprintf("%s (SQLSTATE %s)", e.Message, e.Code) }

// AddHint sets the remedy and returns e.
func (e *Error) AddHint(hint string) *Error {
	e.Hint = hint
	return e
}

// SetSeverity sets both forms of the severity.
func (e *Error) SetSeverity(severity string) { e.Severity, e.SeverityUnlocalized = severity, severity }

// IsFatal reports whether the server closes the connection after this error.
func (e *Error) IsFatal() bool { return e.SeverityUnlocalized != SeverityError }
