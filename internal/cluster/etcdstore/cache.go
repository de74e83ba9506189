package etcdstore

import (
	"maps"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// storedValue is one version of a key. Revision 0 means that the key does not exist.
type storedValue struct {
	encoded  []byte
	revision int64
}

// stateCache merges the reads and the watches of all members into one state that never goes back.
type stateCache struct {
	mutex sync.Mutex
	// state is the content of statePrefix at revision.
	state    *shardmap.State
	revision int64
	values   map[string]storedValue
	// definition is that of state.Map. Its layouts and collections are shared, and must not be modified.
	definition mapDefinition
	// writtenValues has this process's own writes, which the watches may not have delivered yet.
	writtenValues map[string]storedValue
	views         map[*shardmap.View]bool
	// replacementCount is as in cachePosition.
	replacementCount int
	// lostState is the last state of an earlier store, or nil once state has a map.
	lostState *shardmap.State
}

func newStateCache() *stateCache {
	return &stateCache{
		state:  &shardmap.State{Groups: map[string]*shardmap.Group{}, Hosts: map[string]*shardmap.Host{}},
		values: map[string]storedValue{}, writtenValues: map[string]storedValue{}, views: map[*shardmap.View]bool{},
	}
}

func (c *stateCache) getState() (*shardmap.State, int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state, c.revision
}

func (c *stateCache) getDefinition() mapDefinition {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.definition
}

// getValue returns the newest known version of key.
func (c *stateCache) getValue(key string) storedValue {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if written := c.writtenValues[key]; written.revision > c.revision {
		return written
	}
	return c.values[key]
}

func (c *stateCache) recordWrite(position cachePosition, key string, value storedValue) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if position.replacementCount == c.replacementCount && value.revision > c.writtenValues[key].revision {
		c.writtenValues[key] = value
	}
}

func (c *stateCache) addView() *shardmap.View {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	view := shardmap.NewView(c.buildVisibleState())
	c.views[view] = true
	return view
}

func (c *stateCache) removeView(view *shardmap.View) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.views, view)
}

// applySnapshot applies a read of all of statePrefix that followed position.
func (c *stateCache) applySnapshot(position cachePosition, response *clientv3.GetResponse) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if position.replacementCount != c.replacementCount {
		return errStoreReplaced
	}
	settings, err := findSettings(response)
	if err == nil && position.isOtherStore(settings, response.Header.Revision) {
		err = c.replaceStore(settings)
	}
	if err != nil || response.Header.Revision <= c.revision {
		return err
	}
	changes := map[string]storedValue{}
	for key := range c.values {
		changes[key] = storedValue{}
	}
	for _, pair := range response.Kvs {
		if key := string(pair.Key); c.values[key].revision == pair.ModRevision {
			delete(changes, key)
		} else {
			changes[key] = storedValue{encoded: pair.Value, revision: pair.ModRevision}
		}
	}
	return c.applyChanges(changes, response.Header.Revision)
}

// applyModifiedKeys applies a read of the keys of statePrefix that were modified after a revision that the cache has had.
// Such a read does not name deleted keys, so if there are any, it applies nothing and returns false.
func (c *stateCache) applyModifiedKeys(position cachePosition, response *clientv3.GetResponse) (isComplete bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if position.replacementCount != c.replacementCount || response.Header.Revision < position.revision {
		return false, nil
	}
	if response.Header.Revision <= c.revision {
		return true, nil
	}
	changes, keyCount := map[string]storedValue{}, len(c.values)
	for _, pair := range response.Kvs {
		cached := c.values[string(pair.Key)]
		if cached.revision == 0 {
			keyCount++
		}
		if cached.revision != pair.ModRevision {
			changes[string(pair.Key)] = storedValue{encoded: pair.Value, revision: pair.ModRevision}
		}
	}
	// Count includes the unmodified keys. Each existing key is cached or modified, so equal counts mean equal sets.
	if int64(keyCount) != response.Count {
		return false, nil
	}
	return true, c.applyChanges(changes, response.Header.Revision)
}

// applyEvents applies the next events of a watch that started just after position.
func (c *stateCache) applyEvents(position cachePosition, events []*mvccpb.Event) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if position.replacementCount != c.replacementCount {
		return errStoreReplaced
	}
	changes, revision := map[string]storedValue{}, c.revision
	for _, event := range events {
		if event.Kv.ModRevision <= c.revision {
			continue
		}
		var value storedValue
		if revision = event.Kv.ModRevision; event.Type == mvccpb.PUT {
			value = storedValue{encoded: event.Kv.Value, revision: revision}
		}
		changes[string(event.Kv.Key)] = value
	}
	return c.applyChanges(changes, revision)
}

func (c *stateCache) applyChanges(changes map[string]storedValue, revision int64) (err error) {
	if len(changes) == 0 {
		c.revision = revision
		return nil
	}
	state, definition := *c.state, c.definition
	if value, isChanged := changes[definitionKey]; isChanged { // etcd never splits a revision, so changes also has mapKey.
		if definition, err = decodeDefinition(value); err != nil {
			return err
		}
	}
	state.Groups, state.Hosts = maps.Clone(state.Groups), maps.Clone(state.Hosts)
	for key, value := range changes {
		if err := setValue(&state, definition, key, value); err != nil {
			return err
		}
	}
	maps.Copy(c.values, changes)
	maps.DeleteFunc(c.values, func(_ string, value storedValue) bool { return value.revision == 0 })
	maps.DeleteFunc(c.writtenValues, func(_ string, value storedValue) bool { return value.revision <= revision })
	c.state, c.definition, c.revision = &state, definition, revision
	if state.Map != nil {
		c.lostState = nil
	}
	for view := range c.views {
		view.SetState(c.buildVisibleState())
	}
	return nil
}

func setValue(state *shardmap.State, definition mapDefinition, key string, value storedValue) (err error) {
	switch {
	case key == mapKey:
		state.Map, err = decodeMap(value, definition)
	case key == settingsKey:
		state.Settings, err = decodeOptional[shardmap.Settings](key, value)
	case strings.HasPrefix(key, groupPrefix):
		err = setEntry(state.Groups, groupPrefix, key, value)
	case strings.HasPrefix(key, hostPrefix):
		err = setEntry(state.Hosts, hostPrefix, key, value)
	}
	return err
}

func setEntry[T any](entries map[string]*T, prefix, key string, value storedValue) (err error) {
	if name := strings.TrimPrefix(key, prefix); value.revision == 0 {
		delete(entries, name)
	} else {
		entries[name], err = decodeValue[T](key, value.encoded)
	}
	return err
}

// decodeOptional returns nil if the key does not exist.
func decodeOptional[T any](key string, value storedValue) (decoded *T, err error) {
	if value.revision != 0 {
		decoded, err = decodeValue[T](key, value.encoded)
	}
	return decoded, err
}
