package router

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/shard/adminquery"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// A router uses its client's role, which can also log in to a shard. A proof of the shard's secret authorizes what only a router may do.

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
	ctx, cancel := context.WithTimeout(ctx, secretReadTimeout)
	defer cancel()
	result, err := r.queryAsAdministrator(ctx, adminquery.Request{Kind: adminquery.KindRouterSecret, Shard: shard})
	if err != nil {
		return "", &transientError{cause: fmt.Errorf("read the router secret of shard %s: %w", shard, err)}
	}
	r.shardSecrets.Store(shard, result.RouterSecret)
	return result.RouterSecret, nil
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

// computeCommitProofs returns the argument of visibility.FormatRecords for participants.
func (r *router) computeCommitProofs(ctx context.Context, participants []*participant) ([]string, error) {
	proofs := make([]string, len(participants))
	for index, p := range participants {
		secret, err := r.loadShardSecret(ctx, p.shard)
		if err != nil {
			return nil, err
		}
		proofs[index] = fence.ComputeCommitProof(secret, p.connection.GetProcessID())
	}
	return proofs, nil
}

// getCachedSecret returns "" unless loadShardSecret has succeeded.
func (p *participant) getCachedSecret() string {
	cached, _ := p.shards.router.shardSecrets.Load(p.shard)
	secret, _ := cached.(string)
	return secret
}

// forgetRefusedSecrets follows a failed commit. A shard that was created again under its name has another secret.
func (r *router) forgetRefusedSecrets(participants []*participant) {
	for _, p := range participants {
		if err := p.serverError; err != nil && err.Code == codeInsufficientPrivilege && strings.Contains(err.Where, "record_authorized_commit") {
			r.shardSecrets.Delete(p.shard)
		}
	}
}
