package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// encodedValues has the values that one transaction writes, by key.
type encodedValues map[string]string

type writeBuilder[T any] = func(base storedValue) (*T, encodedValues, error)

// errSettingsChanged means that a write was refused, because the store may not be the cached one.
var errSettingsChanged = errors.New("etcd key " + settingsKey + " has changed")

// updateValue is updateKey for a value that is stored in one key. A missing key is passed to update as the zero value.
func updateValue[T any](ctx context.Context, store *Store, key string, update func(*T) error) (*T, error) {
	return updateKey(ctx, store, key, func(base storedValue) (*T, encodedValues, error) {
		value, err := decodeOptional[T](key, base)
		if err != nil {
			return nil, nil, err
		}
		if value == nil {
			value = new(T)
		}
		if err := update(value); err != nil {
			return nil, nil, err
		}
		encoded, err := encodeValue(key, value)
		return value, encodedValues{key: encoded}, err
	})
}

// updateKey is a compare-and-set loop on key. buildWrite derives the result and the values to write, which must include key,
// from a version of key. The first attempt uses the cached version, so it usually costs one round trip.
func updateKey[T any](ctx context.Context, store *Store, key string, buildWrite writeBuilder[T]) (*T, error) {
	for {
		value, err := updateKeyInStore(ctx, store, key, buildWrite)
		if !errors.Is(err, errSettingsChanged) {
			return value, err
		}
		if err := store.refreshCache(ctx); err != nil && !errors.Is(err, errStoreReplaced) {
			return nil, err
		}
	}
}

// updateKeyInStore is updateKey, but returns errSettingsChanged unless etcd has the cached settings.
func updateKeyInStore[T any](ctx context.Context, store *Store, key string, buildWrite writeBuilder[T]) (*T, error) {
	position := store.cache.getPosition()
	if key == mapKey && store.cache.isMapLost() {
		return nil, ErrStateLost
	}
	base, isBaseCurrent := store.cache.getValue(key), false
	if !strings.HasPrefix(key, statePrefix) { // The cache lacks it, and findSuccessor would search all versions after revision 0.
		response, err := store.getKeys(ctx, key)
		if err != nil {
			return nil, err
		}
		base, isBaseCurrent = convertPairs(response.Kvs), true
	}
	for ; ; isBaseCurrent = true {
		value, values, err := buildWrite(base)
		if err != nil && isBaseCurrent && !errors.Is(err, errDefinitionMismatch) {
			return nil, err
		}
		if err != nil {
			// A stale base may be the only reason for the error.
			response, readErr := store.getKeys(ctx, key)
			if readErr != nil {
				return nil, readErr
			}
			if base.revision == convertPairs(response.Kvs).revision {
				return nil, err
			}
			base = convertPairs(response.Kvs)
			continue
		}
		var isWritten bool
		if isWritten, base, err = store.compareAndSet(ctx, position, key, base.revision, values); err != nil {
			return nil, err
		}
		store.cache.recordWrite(position, key, base)
		if isWritten {
			return value, nil
		}
	}
}

// compareAndSet atomically writes values if key is still at baseRevision in the store of position, and returns the newest version of key.
func (s *Store) compareAndSet(ctx context.Context, position cachePosition, key string, baseRevision int64, values encodedValues,
) (bool, storedValue, error) {
	conditions := append(position.buildConditions(), clientv3.Compare(clientv3.ModRevision(key), "=", baseRevision))
	var puts []clientv3.Op
	for putKey, encoded := range values {
		puts = append(puts, clientv3.OpPut(putKey, encoded))
	}
	var attemptCount atomic.Int32
	response, err := callWithRetry(ctx, s, func(ctx context.Context, client *clientv3.Client) (*clientv3.TxnResponse, error) {
		attemptCount.Add(1)
		return client.Txn(ctx).If(conditions...).Then(puts...).Else(clientv3.OpGet(key), clientv3.OpGet(settingsKey)).Commit()
	})
	if err != nil {
		return false, storedValue{}, err
	}
	if response.Succeeded {
		return true, storedValue{encoded: []byte(values[key]), revision: response.Header.Revision}, nil
	}
	current := convertPairs(response.Responses[0].GetResponseRange().Kvs)
	if attemptCount.Load() > 1 { // An attempt whose reply is late or lost may have caused the conflict.
		successor, err := s.findSuccessor(ctx, key, baseRevision, current)
		if err != nil || string(successor.encoded) == values[key] {
			return err == nil, current, err
		}
	}
	settings := convertPairs(response.Responses[1].GetResponseRange().Kvs)
	if position.settings != nil && string(settings.encoded) != position.encodedSettings {
		return false, current, errSettingsChanged
	}
	return false, current, nil
}

// findSuccessor returns the version of key that replaced baseRevision, searching back from version.
func (s *Store) findSuccessor(ctx context.Context, key string, baseRevision int64, version storedValue) (storedValue, error) {
	for version.revision > baseRevision {
		response, err := s.getKeys(ctx, key, clientv3.WithRev(version.revision-1))
		if err != nil {
			return storedValue{}, fmt.Errorf("the outcome of a write to etcd key %s is unknown: %w", key, err)
		}
		previous := convertPairs(response.Kvs)
		if previous.revision <= baseRevision {
			break
		}
		version = previous
	}
	return version, nil
}

// convertPairs converts the result of reading one key.
func convertPairs(pairs []*mvccpb.KeyValue) storedValue {
	if len(pairs) == 0 {
		return storedValue{}
	}
	return storedValue{encoded: pairs[0].Value, revision: pairs[0].ModRevision}
}
