package router

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/scram"
	"github.com/pgrekey/pgrekey/internal/shard/adminquery"
)

const (
	// verifierLifetime bounds how long a changed password or a dropped role goes unnoticed.
	verifierLifetime = 2 * time.Second
	// verifierReadTimeout is the wait for one shard before another is tried.
	verifierReadTimeout = 2 * time.Second
	verifierRetryDelay  = 50 * time.Millisecond
	// maxVerifierReadCount limits the administrator connections that unauthenticated clients can cause.
	maxVerifierReadCount = 2
	// verifierPrefetchInterval follows a successful prefetch, and verifierLifetime any other round.
	verifierPrefetchInterval = 10 * time.Second
)

type cachedVerifier struct {
	verifier *scram.Verifier
	// readTime is zero after invalidateEntry. sourceTime is not.
	readTime, sourceTime time.Time
}

// prefetchedVerifiers has the text of every role's verifier.
type prefetchedVerifiers struct {
	byUser   map[string]string
	readTime time.Time
}

// verifierCache reads the roles' verifiers, which are identical on all shards.
type verifierCache struct {
	options   Options
	entries   *lru.Cache[string, cachedVerifier]
	reads     singleflight.Group
	readSlots *semaphore.Weighted
	// prefetched is nil until runPrefetch has succeeded.
	prefetched atomic.Pointer[prefetchedVerifiers]
}

func newVerifierCache(options Options) *verifierCache {
	entries, _ := lru.New[string, cachedVerifier](adminquery.MaxVerifierCount) // The size is positive.
	return &verifierCache{options: options, entries: entries, readSlots: semaphore.NewWeighted(maxVerifierReadCount)}
}

// invalidateEntry makes the next authentication of user read its verifier again.
func (c *verifierCache) invalidateEntry(user string) {
	if entry, isCached := c.entries.Peek(user); isCached {
		c.entries.Add(user, cachedVerifier{verifier: entry.verifier, sourceTime: entry.sourceTime})
	}
}

// getVerifier returns the verifier of user, or one that refuses every password if the role cannot log in.
func (c *verifierCache) getVerifier(ctx context.Context, user string) (*scram.Verifier, error) {
	if entry, isCached := c.entries.Get(user); isCached && time.Since(entry.readTime) < verifierLifetime {
		return entry.verifier, nil
	}
	verifier, err, _ := c.reads.Do(user, func() (any, error) {
		for deadline := time.Now().Add(c.options.HoldTimeout); ; time.Sleep(verifierRetryDelay) {
			verifier, err := c.readVerifier(ctx, user)
			if errors.Is(err, adminquery.ErrNoController) { // Applications keep running without the controllers.
				if verifier = c.findLastVerifier(user); verifier != nil {
					err = nil
				}
			}
			if err == nil {
				c.entries.Add(user, cachedVerifier{verifier: verifier, readTime: time.Now(), sourceTime: time.Now()})
				return verifier, nil
			}
			if time.Now().After(deadline) || ctx.Err() != nil {
				c.options.Logger.Warn("cannot read a password verifier", "user", user, "error", err)
				return nil, pgwire.NewError(codeCannotConnectNow, "no shard is available to authenticate user %q", user)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return verifier.(*scram.Verifier), nil
}

// findLastVerifier returns the newer of the cached and the prefetched verifier of user, or nil.
func (c *verifierCache) findLastVerifier(user string) *scram.Verifier {
	entry, _ := c.entries.Get(user)
	if prefetched := c.prefetched.Load(); prefetched != nil && prefetched.readTime.After(entry.sourceTime) {
		if verifier, err := scram.ParseVerifier(prefetched.byUser[user]); err == nil {
			return verifier
		}
	}
	return entry.verifier
}

// runPrefetch lets a role log in for the first time while no controller answers. It returns when ctx ends.
func (c *verifierCache) runPrefetch(ctx context.Context) {
	if !c.options.Credentials.IsRouterOnly() {
		return
	}
	for delay := time.Duration(0); timeutil.Sleep(ctx, delay) == nil; {
		delay = verifierLifetime
		if state := c.options.View.GetState(); state.Map == nil || state.UsesAttachedShards() {
			continue
		}
		readTime := time.Now()
		readCtx, cancel := context.WithTimeout(ctx, verifierReadTimeout)
		result, err := c.options.queryAsAdministrator(readCtx, adminquery.Request{Kind: adminquery.KindVerifiers})
		if cancel(); err == nil {
			c.prefetched.Store(&prefetchedVerifiers{byUser: result.Verifiers, readTime: readTime})
			delay = verifierPrefetchInterval
		}
	}
}

// readVerifier asks one random shard.
func (c *verifierCache) readVerifier(ctx context.Context, user string) (*scram.Verifier, error) {
	if state := c.options.View.GetState(); state.UsesAttachedShards() {
		return c.buildVerifier(state.Map, user)
	}
	ctx, cancel := context.WithTimeout(ctx, verifierReadTimeout)
	defer cancel()
	if err := c.readSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.readSlots.Release(1)
	result, err := c.options.queryAsAdministrator(ctx, adminquery.Request{Kind: adminquery.KindVerifier, User: user})
	if err != nil {
		return nil, err
	}
	if verifier, err := scram.ParseVerifier(result.Verifier); err == nil {
		return verifier, nil
	}
	return scram.NewMockVerifier(c.options.Credentials.Key, user), nil
}

// buildVerifier uses the passwords in the map: the verifiers of attached shards have different salts, and only a superuser can read them.
func (c *verifierCache) buildVerifier(shardMap *shardmap.Map, user string) (*scram.Verifier, error) {
	role := shardMap.FindRole(user)
	if role == nil {
		c.options.Logger.Warn("a role cannot log in; add it to `roles` and run `pgrekey cluster attach` again", "user", user)
		return scram.NewMockVerifier(c.options.Credentials.Key, user), nil
	}
	text, err := postgres.BuildVerifier(c.options.Credentials, role.Name, role.Password)
	if err != nil {
		return nil, err
	}
	return scram.ParseVerifier(text)
}
