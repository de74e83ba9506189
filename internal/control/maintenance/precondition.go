package maintenance

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/spareslot"
)

// maxReplayLag bounds the WAL that the voters must replay while the routers hold requests.
const maxReplayLag = 100 * time.Millisecond

// queryColumn returns the single column of the result of query on replica.
func queryColumn[Value any](ctx context.Context, o *Operator, shard string, replica shardmap.Replica, query string, arguments ...any,
) ([]Value, error) {
	ctx, cancel := context.WithTimeout(ctx, o.ReadyTimeout)
	defer cancel()
	state := o.View.GetState()
	conn, err := o.Connector.WithShardName(shard).Connect(ctx, state.FormatReplicaAddress(replica), state.Settings.Database)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	rows, _ := conn.Query(ctx, query, arguments...) // CollectRows returns the error.
	return pgx.CollectRows(rows, pgx.RowTo[Value])
}

// checkReplay returns nil if every standby replays the primary's WAL within maxReplayLag.
func (o *Operator) checkReplay(ctx context.Context, group *shardmap.Group) error {
	positions, err := queryColumn[string](ctx, o, group.Name, group.GetPrimary(), "SELECT pg_current_wal_flush_lsn()::text")
	if err := cmp.Or(err, timeutil.Sleep(ctx, maxReplayLag)); err != nil {
		return err
	}
	for _, replica := range group.Replicas {
		isLagging, err := queryColumn[bool](ctx, o, group.Name, replica, "SELECT pg_is_in_recovery() AND pg_last_wal_replay_lsn() < $1::text::pg_lsn",
			positions[0])
		if err != nil {
			return err
		}
		if isLagging[0] {
			return fmt.Errorf("the standby on host %s is over %s behind; pause a running move", replica.Host, maxReplayLag)
		}
	}
	return nil
}

// checkSlots returns nil if the stream of a move would continue on targetHost.
func (o *Operator) checkSlots(ctx context.Context, group *shardmap.Group, targetHost string) error {
	targetIndex := group.FindReplicaIndex(targetHost)
	if o.AllowsRecopy || targetIndex < 0 || targetIndex == group.PrimaryIndex {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, o.ReadyTimeout)
	defer cancel()
	state := o.View.GetState()
	buildConfig := func(replica shardmap.Replica) *pgx.ConnConfig {
		return o.Connector.WithShardName(group.Name).BuildConfig(state.FormatReplicaAddress(replica), state.Settings.Database)
	}
	canTakeOver, err := spareslot.CanTakeOver(ctx, buildConfig(group.GetPrimary()), buildConfig(group.Replicas[targetIndex]))
	if err == nil && !canTakeOver {
		return fmt.Errorf("host %s has no usable slot %s yet; with --allow-recopy the shard is copied again instead", targetHost, spareslot.Name)
	}
	return err
}
