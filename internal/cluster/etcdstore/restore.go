package etcdstore

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// Controllers that have all lost their disks start a new store, whose revisions begin at 1 again.
// A process that survives them must not compare those with its cached revisions. So:
//
//   - Every read and every compare-and-set also compares settingsKey, whose value is unique to one store.
//   - A watch is bound to one connection, and begins with such a read.
//   - The views keep the lost state until the new store has a restored map.

// ErrStateLost is the error of every read and write of a process that has seen the map of an earlier store.
var ErrStateLost = errors.New("the controllers have lost the map; run `pgrekey cluster restore`, or `pgrekey cluster attach`")

// errStoreReplaced means that the cache changed to another store during a request.
var errStoreReplaced = errors.New("the controllers' store was replaced")

// cachePosition is the version of a stateCache before a request.
type cachePosition struct {
	// replacementCount is the number of stores that the cache has left.
	replacementCount int
	revision         int64
	// settings is nil, and encodedSettings is empty, if settingsKey does not exist.
	settings        *shardmap.Settings
	encodedSettings string
}

func (c *stateCache) getPosition() cachePosition {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return cachePosition{c.replacementCount, c.revision, c.state.Settings, string(c.values[settingsKey].encoded)}
}

// buildConditions returns the comparisons that fail in any other store.
func (p cachePosition) buildConditions() []clientv3.Cmp {
	if p.settings == nil {
		return nil
	}
	return []clientv3.Cmp{clientv3.Compare(clientv3.Value(settingsKey), "=", p.encodedSettings)}
}

// isOtherStore reports whether a linearizable read of settings at revision, which followed p, came from another store.
func (p cachePosition) isOtherStore(settings *shardmap.Settings, revision int64) bool {
	return revision < p.revision || p.settings != nil && (settings == nil || settings.StoreID != p.settings.StoreID)
}

func findSettings(response *clientv3.GetResponse) (*shardmap.Settings, error) {
	for _, pair := range response.Kvs {
		if string(pair.Key) == settingsKey {
			return decodeValue[shardmap.Settings](settingsKey, pair.Value)
		}
	}
	return nil, nil
}

// replaceStore empties the cache for a store with settings.
// After a map, it accepts only a restored store, whose epoch and terms are higher.
func (c *stateCache) replaceStore(settings *shardmap.Settings) error {
	if visible := c.buildVisibleState(); visible.Map != nil {
		if settings == nil || !settings.IsRestored {
			return ErrStateLost
		}
		c.lostState = visible
	}
	empty := newStateCache()
	c.state, c.revision, c.values, c.writtenValues, c.definition = empty.state, 0, empty.values, empty.writtenValues, mapDefinition{}
	c.replacementCount++
	return nil
}

// buildVisibleState returns the state of the views. The groups are restored before the map, because their elections precede it.
func (c *stateCache) buildVisibleState() *shardmap.State {
	if c.lostState == nil {
		return c.state
	}
	visible := *c.lostState
	visible.Groups, visible.Hosts = maps.Clone(visible.Groups), maps.Clone(visible.Hosts)
	maps.Copy(visible.Groups, c.state.Groups)
	maps.Copy(visible.Hosts, c.state.Hosts)
	return &visible
}

func (c *stateCache) isMapLost() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lostState != nil
}

// BeginRestore atomically creates settings and the managed groups, unless the store has settings.
func (s *Store) BeginRestore(ctx context.Context, settings shardmap.Settings, groups []*shardmap.Group) error {
	settings.StoreID, settings.IsRestored = rand.Text(), true
	encoded, err := encodeValue(settingsKey, &settings)
	if err != nil {
		return err
	}
	return s.createWithGroups(ctx, settingsKey, encodedValues{settingsKey: encoded}, groups)
}

// FinishRestore atomically creates shardMap and the attached groups.
func (s *Store) FinishRestore(ctx context.Context, shardMap *shardmap.Map, groups []*shardmap.Group) error {
	values, err := encodeMap(shardMap, mapDefinition{})
	if err != nil {
		return err
	}
	return s.createWithGroups(ctx, mapKey, values, groups)
}

// createWithGroups writes values and groups, and fails if key exists.
func (s *Store) createWithGroups(ctx context.Context, key string, values encodedValues, groups []*shardmap.Group) (err error) {
	for _, group := range groups {
		if values[groupPrefix+group.Name], err = encodeValue(groupPrefix+group.Name, group); err != nil {
			return err
		}
	}
	isWritten, _, err := s.compareAndSet(ctx, s.cache.getPosition(), key, 0, values)
	if err == nil && !isWritten {
		return errors.New("another command has created etcd key " + key + " meanwhile")
	}
	return err
}
