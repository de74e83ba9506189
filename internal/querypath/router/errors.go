package router

import (
	"errors"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// The SQLSTATE values that the router raises or inspects.
const (
	codeWarning              = "01000"
	codeOutcomeUnknown       = "08007"
	codeProtocolViolation    = "08P01"
	codeNotSupported         = "0A000"
	codeBadCopyFormat        = "22P04"
	codeForeignKeyViolation  = "23503"
	codeUniqueViolation      = "23505"
	codeCheckViolation       = "23514"
	codeExclusionViolation   = "23P01"
	codeActiveTransaction    = "25001"
	codeReadOnlyTransaction  = "25006"
	codeNoActiveTransaction  = "25P01"
	codeFailedTransaction    = "25P02"
	codeUndefinedStatement   = "26000"
	codeInvalidAuthorization = "28000"
	codeInvalidPassword      = "28P01"
	codeUndefinedSchema      = "3F000"
	codeUndefinedTable       = "42P01"
	codeUndefinedPortal      = "34000"
	codeUndefinedSavepoint   = "3B001"
	codeUndefinedDatabase    = "3D000"
	codeSerializationFailure = "40001"
	codeSyntaxError          = "42601"
	codeUndefinedColumn      = "42703"
	codeUndefinedParameter   = "42P02"
	codeDuplicatePortal      = "42P03"
	codeDuplicateStatement   = "42P05"
	codeOutOfMemory          = "53200"
	codeTooManyConnections   = "53300"
	codeLimitExceeded        = "54000"
	codeWrongState           = "55000"
	codeLockNotAvailable     = "55P03"
	codeQueryCanceled        = "57014"
	codeAdminShutdown        = "57P01"
	codeCannotConnectNow     = "57P03"
)

// These values are shared, and must not be modified.
var (
	errCanceled        = pgwire.NewError(codeQueryCanceled, "canceling statement due to user request")
	errBlockedCut      = newRetryableError("the transaction was rolled back because it repeatedly blocked the cutover of a range")
	errTransactionLost = newRetryableError("the transaction was rolled back because its connection to the shard was lost")
)

// transientError reports an attempt that had no effect and can succeed later.
type transientError struct{ cause error }

func (e *transientError) Error() string { return e.cause.Error() }

func isTransient(err error) bool {
	_, isFound := errors.AsType[*transientError](err)
	return isFound
}

// classifyPoolError converts an error of the pool that precedes any effect.
func classifyPoolError(err error) error {
	switch {
	case errors.Is(err, pool.ErrUnavailable):
		return &transientError{cause: err}
	case errors.Is(err, pool.ErrExhausted):
		return pgwire.NewError(codeTooManyConnections, "%v", err).AddHint("Retry, and keep fewer transactions open at once.")
	}
	return err
}

// newRetryableError returns the error after which applications retry the whole transaction.
func newRetryableError(format string, arguments ...any) *pgwire.Error {
	return pgwire.NewError(codeSerializationFailure, format, arguments...).AddHint("The transaction had no effect. Retry it.")
}

// refuseRetry converts a transientError for a statement that the router cannot repeat.
func refuseRetry(err error) error {
	if isTransient(err) {
		return newRetryableError("could not continue the transaction: %v", err)
	}
	return err
}

func newOutcomeUnknownError(cause error) *pgwire.Error {
	return pgwire.NewError(codeOutcomeUnknown, "the outcome of the commit is unknown: %v", cause).
		AddHint("Check whether the transaction took effect before you retry it.")
}

// convertError returns a copy of err for the client, or nil if err means that the client's connection is unusable.
func convertError(err error, severity string) *pgwire.Error {
	var converted pgwire.Error
	if wireError, isFound := errors.AsType[*pgwire.Error](err); isFound {
		converted = *wireError
	} else if refusal, isFound := errors.AsType[*sqlroute.Error](err); isFound {
		converted = *pgwire.NewError(refusal.Code, "%s", refusal.Message).AddHint(refusal.Hint)
		converted.Position = int32(refusal.Position) //nolint:gosec // At most maxMessageBytes.
	} else {
		return nil
	}
	converted.SetSeverity(severity)
	return &converted
}

func convertPgError(err *pgconn.PgError) pgproto3.ErrorResponse {
	return pgproto3.ErrorResponse{
		Severity: err.Severity, SeverityUnlocalized: err.SeverityUnlocalized, Code: err.Code, Message: err.Message, Detail: err.Detail,
		Hint:     err.Hint,
		Position: err.Position, InternalPosition: err.InternalPosition, InternalQuery: err.InternalQuery, Where: err.Where,
		SchemaName: err.SchemaName, TableName: err.TableName, ColumnName: err.ColumnName, DataTypeName: err.DataTypeName,
		ConstraintName: err.ConstraintName,
		File:           err.File, Line: err.Line, Routine: err.Routine,
	}
}
