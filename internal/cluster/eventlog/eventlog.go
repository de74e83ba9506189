// Package eventlog keeps bounded, durable logs of what operators and moves did. No decision depends on them.
package eventlog

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"
)

const (
	storeTimeout = 2 * time.Second
	// maxTextBytes bounds each text of a record, and with Log.maxCount the size of a log.
	maxTextBytes = 1000
)

// Store is the durable storage of the logs.
type Store interface {
	PutRecord(ctx context.Context, name string, sequence int64, value json.RawMessage, maxCount int) error
	ListRecords(ctx context.Context, name string, maxCount int) ([]json.RawMessage, error)
}

// Log names a log, which keeps the maxCount records with the highest sequence numbers.
type Log[Record any] struct {
	name     string
	maxCount int
}

// NewLog returns the log called name.
func NewLog[Record any](name string, maxCount int) Log[Record] { return Log[Record]{name, maxCount} }

// The logs of moves. Plans is by layout ID, and the others are by time.
var (
	Plans         = Log[Plan]{"plans", 4}
	Cuts          = Log[Cut]{"cuts", 1000}
	Verifications = Log[Verification]{"verifications", 100}
)

// Plan has the load that the plan of a move measured on the old shards, and predicted for the new ones.
type Plan struct {
	LayoutID      int         `json:"layout_id"`
	OldKeyColumns []string    `json:"old_key_columns"`
	Before        []ShardLoad `json:"before"`
	After         []ShardLoad `json:"after"`
}

// ShardLoad has the fields of preflight.ShardEstimate.
type ShardLoad struct {
	Shard           string  `json:"shard"`
	Bytes           int64   `json:"bytes"`
	WritesPerSecond float64 `json:"writes_per_second"`
}

// Cut is one attempt to move a batch of ranges.
type Cut struct {
	Time         time.Time `json:"time"`
	LayoutID     int       `json:"layout_id"`
	RangeCount   int       `json:"range_count"`
	IsRollback   bool      `json:"is_rollback"`
	HasFailed    bool      `json:"has_failed"`
	WritePauseMS float64   `json:"write_pause_ms"`
}

// Verification is one finished comparison of the layouts.
type Verification struct {
	Time       time.Time `json:"time"`
	LayoutID   int       `json:"layout_id"`
	Seconds    float64   `json:"seconds"`
	RangeCount int       `json:"range_count"`
	// Mismatch names tables and rows that differ, or is empty if the layouts match.
	Mismatch string `json:"mismatch"`
}

// PutRecord stores record, in place of any other with the same sequence.
func (l Log[Record]) PutRecord(ctx context.Context, store Store, sequence int64, record Record) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	encoded, err := json.Marshal(record)
	if err == nil {
		err = store.PutRecord(ctx, l.name, sequence, encoded, l.maxCount)
	}
	if err != nil {
		return fmt.Errorf("write to the %s log: %w", l.name, err)
	}
	return nil
}

// ListRecords returns up to maxCount records, newest first. With 0 it returns all.
func (l Log[Record]) ListRecords(ctx context.Context, store Store, maxCount int) ([]Record, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	encoded, err := store.ListRecords(ctx, l.name, maxCount)
	records := make([]Record, len(encoded))
	for index := 0; err == nil && index < len(encoded); index++ {
		err = json.Unmarshal(encoded[index], &records[index])
	}
	if err != nil {
		return nil, fmt.Errorf("read the %s log: %w", l.name, err)
	}
	return records, nil
}

// TruncateText shortens text to the limit of a record's field.
func TruncateText(text string) string {
	if len(text) <= maxTextBytes {
		return text
	}
	return strings.ToValidUTF8(text[:maxTextBytes], "") + "..."
}
