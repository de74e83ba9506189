package router

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/pgrekey/pgrekey/internal/shard/adminquery"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// secretReadTimeout ends the wait for a silent primary, so that the next attempt can use its successor.
const secretReadTimeout = 2 * time.Second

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
	if _, isLoaded := shards.router.shardSecrets.Load(shard); isLoaded {
		return nil
	}
	secret, err := shards.router.readShardSecret(shards.request.ctx, shard)
	if err != nil {
		return &transientError{cause: fmt.Errorf("authorize a row move on shard %s: %w", shard, err)}
	}
	shards.router.shardSecrets.Store(shard, secret)
	return nil
}

func (r *router) readShardSecret(ctx context.Context, shard string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, secretReadTimeout)
	defer cancel()
	result, err := r.queryAsAdministrator(ctx, adminquery.Request{Kind: adminquery.KindRouterSecret, Shard: shard})
	return result.RouterSecret, err
}

// queueAuthorization precedes the step's statement, in its subtransaction. r may be nil.
func (r *rowMoveStep) queueAuthorization(p *participant) {
	if !r.includesShard(p.shard) {
		return
	}
	secret, _ := p.shards.router.shardSecrets.Load(p.shard)
	proof := fence.ComputeRouterProof(secret.(string), p.connection.GetProcessID())
	p.queueTextStep(fence.AuthorizeRowMove, proof, strconv.FormatBool(r.movesInsertedRows))
	if r.beginsDepartures {
		p.queueCommand(fence.BeginDepartures)
	}
}
