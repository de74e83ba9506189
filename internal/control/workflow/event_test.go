package workflow_test

import (
	"context"
	"encoding/json"
)

// PutRecord discards the record. The tests of package eventlog and the end-to-end tests use etcd.
func (*memoryStore) PutRecord(context.Context, string, int64, json.RawMessage, int) error { return nil }

func (*memoryStore) ListRecords(context.Context, string, int) ([]json.RawMessage, error) {
	return nil, nil
}
