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

// excludeBeforeCut keeps every direct client from reading a row that a cut from owners makes outdated.
// After the first cut, maintainExclusion ends the sessions, so a cut only waits for the denial of new roles.
func (d *driver) excludeBeforeCut(ctx context.Context, shardMap *shardmap.Map, owners []string) error {
	if shardMap.Move.EverMoved.CountRanges() > 0 {
		return d.runOnPrimaries(ctx, owners, func(ctx context.Context, conn *pgx.Conn, _ string) error {
			_, err := directclient.DenyLogins(ctx, conn, shardMap)
			return err
		})
	}
	return d.runOnPrimaries(ctx, shardMap.ListSources(), func(ctx context.Context, conn *pgx.Conn, shard string) error {
		return d.excludeDirectClients(ctx, conn, shardMap, shard, directclient.DenyLogins)
	})
}

// excludeBeforeRetirement fails if a source admits a role that only a superuser can deny. A retirement can omit a lost source,
// so it leaves every other failure to maintainExclusion.
func (d *driver) excludeBeforeRetirement(ctx context.Context, shardMap *shardmap.Map) error {
	ctx, cancel := context.WithTimeout(ctx, closedShardTimeout)
	defer cancel()
	return fanout.RunOnShards(ctx, shardMap.ListSources(), func(ctx context.Context, shard string) error {
		err := d.runOnPrimary(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
			_, err := directclient.DenyLogins(ctx, conn, shardMap)
			return err
		})
		if _, isAdmitted := errors.AsType[directclient.AdmittedRoleError](err); isAdmitted {
			return err
		}
		return nil
	})
}

// denialFunc is directclient.DenyLogins or directclient.DenyLaterLogins.
type denialFunc func(context.Context, *pgx.Conn, *shardmap.Map) (isOutdated bool, err error)

// excludeDirectClients denies the direct logins to shard, and ends the direct sessions on the primary of conn and on the standbys that answer.
// It ends them even if it cannot deny a login.
func (w *Workflow) excludeDirectClients(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string, denyLogins denialFunc) error {
	endSessions := func(ctx context.Context, conn *pgx.Conn) error {
		clients, err := directclient.EndSessions(ctx, conn, shardMap)
		if len(clients) > 0 {
			w.Logger.Warn("ended the sessions that bypass the routers on an outdated shard", "shard", shard, "clients", clients)
		}
		return err
	}
	isOutdated, err := denyLogins(ctx, conn, shardMap)
	// Before the first cut no row is outdated, and the error prevents that cut.
	if !isOutdated || err != nil && shardMap.FindLayout(shard) != nil && shardMap.Move != nil && shardMap.Move.EverMoved.CountRanges() == 0 {
		return err
	}
	err = errors.Join(err, endSessions(ctx, conn))
	ctx, cancel := context.WithTimeout(ctx, standbyExclusionTimeout)
	defer cancel()
	_ = shardconn.FindStandbys(w.Connector, w.Shuffle.View.GetState(), shard).RunOnAll(ctx, endSessions) // maintainExclusion repeats it.
	return err
}

// keepsDenials reports whether a direct client would still look on a serving shard for the rows that a partial move has taken from it.
func keepsDenials(shardMap *shardmap.Map) bool {
	layout := shardMap.GetServingLayout()
	return layout.IsPartialResult && layout.UsesExistingFunction()
}

// admitDirectClients follows the removal of the range fence of shard.
func (w *Workflow) admitDirectClients(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string) error {
	if keepsDenials(shardMap) {
		return nil
	}
	remainingSQL, err := directclient.AdmitLogins(ctx, conn, shardMap)
	if remainingSQL != "" {
		w.Logger.Warn("only a superuser can admit the direct logins of some roles again", "shard", shard, "sql", remainingSQL)
	}
	return err
}

// selectDenials has the sources of a move that has had a cut, the shards that a retirement or an abort has closed, and those that keepsDenials.
func selectDenials(state *shardmap.State) map[string]denialFunc {
	shardMap, denials := state.Map, map[string]denialFunc{}
	if shardMap.IsUnconfirmed || shardMap.StaleReason != "" {
		return nil
	}
	hasCut := shardMap.Move.IsFencedByRange() && shardMap.Move.EverMoved.CountRanges() > 0
	for shard := range state.Groups {
		switch {
		case shardMap.FindLayout(shard) == nil, hasCut && shardMap.Current.HasShard(shard) && !shardMap.Move.IsUnaffected(shard):
			denials[shard] = directclient.DenyLogins
		case keepsDenials(shardMap) && shardMap.GetServingLayout().HasShard(shard):
			denials[shard] = directclient.DenyLaterLogins
		}
	}
	return denials
}

// maintainExclusion repeats excludeDirectClients until ctx ends, because an upgrade can follow the first cut, a failover can lose
// the denial, and roles can be created, also on a closed shard.
func (w *Workflow) maintainExclusion(ctx context.Context) {
	for {
		state := w.Shuffle.View.GetState()
		roundCtx, cancel := context.WithTimeout(ctx, exclusionInterval)
		denials := selectDenials(state)
		fanout.RunOnAll(slices.Collect(maps.Keys(denials)), func(shard string) {
			_ = w.getPrimaries(nil).RunOnShard(roundCtx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
				err := w.excludeDirectClients(ctx, conn, state.Map, shard, denials[shard])
				if err != nil && !errors.Is(err, context.Canceled) {
					w.Logger.Warn("cannot exclude the direct clients of an outdated shard", "shard", shard, "error", err)
				}
				return err
			})
		})
		cancel()
		if timeutil.Sleep(ctx, exclusionInterval) != nil {
			return
		}
	}
}
