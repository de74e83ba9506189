package router

import (
	"slices"
	"strconv"

	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/routerproof"
)

// rowMoveStep authorizes one step of a row move, which does what the client's role may not.
type rowMoveStep struct {
	// shards is nil if the step is authorized on all its shards.
	shards []string
	// beginsDepartures is true for the client's statement, and false for fence.StoreMovedRows.
	beginsDepartures  bool
	movesInsertedRows bool
	// hasSecondRound is true if another shard has refused a key, so that a nested row move has replaced the step.
	hasSecondRound bool
	// source is the shard that all stored rows have left, or empty.
	source string
}

// includesShard reports whether the step is authorized on shard. r may be nil.
func (r *rowMoveStep) includesShard(shard string) bool {
	return r != nil && (r.shards == nil || slices.Contains(r.shards, shard))
}

// loadSecret precedes queueAuthorization. r may be nil.
func (r *rowMoveStep) loadSecret(shards *shardConnector, shard string) error {
	if !r.includesShard(shard) {
		return nil
	}
	_, err := shards.router.loadShardSecret(shards.request.ctx, shard)
	return err
}

// queueAuthorization precedes the step's statement, in its subtransaction. r may be nil.
func (r *rowMoveStep) queueAuthorization(p *participant) {
	if !r.includesShard(p.shard) {
		return
	}
	proof := p.computeProof(routerproof.PurposeRowMove)
	p.queueTextStep(fence.AuthorizeRowMove, proof, strconv.FormatBool(r.movesInsertedRows))
	if r.beginsDepartures {
		p.queueCommand(fence.BeginDepartures)
	}
}
