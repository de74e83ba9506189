package drift

import (
	"context"
	"fmt"
	"reflect"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

const (
	// maxDescribeCount bounds the descriptions that are read at once, and so the memory of those that are not shared yet.
	maxDescribeCount = 32
	// stampTimeout is short because that query locks no table. describeTimeout includes the wait behind a running ALTER TABLE.
	stampTimeout, describeTimeout = 2 * time.Second, 30 * time.Second
)

// Cache has the last description of each shard. Equal ones share their memory. It is safe for concurrent use.
type Cache struct {
	describeSlots *semaphore.Weighted
	mutex         sync.Mutex
	entries       map[string]cacheEntry
}

type cacheEntry struct {
	// stamp is the result of stampQuery from before description was read.
	stamp       string
	options     Options
	description *Description
}

// NewCache returns an empty cache.
func NewCache() *Cache {
	return &Cache{describeSlots: semaphore.NewWeighted(maxDescribeCount), entries: map[string]cacheEntry{}}
}

// DescribeShard is Describe, but costs one short query unless the catalogs, the configuration or the server of shard have changed.
// It reads the rows of materialized views on one of standbys.
func (c *Cache) DescribeShard(ctx context.Context, conn *pgx.Conn, shard string, options Options, standbys shardconn.Standbys,
) (Shard, error) {
	stamp, err := ReadStamp(ctx, conn)
	if err != nil {
		return Shard{}, err
	}
	c.mutex.Lock()
	entry := c.entries[shard]
	c.mutex.Unlock()
	if entry.stamp == stamp && reflect.DeepEqual(entry.options, options) {
		return Shard{shard, entry.description}, nil
	}
	if err := c.describeSlots.Acquire(ctx, 1); err != nil {
		return Shard{}, err
	}
	defer c.describeSlots.Release(1)
	description, err := describeWithStandbys(ctx, conn, options, standbys)
	if err != nil {
		return Shard{}, err
	}
	return c.storeEntry(shard, cacheEntry{stamp, options, description}), nil
}

// ReadStamp returns a text that changes with the catalogs, the configuration and the server.
func ReadStamp(ctx context.Context, conn *pgx.Conn) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, stampTimeout)
	defer cancel()
	query := stampQuery
	if isManagedServer(conn) {
		query = managedStampQuery
	}
	stamps, err := introspect.QueryCatalog(ctx, conn, query, pgx.RowTo[string])
	if err != nil {
		return "", fmt.Errorf("read the state of the catalogs: %w", err)
	}
	return stamps[0], nil
}

func (c *Cache) storeEntry(shard string, entry cacheEntry) Shard {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, other := range c.entries {
		if other.description.sum == entry.description.sum {
			entry.description = other.description
		}
	}
	c.entries[shard] = entry
	return Shard{shard, entry.description}
}
