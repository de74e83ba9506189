package bootstrap

import (
	"context"
	"errors"
	"fmt"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// takeAttachLockSQL excludes other attachments of the database, which would replace its identity and raise its fence's epoch.
const takeAttachLockSQL = "SELECT pg_catalog.pg_try_advisory_lock(1380339267, -10), pg_catalog.set_config('idle_session_timeout', '0', false)"

// lockShards takes the attachment's lock on each primary, in one order so that one of two concurrent runs gets all.
// The caller must call unlockShards, also after an error.
func (a *attachment) lockShards(ctx context.Context) error {
	for _, group := range a.groups {
		conn, err := shardconn.ConnectToPrimary(ctx, a.Connector, a.state, group.Name)
		if err != nil {
			return err
		}
		a.lockConns = append(a.lockConns, conn)
		var isLocked bool
		if err := conn.QueryRow(ctx, takeAttachLockSQL).Scan(&isLocked, nil); err != nil {
			return err
		} else if !isLocked {
			return fmt.Errorf("another `pgrekey cluster attach` is running on server %s, or its database is listed twice; "+
				"wait for that command or end it", a.state.FormatPrimaryAddress(group))
		}
	}
	return nil
}

func (a *attachment) unlockShards(ctx context.Context) {
	for _, conn := range a.lockConns {
		_, _ = conn.Exec(ctx, "SELECT pg_catalog.pg_advisory_unlock_all()") // Close does not wait for the release.
		_ = conn.Close(ctx)
	}
}

// checkExclusive fails if a lock of lockShards is lost, or if another run has attached shards since stored was read.
func (a *attachment) checkExclusive(ctx context.Context, stored *shardmap.State) error {
	for _, conn := range a.lockConns {
		if err := conn.Ping(ctx); err != nil {
			return fmt.Errorf("the session with the attachment's lock has ended: %w; run the command again", err)
		}
	}
	newest, err := a.store.LoadState(ctx)
	if err == nil && newest.Map != nil && (stored.Map == nil || newest.Map.LastLayoutID != stored.Map.LastLayoutID) {
		return errors.New("another command has initialized the cluster meanwhile; run the command again")
	}
	return err
}
