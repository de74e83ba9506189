package applier

import (
	"fmt"
	"sync"

	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
)

// stream is a streamRecord and what the Applier knows of its generation besides.
type stream struct {
	streamRecord
	// idleWatermark is a later watermark with no change in between, which the next commit records, or nil.
	idleWatermark *shufflepb.Watermark
	// inboxChangeCount is the number of the generation's changes in the inbox, and copiedBytes its loaded COPY data.
	inboxChangeCount, copiedBytes int64
}

// streamTable mirrors the streams of all sources, without I/O. It changes only after the commit that it reflects.
type streamTable struct {
	mutex   sync.Mutex
	streams map[string]*stream
	// recordChanged is closed and replaced by setRecord.
	recordChanged chan struct{}
	parkedRanges  []int32
	// isDraining is true from the first transaction that drains the inbox until one leaves it empty.
	isDraining bool
}

func newStreamTable(streams map[string]*stream) *streamTable {
	return &streamTable{streams: streams, recordChanged: make(chan struct{})}
}

// findStream returns a copy of the stream of source.
func (t *streamTable) findStream(source string) (stream, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if s := t.streams[source]; s != nil {
		return *s, nil
	}
	return stream{}, fmt.Errorf("%w: shard %s is not a source", shuffle.ErrStreamMismatch, source)
}

// selectStreams returns, by source, a copy of each stream for which isSelected is true.
func (t *streamTable) selectStreams(isSelected func(*stream) bool) map[string]stream {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	selected := map[string]stream{}
	for source, s := range t.streams {
		if isSelected(s) {
			selected[source] = *s
		}
	}
	return selected
}

func (t *streamTable) selectDraining() map[string]stream {
	return t.selectStreams(func(s *stream) bool { return s.stage == stageDraining })
}

func (t *streamTable) selectPurging() map[string]stream {
	return t.selectStreams(func(s *stream) bool { return s.isPurging })
}

func (t *streamTable) hasStreamingSource() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range t.streams {
		if s.stage == stageStreaming {
			return true
		}
	}
	return false
}

// countCopyingSources includes the sources that have not begun a generation.
func (t *streamTable) countCopyingSources() (sourceCount int32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range t.streams {
		if s.stage < stageDraining {
			sourceCount++
		}
	}
	return sourceCount
}

// watchRecords returns a channel that the next call of setRecord closes.
func (t *streamTable) watchRecords() <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.recordChanged
}

func (t *streamTable) setRecord(source string, record streamRecord) {
	t.updateStream(source, func(s *stream) {
		if record.generation != s.generation {
			*s = stream{}
		}
		s.streamRecord = record
		close(t.recordChanged)
		t.recordChanged = make(chan struct{})
	})
}

func (t *streamTable) updateStream(source string, update func(*stream)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	update(t.streams[source])
}

// advanceIdleStream serves a request without changes, whose source must exist.
func (t *streamTable) advanceIdleStream(request *shufflepb.ApplyChangesRequest) (err error) {
	t.updateStream(request.GetStream().GetSource(), func(s *stream) {
		err = s.checkContinuity(request)
		if err == nil && request.GetTo().GetPosition().Decode().IsAfter(s.getPosition()) {
			s.idleWatermark = request.GetTo()
		}
	})
	return err
}

// listIdleWatermarks returns, by source, each idleWatermark that is not recorded.
func (t *streamTable) listIdleWatermarks() map[string]*shufflepb.Watermark {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	watermarks := map[string]*shufflepb.Watermark{}
	for source, s := range t.streams {
		if s.idleWatermark.GetPosition().Decode().IsAfter(s.getPosition()) {
			watermarks[source] = s.idleWatermark
		}
	}
	return watermarks
}

func (t *streamTable) sumCopiedBytes() (byteCount int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range t.streams {
		byteCount += s.copiedBytes
	}
	return byteCount
}

func (t *streamTable) setDraining(isDraining bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isDraining = isDraining
}

func (t *streamTable) setParkedRanges(ranges []int32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.parkedRanges = ranges
}

func (t *streamTable) getParkedRanges() []int32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.parkedRanges
}

// describeStream returns the reply to a request that has taken effect.
func (t *streamTable) describeStream(source string) *shufflepb.StreamState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s := t.streams[source]
	state := &shufflepb.StreamState{
		Generation: s.generation, Stage: s.stage, IsPurging: s.isPurging, Watermark: s.watermark, CopiedRanges: []byte(s.copiedRanges),
		ParkedRanges: t.parkedRanges, InboxChangeCount: s.inboxChangeCount, StartTransactionId: s.startTransactionID,
	}
	if s.stage != stageDraining || !t.isDraining {
		return state
	}
	for _, other := range t.streams {
		if other.stage == stageDraining {
			state.DrainingChangeCount += other.inboxChangeCount
		}
	}
	return state
}
