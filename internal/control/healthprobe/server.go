package healthprobe

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/cluster/health"
	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// answerQuery returns the fields of answer. A logical WAL sender has a database, and the client of a base backup replays nothing.
const answerQuery = `SELECT pg_is_in_recovery(), count(*), count(*) FILTER (WHERE sync_state <> 'async'),
		CASE WHEN pg_is_in_recovery() THEN 0 ELSE ('x' || left(pg_walfile_name(pg_current_wal_flush_lsn()), 8))::bit(32)::bigint END,
		CASE WHEN pg_is_in_recovery() THEN 0 ELSE pg_current_wal_flush_lsn() - '0/0' END::bigint
	FROM pg_stat_get_wal_senders() AS sender, pg_stat_get_activity(sender.pid) AS activity
	WHERE sender.state = 'streaming' AND activity.datid IS NULL AND (replay_lsn IS NOT NULL OR sync_state <> 'async')`

// answer is one server's response to a probe.
type answer struct {
	isInRecovery                          bool
	standbyCount, synchronousStandbyCount int
	// flushed is zero on a standby.
	flushed shardmap.WALPosition
}

// server identifies a connection. The login of an attached shard changes only with its term.
type server struct {
	address string
	term    int64
}

// serverProber keeps one connection to each server.
type serverProber struct {
	connector *postgres.Connector
	conns     map[server]*postgres.LazyConn
	positions positionRecorder
}

func (p *serverProber) closeConnections(ctx context.Context) {
	for _, conn := range p.conns {
		conn.Close(ctx)
	}
	p.conns = nil
}

// selectServers closes the connections that shards do not need, and prepares the missing ones.
func (p *serverProber) selectServers(ctx context.Context, state *shardmap.State, shards []health.Shard) {
	selected := map[server]*postgres.LazyConn{}
	for _, shard := range shards {
		if shard.State == health.StateStarting {
			continue
		}
		group := state.Groups[shard.Name]
		for _, address := range state.ListServerAddresses(group) {
			key := server{address, group.Term}
			conn := p.conns[key]
			if conn == nil {
				conn = &postgres.LazyConn{Config: shardconn.BuildGroupConnector(p.connector, state.Map, group).BuildConfig(address, state.Map.Database)}
				conn.Config.RuntimeParams["application_name"] = "pgrekey_probe"
			}
			selected[key] = conn
			delete(p.conns, key)
		}
	}
	p.closeConnections(ctx)
	p.conns = selected
}

func (p *serverProber) probeShards(ctx context.Context, state *shardmap.State) []health.Shard {
	shards := health.ListShards(state)
	if state.Map.IsDetached {
		shards = nil
	}
	p.selectServers(ctx, state, shards)
	answers := fanout.CollectResults(slices.Collect(maps.Keys(p.conns)), func(key server) (*answer, error) {
		result := &answer{}
		query := func(conn *pgx.Conn) error {
			err := conn.QueryRow(ctx, answerQuery).Scan(&result.isInRecovery, &result.standbyCount, &result.synchronousStandbyCount,
				&result.flushed.Timeline, &result.flushed.LSN)
			if err == nil && state.Map.Move != nil {
				_, _ = conn.Exec(ctx, bulkread.EndOverdueChunksSQL) // The next probe repeats it.
			}
			return err
		}
		if p.conns[key].Run(ctx, query) == nil {
			return result, nil
		}
		return result, p.conns[key].Run(ctx, query) // The server can have closed only the session.
	})
	p.positions.recordAnswers(state, answers)
	for index := range shards {
		if shards[index].State != health.StateStarting {
			applyAnswers(&shards[index], state, answers)
		}
	}
	return shards
}

// applyAnswers completes shard, a result of health.ListShards. answers lacks the silent servers.
func applyAnswers(shard *health.Shard, state *shardmap.State, answers map[server]*answer) {
	group := state.Groups[shard.Name]
	addresses := state.ListServerAddresses(group)
	for _, address := range addresses[1:] {
		if answers[server{address, group.Term}] == nil {
			shard.SilentStandbys = append(shard.SilentStandbys, health.FormatServerName(state, group, address))
		}
	}
	switch primary := answers[server{addresses[0], group.Term}]; {
	case shard.State == health.StateNoPrimary, primary == nil, primary.isInRecovery:
		shard.State = health.StateNoPrimary
	case primary.synchronousStandbyCount < group.CountSynchronousStandbys():
		shard.State = health.StateNoQuorum
	case primary.standbyCount < len(addresses)-1, len(shard.SilentStandbys) > 0:
		shard.State = health.StateDegraded
	default:
		shard.State = health.StateHealthy
	}
}
