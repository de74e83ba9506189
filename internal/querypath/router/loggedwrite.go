package router

import (
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// The commit of a transaction that has an ID and has written WAL waits for the standbys. Its record follows every commit
// that the transaction has seen, so its success proves more than fencesql.PostmasterCheck does. See journal/decisions/fence-cost.md.

// loggedWriteCheckSQL replaces commitCheckSQL after a statement with sqlroute.Plan.LogsCountedRows.
// It checks the postmaster only if the transaction has no ID, and returns one row if it did.
const loggedWriteCheckSQL = "SELECT WHERE CASE WHEN " + postgres.CommitGuardCall + " IS NOT NULL AND " + logLevelGuard +
	" AND (" + fence.RowReturnCheck + ") THEN CASE WHEN pg_catalog.pg_current_xact_id_if_assigned() IS NULL THEN " + fencesql.PostmasterCheck + " END END"
