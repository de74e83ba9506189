package etcdstore

import (
	"context"
	"encoding/json"
	"fmt"
	"math"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// recordPrefix is outside the watched prefix, so a record costs routers and agents nothing.
const recordPrefix = "/pgrekey/records/"

// PutRecord stores value under sequence in the log called name, and deletes all but the maxCount records with the highest sequences.
func (s *Store) PutRecord(ctx context.Context, name string, sequence int64, value json.RawMessage, maxCount int) error {
	prefix := recordPrefix + name + "/"
	// The keys ascend from the newest record, because etcd applies a limit without reading the whole range only in that order.
	key := fmt.Sprintf("%s%019d", prefix, math.MaxInt64-sequence)
	encoded, err := encodeValue(key, &value)
	if err != nil {
		return err
	}
	response, err := callWithRetry(ctx, s, func(ctx context.Context, client *clientv3.Client) (*clientv3.TxnResponse, error) {
		return client.Txn(ctx).Then(clientv3.OpPut(key, encoded),
			clientv3.OpGet(prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())).Commit()
	})
	if err != nil || response.Responses[1].GetResponseRange().Count <= int64(maxCount) {
		return err
	}
	keys, err := s.getKeys(ctx, prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil || len(keys.Kvs) <= maxCount {
		return err
	}
	_, err = callWithRetry(ctx, s, func(ctx context.Context, client *clientv3.Client) (*clientv3.DeleteResponse, error) {
		return client.Delete(ctx, string(keys.Kvs[maxCount].Key), clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)))
	})
	return err
}

// ListRecords returns up to maxCount records of the log called name, from the highest sequence down.
func (s *Store) ListRecords(ctx context.Context, name string, maxCount int) ([]json.RawMessage, error) {
	response, err := s.getKeys(ctx, recordPrefix+name+"/", clientv3.WithPrefix(), clientv3.WithLimit(int64(maxCount)))
	if err != nil {
		return nil, err
	}
	records := make([]json.RawMessage, len(response.Kvs))
	for index, pair := range response.Kvs {
		record, err := decodeValue[json.RawMessage](string(pair.Key), pair.Value)
		if err != nil {
			return nil, err
		}
		records[index] = *record
	}
	return records, nil
}
