package postgres

import (
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
)

// minMinorVersions has, by major version, the first release in which logical decoding loses no change after
// ALTER PUBLICATION, and the first commits after a start wait for the standbys. See journal/decisions/assumptions.md.
var minMinorVersions = map[int]int{15: 13, 16: 9, 17: 5}

// FindRequiredUpdate returns the release to which version, a value of server_version, must at least be updated, or "".
func FindRequiredUpdate(version string) string {
	var major, minor int
	_, _ = fmt.Sscanf(version, "%d.%d", &major, &minor) // A beta has no minor version.
	if minor >= minMinorVersions[major] {
		return ""
	}
	return fmt.Sprintf("%d.%d", major, minMinorVersions[major])
}

// GetMajorVersion returns the major version of the server of conn.
func GetMajorVersion(conn *pgconn.PgConn) int {
	var major int
	_, _ = fmt.Sscanf(conn.ParameterStatus("server_version"), "%d", &major) // The server always reports it.
	return major
}
