package bootstrap

import (
	"cmp"
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
)

// compareCollations returns a *refusal.Error unless the descriptions of shards are equal. A merge of their rows assumes one order of text.
func compareCollations(shards []drift.Shard) error {
	if differences := drift.CompareShards(shards, nil); len(differences) > 0 {
		return &refusal.Error{Operation: "the layout", Problems: preflight.ConvertDifferences(differences)}
	}
	return nil
}

func (s *Session) checkManagedCollations(ctx context.Context, shards []string) error {
	described := make([]drift.Shard, len(shards))
	err := s.runOnShards(ctx, shards, func(ctx context.Context, conn *pgx.Conn, _ string, shardIndex int) (err error) {
		described[shardIndex], err = drift.DescribeCollations(ctx, conn, shards[shardIndex])
		return err
	})
	if err != nil {
		return err
	}
	return compareCollations(described)
}

// checkAttachedCollations also compares the settings that a router applies from one shard to all.
func (a *attachment) checkAttachedCollations(ctx context.Context) error {
	described, settings := make([]drift.Shard, len(a.groups)), make([]drift.Shard, len(a.groups))
	err := a.runOnPrimaries(ctx, a.groups, func(conn *pgx.Conn, shardIndex int) (err error) {
		shard := a.groups[shardIndex].Name
		if described[shardIndex], err = drift.DescribeCollations(ctx, conn, shard); err == nil {
			settings[shardIndex], err = drift.DescribeFixedSettings(ctx, conn, shard, a.request.Servers.Roles)
		}
		return err
	})
	if err != nil {
		return err
	}
	return cmp.Or(compareCollations(described), compareCollations(settings))
}
