package workflow

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/directclient"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

const (
	// exclusionInterval bounds how long a new role, or a server that has missed the first cut, keeps a direct client.
	exclusionInterval = 5 * time.Second
	// standbyExclusionTimeout keeps an unreachable standby from delaying a cut.
	standbyExclusionTimeout = time.Second
)

// excludeBeforeFirstCut keeps every direct client from reading a row that a cut has made outdated.
func (d *driver) excludeBeforeFirstCut(ctx context.Context, shardMap *shardmap.Map) error {
	if shardMap.Move.EverMoved.CountRanges() > 0 {
		return nil
	}
	return d.runOnPrimaries(ctx, shardMap.ListSources(), func(ctx context.Context, conn *pgx.Conn, shard string) error {
		_, err := d.excludeDirectClients(ctx, conn, shardMap, shard)
		return err
	})
}

// excludeDirectClients denies the direct logins to shard, and ends the direct sessions on the primary of conn and on the standbys that answer.
func (w *Workflow) excludeDirectClients(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string,
) (hasReachedStandbys bool, err error) {
	endSessions := func(ctx context.Context, conn *pgx.Conn) error {
		clients, err := directclient.EndSessions(ctx, conn, shardMap)
		if len(clients) > 0 {
			w.Logger.Warn("ended the sessions that bypass the routers on an outdated shard", "shard", shard, "clients", clients)
		}
		return err
	}
	if isDenied, err := directclient.DenyLogins(ctx, conn, shardMap); err != nil || !isDenied {
		return true, err
	}
	if err := endSessions(ctx, conn); err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, standbyExclusionTimeout)
	defer cancel()
	return shardconn.FindStandbys(w.Connector, w.Shuffle.View.GetState(), shard).RunOnAll(ctx, endSessions) == nil, nil
}

// admitDirectClients follows the removal of the range fence of shard.
func (w *Workflow) admitDirectClients(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string) error {
	remainingSQL, err := directclient.AdmitLogins(ctx, conn, shardMap)
	if remainingSQL != "" {
		w.Logger.Warn("only a superuser can admit the direct logins of some roles again", "shard", shard, "sql", remainingSQL)
	}
	return err
}

// listOutdatedShards returns the sources of a move that has had a cut, and the shards that a retirement or an abort has closed.
func listOutdatedShards(state *shardmap.State) []string {
	shardMap := state.Map
	if shardMap.IsUnconfirmed || shardMap.StaleReason != "" {
		return nil
	}
	hasCut := shardMap.Move.IsFencedByRange() && shardMap.Move.EverMoved.CountRanges() > 0
	return slices.DeleteFunc(slices.Collect(maps.Keys(state.Groups)), func(shard string) bool {
		return shardMap.FindLayout(shard) != nil && (!hasCut || !shardMap.Current.HasShard(shard) || shardMap.Move.IsUnaffected(shard))
	})
}

// maintainExclusion repeats excludeDirectClients until ctx ends, because an upgrade can follow the first cut, a failover can lose
// the denial, and roles can be created. For a closed shard, once in each term suffices.
func (w *Workflow) maintainExclusion(ctx context.Context) {
	for finishedTerms := map[string]int64{}; ; {
		state := w.Shuffle.View.GetState()
		shards := slices.DeleteFunc(listOutdatedShards(state), func(shard string) bool { return finishedTerms[shard] == state.Groups[shard].Term })
		roundCtx, cancel := context.WithTimeout(ctx, exclusionInterval)
		maps.Copy(finishedTerms, fanout.CollectResults(shards, func(shard string) (finishedTerm int64, err error) {
			err = w.getPrimaries(nil).RunOnShard(roundCtx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
				hasReachedStandbys, err := w.excludeDirectClients(ctx, conn, state.Map, shard)
				if err != nil && !errors.Is(err, context.Canceled) {
					w.Logger.Warn("cannot exclude the direct clients of an outdated shard", "shard", shard, "error", err)
				} else if hasReachedStandbys && state.Map.FindLayout(shard) == nil {
					finishedTerm = state.Groups[shard].Term
				}
				return err
			})
			return finishedTerm, err
		}))
		cancel()
		if timeutil.Sleep(ctx, exclusionInterval) != nil {
			return
		}
	}
}
