package fence

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// takeStepLock terminates the session that holds object -2 of the fence's lock class, and acquires that lock.
const takeStepLock = `SELECT pg_terminate_backend(pid) FROM pg_locks
	WHERE locktype = 'advisory' AND (classid, objid, objsubid) = (1380339267, (-2)::oid, 2) AND pid <> pg_backend_pid()
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database());
	SELECT pg_advisory_lock(1380339267, -2)`

// ErrStaleMap means that the shard has seen a later epoch than the caller's map.
var ErrStaleMap = errors.New("the shard has seen a later map")

// RunExclusively runs step, which installs or removes the objects of a move on conn, as of the map at
// epoch. It succeeds only if the standbys have the result. It closes conn, which releases its lock.
//
// A step has many transactions, and a deposed controller can continue it at any later time. So each
// step ends the session of an unfinished one, and none begins after the step of a later epoch.
func RunExclusively(ctx context.Context, conn *pgx.Conn, epoch int64, step func() error) error {
	defer conn.Close(ctx)
	if err := checkEpoch(ctx, conn, epoch); err != nil {
		return err
	}
	if _, err := conn.Exec(ctx, takeStepLock); err != nil {
		return err
	}
	if err := checkEpoch(ctx, conn, epoch); err != nil {
		return err
	}
	if err := step(); err != nil {
		return err
	}
	// A repeated step may have written nothing, after a commit that no standby has.
	_, err := EmitBarrier(ctx, conn)
	return err
}

func checkEpoch(ctx context.Context, conn *pgx.Conn, epoch int64) error {
	var shardEpoch int64
	err := conn.QueryRow(ctx, "SELECT epoch FROM pgrekey.shard_state").Scan(&shardEpoch)
	switch {
	case postgres.GetSQLState(err) == codeUndefinedTable:
		return nil // A new shard has no fence yet.
	case shardEpoch > epoch:
		return fmt.Errorf("%w: its epoch is %d, not %d", ErrStaleMap, shardEpoch, epoch)
	}
	return err
}
