package router

import (
	"cmp"
	"context"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/base/recovery"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/migration"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// This file gives package migration, which uses pgx, the session's pooled connections.

// transactionClient implements migration.Client with the session's transaction, which it extends to each shard.
type transactionClient struct{ *migrator }

func (c transactionClient) RunOnShards(shards []string, run migration.ShardFunc) error {
	tx := c.transaction
	participants := make([]*participant, len(shards))
	if len(tx.Pinned) < len(shards) {
		c.router.pool.Preconnect(c.shards.user, shards)
	}
	for index, shard := range shards {
		if participants[index] = tx.FindPinned(shard); participants[index] != nil {
			continue
		}
		err := c.shards.runWithRetry(func(*shardmap.Map) (err error) {
			participants[index], err = c.shards.joinShard(shard)
			return err
		})
		if err != nil {
			return err
		}
	}
	return c.runWithPgx(participants, func(ctx context.Context, conn *pgx.Conn, index int) error {
		return tx.explainFollowerViolation(c.router.View.GetState().Map.Move, shards[index], run(ctx, conn, index))
	})
}

// builderClient implements migration.Client with connections outside any transaction.
type builderClient struct {
	*migrator
	participants []*participant
}

func (c *builderClient) RunOnShards(shards []string, run migration.ShardFunc) error {
	for _, shard := range shards[len(c.participants):] {
		p, err := c.shards.getParticipant(shard, &statement{plan: &sqlroute.Plan{}}, txn.ModeAutocommit, true)
		if err != nil {
			return err
		}
		c.participants = append(c.participants, p)
	}
	return c.runWithPgx(c.participants, run)
}

// runWithPgx calls run for each of participants in parallel. The client gets the notices of the first.
// The first error cancels the other statements.
func (m *migrator) runWithPgx(participants []*participant, run migration.ShardFunc) error {
	for _, p := range participants {
		if p.hasRetrySavepoint || len(p.closedPortalNames) > 0 {
			if err := p.runCommands(); err != nil {
				return err
			}
		}
	}
	var firstError error
	fail := func(err error) {
		m.request.mutex.Lock()
		defer m.request.mutex.Unlock()
		firstError = cmp.Or(firstError, err)
		for _, p := range participants {
			p.cancelBatch()
		}
	}
	for index, p := range participants {
		if err := p.beginCancelableBatch(); err != nil {
			for _, begun := range participants[:index] {
				begun.finishBatch()
			}
			return err
		}
	}
	var running sync.WaitGroup
	for index, p := range participants {
		running.Go(func() {
			onNotice := func(notice *pgconn.Notice) {
				if index == 0 && notice.Code != fence.CodeSignal && notice.Code != fence.CodeShardTime {
					m.client.sendMessage(new(pgproto3.NoticeResponse(convertPgError((*pgconn.PgError)(notice)))))
				}
			}
			err := p.connection.RunWithPgx(m.request.routerCtx, onNotice, func(conn *pgx.Conn) error {
				return recovery.Call(func() error { return run(m.request.routerCtx, conn, index) })
			})
			if p.finishBatch(); err != nil {
				fail(err)
			}
		})
	}
	running.Wait()
	return firstError
}
