package bootstrap

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
)

// compareCollations returns a *refusal.Error unless all shards order text equally, which a merge of their rows assumes.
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

func (a *attachment) checkAttachedCollations(ctx context.Context) error {
	described := make([]drift.Shard, len(a.groups))
	err := a.runOnPrimaries(ctx, a.groups, func(conn *pgx.Conn, shardIndex int) (err error) {
		described[shardIndex], err = drift.DescribeCollations(ctx, conn, a.groups[shardIndex].Name)
		return err
	})
	if err != nil {
		return err
	}
	return compareCollations(described)
}
