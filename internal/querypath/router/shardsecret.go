package router

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/shard/adminquery"
	"github.com/pgrekey/pgrekey/internal/shard/routerproof"
)

const (
	// secretReadTimeout ends the wait for a silent primary, so that the next attempt can use its successor.
	secretReadTimeout      = 2 * time.Second
	secretPrefetchInterval = time.Second
)

// loadShardSecret returns the secret of shard, or a transientError.
func (r *router) loadShardSecret(ctx context.Context, shard string) (string, error) {
	if secret, isLoaded := r.shardSecrets.Load(shard); isLoaded {
		return secret.(string), nil
	}
	secret, err, _ := r.secretLoads.Do(shard, func() (any, error) {
		ctx, cancel := context.WithTimeout(ctx, secretReadTimeout)
		defer cancel()
		result, err := r.queryAsAdministrator(ctx, adminquery.Request{Kind: adminquery.KindRouterSecret, Shard: shard})
		if err != nil {
			return "", &transientError{cause: fmt.Errorf("read the router secret of shard %s: %w", shard, err)}
		}
		r.shardSecrets.Store(shard, result.RouterSecret)
		return result.RouterSecret, nil
	})
	return secret.(string), err
}

// runSecretPrefetch keeps commits independent of the controllers, through which a router can have to read the secrets.
func (r *router) runSecretPrefetch(ctx context.Context) {
	for ctx.Err() == nil {
		state, replaced := r.View.WatchState()
		if state.Map != nil {
			shards := state.Map.GetServingLayout().Shards
			if move := state.Map.Move; move.IsFencedByRange() {
				shards = slices.Concat(state.Map.Current.Shards, move.Target.Shards)
			}
			for _, shard := range shards {
				_, _ = r.loadShardSecret(ctx, shard) // The next round repeats a failure.
			}
		}
		select {
		case <-replaced:
		case <-time.After(secretPrefetchInterval):
		case <-ctx.Done():
		}
	}
}

// computeCommitProofs returns the argument of visibility.ListRecordArguments for participants.
func (r *router) computeCommitProofs(ctx context.Context, participants []*participant) ([]string, error) {
	proofs := make([]string, len(participants))
	for index, p := range participants {
		if _, err := r.loadShardSecret(ctx, p.shard); err != nil {
			return nil, err
		}
		proofs[index] = p.computeProof(routerproof.PurposeCommit)
	}
	return proofs, nil
}

// computeProof returns an invalid proof unless loadShardSecret has succeeded.
func (p *participant) computeProof(purpose routerproof.Purpose) string {
	cached, _ := p.shards.router.shardSecrets.Load(p.shard)
	secret, _ := cached.(string)
	return routerproof.ComputeProof(secret, purpose, p.connection.GetProcessID())
}

// forgetRefusedSecret reports whether the shard has refused a proof, as after a restore that has lost its verifiers.
// The next loadShardSecret then stores them again.
func (p *participant) forgetRefusedSecret() bool {
	isRefused := p.serverError != nil && routerproof.IsRefusal(p.serverError.Where)
	if isRefused {
		p.shards.router.shardSecrets.Delete(p.shard)
	}
	return isRefused
}

// finishProvedBatch releases p after the reply to an idempotent batch with a proof. It returns the batch's result unless earlierError is set.
func (p *participant) finishProvedBatch(earlierError error) error {
	defer p.releaseConnection()
	if earlierError != nil {
		return earlierError
	} else if p.forgetRefusedSecret() {
		return &transientError{cause: p.serverError}
	}
	err := p.confirmResult()
	if pgwire.GetCode(err) == codeOutcomeUnknown {
		return &transientError{cause: err}
	}
	return err
}
