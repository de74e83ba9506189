package regression

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// slotCount limits the statements of a Meter. Further ones are not counted.
	slotCount = 1024
	// maxProbeCount bounds the search for a slot.
	maxProbeCount = 16
)

type statementCounter struct {
	hash   uint64
	text   string
	groups [groupCount]struct {
		bucketCounts [bucketCount]atomic.Int64
		errorCount   atomic.Int64
		errorCode    atomic.Value
	}
}

// Meter counts one router's executions during one move. It is a hash table that only grows, so counting takes no lock.
type Meter struct {
	// LayoutID is that of the move's target.
	LayoutID int
	id       uint64
	slots    [slotCount]atomic.Pointer[statementCounter]
}

// NewMeter returns an empty Meter.
func NewMeter(layoutID int) *Meter { return &Meter{LayoutID: layoutID, id: rand.Uint64()} }

// RecordExecution counts an execution of the fingerprint with hash and text. errorCode is empty if it has succeeded.
func (m *Meter) RecordExecution(hash uint64, text string, group Group, duration time.Duration, errorCode string) {
	for probe := range uint64(maxProbeCount) {
		slot := &m.slots[(hash>>32^hash+probe)%slotCount]
		if slot.Load() == nil {
			slot.CompareAndSwap(nil, &statementCounter{hash: hash, text: text})
		}
		if counter := slot.Load(); counter.hash != hash {
			continue
		} else if series := &counter.groups[group]; errorCode == "" {
			series.bucketCounts[findBucket(duration)].Add(1)
		} else {
			series.errorCode.Store(errorCode)
			series.errorCount.Add(1)
		}
		return
	}
}

// BuildReport returns the counts so far.
func (m *Meter) BuildReport() *Report {
	report := &Report{MeterID: m.id, LayoutID: m.LayoutID, Statements: Statements{}}
	for slotIndex := range m.slots {
		counter := m.slots[slotIndex].Load()
		if counter == nil {
			continue
		}
		statement := Statement{Text: counter.text}
		for group := range groupCount {
			source, series := &counter.groups[group], &statement.Groups[group]
			series.BucketCounts, series.ErrorCount = map[int]int64{}, source.errorCount.Load()
			series.ErrorCode, _ = source.errorCode.Load().(string)
			for bucketIndex := range source.bucketCounts {
				if count := source.bucketCounts[bucketIndex].Load(); count > 0 {
					series.BucketCounts[bucketIndex] = count
				}
			}
		}
		report.Statements[counter.hash] = statement
	}
	return report
}
