package postgres

import (
	"errors"

	"github.com/jackc/pgx/v5/pgconn"
)

// ErrCommitNotReplicated means that a transaction committed on the primary only. A failover can lose it.
var ErrCommitNotReplicated = errors.New("the wait for synchronous replication was canceled, so the commit may not be on a standby")

// ReplicationWaitRoutine identifies the warning of ErrCommitNotReplicated, whose text depends on lc_messages.
const ReplicationWaitRoutine = "SyncRepWaitForLSN"

// canceledWaitKey is the key in PgConn.CustomData that recordNotice sets.
const canceledWaitKey = "pgrekey.canceled_replication_wait"

// GetSQLState returns the SQLSTATE of a server error, or "" for any other error.
func GetSQLState(err error) string {
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		return serverError.Code
	}
	return ""
}

// ExecuteDurably calls run, and returns ErrCommitNotReplicated if the server stopped
// waiting for its standbys meanwhile, which PostgreSQL reports as success with a
// warning. conn must have been opened with a configuration from Connector.BuildConfig.
func ExecuteDurably(conn *pgconn.PgConn, run func() error) error {
	delete(conn.CustomData(), canceledWaitKey)
	err := run()
	if conn.CustomData()[canceledWaitKey] != nil {
		return errors.Join(ErrCommitNotReplicated, err)
	}
	return err
}

func recordNotice(conn *pgconn.PgConn, notice *pgconn.Notice) {
	if notice.Routine == ReplicationWaitRoutine {
		conn.CustomData()[canceledWaitKey] = true
	}
}
