package etcdstore

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// UpdateMap applies update to a private copy of the map, whose Epoch is already
// incremented, and writes the result by compare-and-set. update runs again after
// a conflict. If it fails on the current map, nothing is written and its error is returned.
// If ctx ends, the write may or may not have happened.
//
// The slices and maps inside a table, a key or a lookup index are shared with other versions. Replace them instead of modifying them.
func (s *Store) UpdateMap(ctx context.Context, update func(*shardmap.Map) error) (*shardmap.Map, error) {
	var written *shardmap.Map
	if _, err := updateValue(ctx, s, mapKey, func(stored *storedMap) (err error) {
		stored.FormatVersion = shardmap.FormatVersion
		stored.Epoch++
		written, err = s.cache.codec.applyUpdate(stored, update)
		return err
	}); err != nil {
		return nil, err
	}
	return written, nil
}

// updateValue is a compare-and-set loop on key. A missing key is passed to update as the
// zero value. The first attempt uses the cached version, so it usually costs one round trip.
func updateValue[T any](ctx context.Context, store *Store, key string, update func(*T) error) (*T, error) {
	base, isBaseCurrent := store.cache.getValue(key), false
	for ; ; isBaseCurrent = true {
		value, encoded, err := applyUpdate(key, base, update)
		if err != nil && isBaseCurrent {
			return nil, err
		}
		if err != nil {
			// The cached version may be the only reason for the error.
			response, readErr := store.get(ctx, key)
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
		if isWritten, base, err = store.compareAndSet(ctx, key, base.revision, encoded); err != nil {
			return nil, err
		}
		store.cache.recordWrite(key, base)
		if isWritten {
			return value, nil
		}
	}
}

func applyUpdate[T any](key string, base storedValue, update func(*T) error) (value *T, encoded string, err error) {
	if value, err = decodeOptional[T](key, base); err != nil {
		return nil, "", err
	}
	if value == nil {
		value = new(T)
	}
	if err := update(value); err != nil {
		return nil, "", err
	}
	encoded, err = encodeValue(key, value)
	return value, encoded, err
}

// compareAndSet writes encoded if key is still at baseRevision, and returns the key's newest version.
func (s *Store) compareAndSet(ctx context.Context, key string, baseRevision int64, encoded string) (bool, storedValue, error) {
	attemptCount := 0
	response, err := callWithRetry(ctx, s, func(ctx context.Context, client *clientv3.Client) (*clientv3.TxnResponse, error) {
		attemptCount++
		return client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", baseRevision)).
			Then(clientv3.OpPut(key, encoded)).Else(clientv3.OpGet(key)).Commit()
	})
	if err != nil {
		return false, storedValue{}, err
	}
	if response.Succeeded {
		return true, storedValue{encoded: []byte(encoded), revision: response.Header.Revision}, nil
	}
	current := convertPairs(response.Responses[0].GetResponseRange().Kvs)
	if attemptCount == 1 {
		return false, current, nil
	}
	// An attempt whose reply was lost may have caused the conflict.
	successor, err := s.findSuccessor(ctx, key, baseRevision, current)
	return string(successor.encoded) == encoded, current, err
}

// findSuccessor returns the version of key that replaced baseRevision, searching back from version.
func (s *Store) findSuccessor(ctx context.Context, key string, baseRevision int64, version storedValue) (storedValue, error) {
	for version.revision > baseRevision {
		response, err := s.get(ctx, key, clientv3.WithRev(version.revision-1))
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
