package router

import (
	"cmp"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// A commit must wait for the standbys. If a signal ends that wait, its router must get the warning, and the log must get it for the
// other routers. A role's defaults and stored code can change each of the three settings, so they are restored after the last such code.

const (
	// logLevelGuard is an expression that is true or raises. It complements postgres.CommitGuardCall.
	logLevelGuard  = "(pg_catalog.current_setting('log_min_messages') = 'warning' OR pgrekey.require_logged_warnings(true))"
	commitGuardSQL = postgres.CommitGuard + ", " + logLevelGuard
	// sessionLogLevelGuardSQL also covers COMMIT PREPARED, which runs after every local setting has ended.
	sessionLogLevelGuardSQL = "SELECT pg_catalog.current_setting('log_min_messages') = 'warning' OR pgrekey.require_logged_warnings(false)"
)

// formatCommitSettings returns the statement that gives synchronous_commit and client_min_messages their values in environment.
func formatCommitSettings(environment *txn.Environment, isLocal bool) string {
	settings := []sqlroute.Setting{{Name: "synchronous_commit", Value: "on"}, {Name: "client_min_messages", Value: "notice"}}
	for index, setting := range settings {
		value, _ := txn.FindSetting(environment.Settings, setting.Name)
		settings[index].Value = cmp.Or(value, setting.Value)
	}
	return txn.FormatSettings(settings, isLocal)
}
