package postgres

import (
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
)

// GetMajorVersion returns the major version of the server of conn.
func GetMajorVersion(conn *pgconn.PgConn) int {
	var major int
	_, _ = fmt.Sscanf(conn.ParameterStatus("server_version"), "%d", &major) // The server always reports it.
	return major
}
