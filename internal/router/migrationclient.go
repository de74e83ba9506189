package router

import (
	"cmp"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/migration"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// This file gives package migration, which uses pgx, the session's pooled connections.

// transactionClient implements migration.Client with the session's transaction, which it extends to each shard.
type transactionClient struct{ *session }

func (c transactionClient) RunOnShards(shards []string, run migration.ShardFunc) error {
	tx := &c.transaction
	participants := make([]*participant, len(shards))
	if len(tx.pinned) < len(shards) {
		c.router.pool.Preconnect(c.user, shards)
	}
	for index, shard := range shards {
		if participants[index] = tx.findPinned(shard); participants[index] != nil {
			continue
		}
		err := c.retry(func(*shardmap.Map) (err error) {
			participants[index], err = c.joinShard(shard)
			return err
		})
		if err != nil {
			return err
		}
	}
	return c.runWithPgx(participants, run)
}

// joinShard opens the transaction on shard and pins that connection.
func (s *session) joinShard(shard string) (*participant, error) {
	tx := &s.transaction
	p, err := s.getParticipant(shard, &statement{plan: &sqlroute.Plan{}}, modeJoin, true)
	if err != nil {
		return nil, err
	}
	p.beginBatch()
	tx.queueReplay(p)
	p.sendBatch()
	p.drainBatch()
	if err := p.getResult(); err != nil {
		p.release()
		return nil, err
	}
	tx.pinned = append(tx.pinned, p)
	return p, nil
}

// builderClient implements migration.Client with connections outside any transaction.
type builderClient struct {
	*session
	participants []*participant
}

func (c *builderClient) RunOnShards(shards []string, run migration.ShardFunc) error {
	for _, shard := range shards[len(c.participants):] {
		p, err := c.getParticipant(shard, &statement{plan: &sqlroute.Plan{}}, modeAutocommit, true)
		if err != nil {
			return err
		}
		c.participants = append(c.participants, p)
	}
	return c.runWithPgx(c.participants, run)
}

// runWithPgx calls run for each of participants in parallel. The client gets the notices of the first.
// The first error cancels the other statements.
func (s *session) runWithPgx(participants []*participant, run migration.ShardFunc) error {
	for _, p := range participants {
		if p.hasRetrySavepoint || len(p.closedPortalNames) > 0 {
			if err := p.runCommands(); err != nil {
				return err
			}
		}
	}
	var firstError error
	fail := func(err error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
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
				if index == 0 {
					s.send(new(pgproto3.NoticeResponse(convertPgError((*pgconn.PgError)(notice)))))
				}
			}
			err := p.connection.RunWithPgx(s.ctx, onNotice, func(conn *pgx.Conn) error { return run(s.ctx, conn, index) })
			if p.finishBatch(); err != nil {
				fail(err)
			}
		})
	}
	running.Wait()
	return firstError
}
