package router

import (
	"cmp"
	"errors"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// A sqlroute.KindEveryShard changes no row and is idempotent, so it needs neither the fence nor an atomic commit.

// listMaintainedShards omits the new shards until they have their rows. The first cut advances their sequences.
func listMaintainedShards(shardMap *shardmap.Map) []string {
	if move := shardMap.Move; move.IsFencedByRange() && (move.Phase == shardmap.PhaseStreaming || move.HasMovedRanges()) {
		return slices.Sorted(slices.Values(shardMap.ListShards()))
	}
	return slices.Sorted(slices.Values(shardMap.GetServingLayout().Shards))
}

// executeOnEveryShard gives the client the reply of one shard, once all have succeeded.
func (x *executor) executeOnEveryShard(e *execution) error {
	plan, tx := e.portal.statement.plan, x.transaction
	switch {
	case plan.CommandTag == "VACUUM" && !tx.IsSingleStatement(e.isLast):
		return pgwire.NewError(codeActiveTransaction, "VACUUM cannot run inside a transaction block")
	case plan.CommandTag == selectCommandTag && tx.IsReadOnly:
		return pgwire.NewError(codeReadOnlyTransaction, "cannot execute setval() in a read-only transaction")
	}
	e.outputStart = len(x.client.output)
	return x.shards.runWithRetry(func(shardMap *shardmap.Map) error {
		shards := listMaintainedShards(shardMap)
		err := x.runOnListedShards(e, shards)
		if err == nil && !slices.Equal(shards, listMaintainedShards(x.router.View.GetState().Map)) {
			err = &transientError{cause: errors.New("the shards have changed while the statement ran")}
		}
		if err != nil {
			x.client.output = x.client.output[:e.outputStart]
		}
		return err
	})
}

// runOnListedShards uses the client's transaction on the shards where it is open, which can have created the statement's objects.
func (x *executor) runOnListedShards(e *execution, shards []string) (err error) {
	st := e.portal.statement
	e.participants, e.isBuffered = nil, true
	defer func() {
		abandonReplies(e.participants)
		for _, p := range e.participants {
			p.releaseUnlessPinned()
		}
	}()
	for _, shard := range shards {
		p, err := x.shards.getParticipant(shard, st, txn.ModeAutocommit, true)
		if err != nil {
			return err
		}
		e.participants = append(e.participants, p)
	}
	for _, p := range e.participants {
		if err := p.beginCancelableBatch(); err != nil {
			return err
		}
		p.connection.QueueBind("", pool.Statement{SQL: st.plan.EveryShardSQL, IsSingleUse: true},
			&pgwire.Arguments{ResultFormats: e.portal.arguments.ResultFormats})
		if p.hidesDescription = !e.needsDescription; e.needsDescription {
			p.connection.QueueDescribe(pgwire.ObjectPortal, "")
		}
		p.connection.QueueExecute("", 0)
		p.markStatement()
		p.sendBatch()
	}
	for _, p := range e.participants[1:] {
		p.drainBatch()
		err = cmp.Or(err, p.confirmResult())
	}
	if err != nil {
		return err
	}
	return x.relay.relayReply(e, e.participants[0])
}
