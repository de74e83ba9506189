package bootstrap

import (
	"cmp"
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// checkRemovedRoles refuses to remove a role from the map if the first cut of the running move needs its password to deny its direct login.
func (a *attachment) checkRemovedRoles(ctx context.Context, stored *shardmap.State) error {
	move, requested := stored.Map.Move, shardmap.Map{Roles: a.request.Servers.Roles}
	isRemoved := func(role auth.Role) bool { return requested.FindRole(role.Name) == nil }
	if move == nil || move.EverMoved.CountRanges() > 0 || move.Phase == shardmap.PhaseAborting ||
		isTargetOfMove(stored, a.request.Servers) || !slices.ContainsFunc(stored.Map.Roles, isRemoved) {
		return nil
	}
	state := &shardmap.State{Groups: map[string]*shardmap.Group{}}
	for _, group := range a.groups {
		state.Groups[group.Name] = group
	}
	err := a.openPrimaries(state, stored.Map.Database).RunOnAllShards(ctx, stored.Map.Current.Shards,
		func(ctx context.Context, conn *pgx.Conn, shard string) error {
			return a.inspector.CheckDirectLogins(ctx, conn, shard, requested.Roles)
		})
	return cmp.Or(err, a.inspector.GetRefusal())
}
