package replica

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// groupMember is the identity of one replica in its group, and reaches the group and its other members.
type groupMember struct {
	manager  *Manager
	shard    string
	database string
	// member is, or as a learner will be, at index in Group.Replicas.
	member shardmap.Replica
	index  int
}

func (g *groupMember) castVote(ctx context.Context, group *shardmap.Group, vote shardmap.Vote) error {
	if !group.Election.AcceptsVote(g.index, vote) {
		return nil
	}
	return g.updateGroup(ctx, failover.CastVote(group.Term, g.index, vote))
}

func (g *groupMember) buildConnector() *postgres.Connector {
	return g.manager.Connector.WithShardName(g.shard)
}

func (g *groupMember) buildConnConfig(member shardmap.Replica) *pgx.ConnConfig {
	return g.buildConnector().BuildConfig(g.manager.View.GetState().FormatReplicaAddress(member), g.database)
}

func (g *groupMember) buildWALSource(primary *pgx.ConnConfig, isSynchronous bool) physical.Source {
	source := physical.Source{
		Config: primary, Slot: g.formatOwnName(), ApplicationName: g.formatOwnApplicationName(), IsSynchronous: isSynchronous,
	}
	if !isSynchronous {
		source.ApplicationName = g.formatOwnName() + incompleteNameSuffix
	}
	return source
}

func (g *groupMember) isLearner(group *shardmap.Group) bool {
	return group.Replicas[g.index] != g.member
}

func (g *groupMember) updateGroup(ctx context.Context, step failover.Step) error {
	_, err := g.manager.Store.UpdateGroup(ctx, g.shard, step)
	if errors.Is(err, failover.ErrObsolete) {
		return nil // The view is about to deliver the newer group.
	}
	return err
}

func (g *groupMember) formatPrimaryAddress(group *shardmap.Group) string {
	return g.manager.View.GetState().FormatReplicaAddress(group.GetPrimary())
}

func (g *groupMember) formatOwnName() string {
	return formatStandbyName(g.shard, g.index, g.member.Generation)
}

func (g *groupMember) formatOwnApplicationName() string {
	return formatApplicationName(g.formatOwnName())
}

func (g *groupMember) listPeerNames(group *shardmap.Group) (names []string) {
	for index, other := range group.Replicas {
		if index != g.index {
			names = append(names, formatStandbyName(g.shard, index, other.Generation))
		}
	}
	return names
}
