// Package shadow predicts what a move does to the application's live traffic.
//
// Each router counts its statements and transactions by fingerprint all the time, and keeps a few samples of
// each with their values. Asked about a candidate layout, it routes those samples again and returns only
// fingerprints, counts and outcomes. A controller merges the answers of all routers. See journal/decisions/shadow-report.md.
package shadow

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

const (
	// WindowDuration is the interval of Recorder.Rotate. A report covers the current window and the previous one.
	WindowDuration = 15 * time.Minute
	// The limits of one window.
	slotCount      = 4096
	maxWindowBytes = 16 << 20
	// maxProbeCount bounds the search for a slot.
	maxProbeCount = 16
	// maxSampleCount is the size of each fingerprint's uniform sample.
	maxSampleCount = 16
	// maxSampleBytes limits a sampled statement, and the recorded start of a transaction.
	maxSampleBytes = 128 << 10
	// maxValueBytes limits a sampled parameter. A longer one is not a key, and is sampled as NULL.
	maxValueBytes = 2048
	// The overheads estimate the memory beside the texts and values.
	statementOverheadBytes = 256
	valueOverheadBytes     = 32
)

// Statement is one execution, with all that routing depends on.
type Statement struct {
	Fingerprint sqlroute.Fingerprint
	SQL         string
	SearchPath  sqlroute.SearchPath
	Hint        sqlroute.Hint
	// Role is current_user.
	Role string
	// Values, Formats and TypeOIDs are those of sqlroute.Request.
	Values   [][]byte
	Formats  []int16
	TypeOIDs []uint32
}

// Transaction is a list of executions. Its zero value is empty. It owns its statements' slices.
type Transaction struct {
	// IsolationLevel is in lower case. It is empty for a statement that is routed alone.
	IsolationLevel string
	Statements     []Statement

	byteCount int
	// The buffers back the slices of Statements, so that a reused Transaction does not allocate.
	valueBytes []byte
	values     [][]byte
	formats    []int16
	typeOIDs   []uint32
}

// AddStatement appends a copy of statement, unless the transaction would exceed maxSampleBytes.
func (t *Transaction) AddStatement(statement *Statement) {
	byteCount := t.byteCount + statementOverheadBytes + len(statement.SQL)
	for _, value := range statement.Values {
		byteCount += valueOverheadBytes + len(limitValue(value))
	}
	if byteCount > maxSampleBytes {
		return
	}
	for _, value := range statement.Values {
		if value = limitValue(value); len(value) > 0 {
			value = appendCopy(&t.valueBytes, value)
		} else if value != nil {
			value = []byte{}
		}
		t.values = append(t.values, value)
	}
	t.byteCount = byteCount
	t.Statements = append(t.Statements, Statement{
		Fingerprint: statement.Fingerprint, SQL: statement.SQL, SearchPath: statement.SearchPath, Hint: statement.Hint, Role: statement.Role,
		Values:  t.values[len(t.values)-len(statement.Values):],
		Formats: appendCopy(&t.formats, statement.Formats), TypeOIDs: appendCopy(&t.typeOIDs, statement.TypeOIDs),
	})
}

func limitValue(value []byte) []byte {
	if len(value) > maxValueBytes {
		return nil
	}
	return value
}

// appendCopy appends elements to buffer and returns the copy.
func appendCopy[Element any](buffer *[]Element, elements []Element) []Element {
	*buffer = append(*buffer, elements...)
	return (*buffer)[len(*buffer)-len(elements):]
}

// Reset empties the transaction and keeps its buffers.
func (t *Transaction) Reset() {
	clear(t.Statements)
	*t = Transaction{
		Statements: t.Statements[:0], valueBytes: t.valueBytes[:0], values: t.values[:0], formats: t.formats[:0], typeOIDs: t.typeOIDs[:0],
	}
}

// listDistinctFingerprints returns the fingerprints in the order of their first use, appended to buffer.
func (t *Transaction) listDistinctFingerprints(buffer []sqlroute.Fingerprint) []sqlroute.Fingerprint {
	for index := range t.Statements {
		next := t.Statements[index].Fingerprint
		if !slices.ContainsFunc(buffer, func(listed sqlroute.Fingerprint) bool { return listed.Hash == next.Hash }) {
			buffer = append(buffer, next)
		}
	}
	return buffer
}

// counter belongs to one fingerprint of a statement, or to one set of them and an isolation level.
type counter struct {
	hash  uint64
	count atomic.Int64

	mutex sync.Mutex
	// samples are immutable. An element is nil if there was no memory for it.
	samples [maxSampleCount]*Transaction
}

// window is a hash table that only grows, so that counting takes no lock.
type window struct {
	startTime time.Time
	slots     [slotCount]atomic.Pointer[counter]
	byteCount atomic.Int64
	// untrackedCount is the number of executions that found no slot.
	untrackedCount atomic.Int64
}

// countExecution returns the counter of hash and the index of the sample that this execution replaces, or nil if it is not sampled.
func (w *window) countExecution(hash uint64) (sampled *counter, sampleIndex int64) {
	for probe := range uint64(maxProbeCount) {
		slot := &w.slots[(hash>>32^hash+probe)%slotCount]
		if slot.Load() == nil {
			slot.CompareAndSwap(nil, &counter{hash: hash})
		}
		found := slot.Load()
		if found.hash != hash {
			continue
		}
		// This is reservoir sampling, so copies become rarer as the count grows.
		if sampleIndex = found.count.Add(1) - 1; sampleIndex >= maxSampleCount {
			sampleIndex = rand.Int64N(sampleIndex + 1)
		}
		if sampleIndex >= maxSampleCount {
			return nil, 0
		}
		return found, sampleIndex
	}
	w.untrackedCount.Add(1)
	return nil, 0
}

// storeSample copies statements. Half of the memory is reserved for the first sample of each counter.
func (w *window) storeSample(sampled *counter, sampleIndex int64, isolationLevel string, statements []Statement) {
	sample := &Transaction{IsolationLevel: isolationLevel}
	for index := range statements {
		sample.AddStatement(&statements[index])
	}
	if len(sample.Statements) == 0 {
		return
	}
	sampled.mutex.Lock()
	defer sampled.mutex.Unlock()
	addedBytes, limit := int64(sample.byteCount), int64(maxWindowBytes/2)
	if replaced := sampled.samples[sampleIndex]; replaced != nil {
		addedBytes -= int64(replaced.byteCount)
	} else if sampled.samples == [maxSampleCount]*Transaction{} {
		limit = maxWindowBytes
	}
	if w.byteCount.Add(addedBytes) > limit && addedBytes > 0 {
		w.byteCount.Add(-addedBytes)
		return
	}
	sampled.samples[sampleIndex] = sample
}

// Recorder counts and samples the traffic of one router in bounded memory. It is safe for concurrent use.
type Recorder struct {
	// windows has the current window and the previous one, which may be nil.
	windows atomic.Pointer[[2]*window]
}

// NewRecorder returns a Recorder whose first window starts now.
func NewRecorder() *Recorder {
	recorder := &Recorder{}
	recorder.windows.Store(&[2]*window{{startTime: time.Now()}})
	return recorder
}

// Rotate starts a window and forgets the one before the current one.
func (r *Recorder) Rotate() {
	r.windows.Store(&[2]*window{{startTime: time.Now()}, r.windows.Load()[0]})
}

// RecordStatement counts one successful execution. It does not retain the slices of statement.
func (r *Recorder) RecordStatement(statement *Statement) {
	current := r.windows.Load()[0]
	if sampled, sampleIndex := current.countExecution(statement.Fingerprint.Hash); sampled != nil {
		current.storeSample(sampled, sampleIndex, "", []Statement{*statement})
	}
}

// RecordTransaction counts one transaction, whose IsolationLevel must be set. It does not retain transaction.
func (r *Recorder) RecordTransaction(transaction *Transaction) {
	// The first letters and the lengths of the four levels differ.
	hash := uint64(len(transaction.IsolationLevel))<<8 | uint64(transaction.IsolationLevel[0])
	var buffer [16]sqlroute.Fingerprint
	for _, fingerprint := range transaction.listDistinctFingerprints(buffer[:0]) {
		hash += fingerprint.Hash
	}
	current := r.windows.Load()[0]
	if sampled, sampleIndex := current.countExecution(hash); sampled != nil {
		current.storeSample(sampled, sampleIndex, transaction.IsolationLevel, transaction.Statements)
	}
}
