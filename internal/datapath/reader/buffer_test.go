package reader

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/change"
)

const (
	entryBytes      = 100
	testBudgetBytes = 8 * entryBytes
)

// scenario drives a buffer with the destinations "a" and "b" on its own clock.
type scenario struct {
	*buffer
	meter *meter
	now   time.Time
	a, b  *queue
}

func newScenario(slotLSN walpos.LSN) *scenario {
	now := time.Unix(1000, 0)
	b := newBuffer(now, []*shufflepb.Stream{{Destination: "a"}, {Destination: "b"}}, slotLSN, testBudgetBytes)
	return &scenario{buffer: b, meter: &meter{buffer: b}, now: now, a: b.queues[0], b: b.queues[1]}
}

func newOpenScenario() *scenario {
	s := newScenario(0)
	s.receiveReply(s.a, change.Position{})
	s.receiveReply(s.b, change.Position{})
	return s
}

// decodeTransaction adds one change that commits at lsn, and has lsn as its content.
func (s *scenario) decodeTransaction(q *queue, lsn walpos.LSN) bool {
	encoded := make([]byte, entryBytes)
	binary.BigEndian.PutUint64(encoded, uint64(lsn))
	if !s.addEntry(q, queueEntry{position: change.Position{LSN: lsn, Ordinal: 1}, weight: entryBytes, encoded: encoded}) {
		return false
	}
	s.advanceDecoded(change.Position{LSN: lsn + 1})
	return true
}

func (s *scenario) releaseAll() { s.advanceReleased(s.beginRelease()) }

func (s *scenario) receiveReply(q *queue, watermark change.Position) {
	s.recordReply(q, &shufflepb.StreamState{
		Stage: shufflepb.StreamState_STAGE_STREAMING, Watermark: &shufflepb.Watermark{Position: shufflepb.EncodePosition(watermark)},
	}, 0)
}

func (s *scenario) advanceClock(duration time.Duration, logEnd walpos.LSN) {
	s.now = s.now.Add(duration)
	s.meter.releaseTime = s.now
	s.meter.recordLogEnd(s.now, logEnd, 0)
}

func (s *scenario) writeSpool() []spoolWrite {
	writes := s.planSpoolWrites(s.now, s.meter.isDecodingFallingBehind(s.now))
	s.recordSpoolWrites(s.now, writes)
	return writes
}

func TestBuffer_DividesOnlyALargeTransaction(t *testing.T) {
	t.Parallel()
	s := newOpenScenario()
	s.budgetBytes = 10 * flushDivisor * entryBytes
	s.decodeTransaction(s.a, 10)
	for ordinal := uint64(1); s.released.Ordinal == 0; ordinal++ {
		require.True(t, s.addEntry(s.a, queueEntry{position: change.Position{LSN: 20, Ordinal: ordinal}, weight: entryBytes, encoded: make([]byte, entryBytes)}))
		if s.releaseAll(); ordinal <= 2 {
			require.Equal(t, change.Position{LSN: 11}, s.released)
		}
	}
}

func TestBuffer_FlushesOnlyTheQueuesOfABarrier(t *testing.T) {
	t.Parallel()
	for _, isReleasedFirst := range []bool{false, true} {
		s := newOpenScenario()
		s.decodeTransaction(s.a, 10)
		s.decodeTransaction(s.b, 20)
		if isReleasedFirst {
			s.advanceReleased(s.decoded, false)
		}
		s.addBarrier(&barrierWait{lsn: 21, queues: []*queue{s.a}})
		s.advanceReleased(s.decoded, false)
		require.True(t, s.a.flushSignal.consume())
		require.False(t, s.b.flushSignal.consume())
		require.True(t, s.b.sendSignal.consume())
	}
}

func TestBuffer_PollsFewLoadingDestinationsForABarrier(t *testing.T) {
	t.Parallel()
	const destinationCount = 256
	b := newBuffer(time.Unix(1000, 0), make([]*shufflepb.Stream, destinationCount), 10, testBudgetBytes)
	watermark := &shufflepb.Watermark{Position: &shufflepb.Position{Lsn: 10}}
	answerPolls := func(stage shufflepb.StreamState_Stage) (pollCount int) {
		for _, q := range b.queues {
			if _, exists := b.takeRequest(q); exists || q.state == nil {
				pollCount++
				b.recordReply(q, &shufflepb.StreamState{Stage: stage, Watermark: watermark}, 0)
			}
		}
		return pollCount
	}
	answerPolls(shufflepb.StreamState_STAGE_COPYING)
	require.ErrorContains(t, b.checkBarrierApplied(b.queues, 10, nil, true), "loading")
	require.Equal(t, followUpPollCount, answerPolls(shufflepb.StreamState_STAGE_COPYING))

	require.Error(t, b.checkBarrierApplied(b.queues, 10, nil, true))
	for answerPolls(shufflepb.StreamState_STAGE_STREAMING) > 0 {
		continue
	}
	require.NoError(t, b.checkBarrierApplied(b.queues, 10, nil, false))
}

func TestBuffer_PassesABarrierThroughEachStage(t *testing.T) {
	t.Parallel()
	s := newOpenScenario()
	checkBarrier := func(q *queue) error { return s.checkBarrierApplied([]*queue{q}, 11, nil, false) }
	require.ErrorContains(t, checkBarrier(s.a), "decoded")
	s.decodeTransaction(s.a, 10)
	require.ErrorContains(t, checkBarrier(s.a), "standbys")
	_, exists := s.takeRequest(s.a)
	require.False(t, exists, "an unreleased change was sent")
	require.False(t, s.isVisibleUpTo(s.decoded, func(uint32) bool { return false }))

	s.decodeTransaction(s.a, 20)
	s.hold = &change.Position{LSN: 11}
	s.releaseAll()
	require.ErrorContains(t, checkBarrier(s.a), "shard a has not applied")
	require.NoError(t, checkBarrier(s.b), "a destination without changes")
	request, _ := s.takeRequest(s.a)
	require.Len(t, request.changes, 1, "the hold was ignored")
	s.receiveReply(s.a, request.to)
	require.NoError(t, checkBarrier(s.a))
	require.Zero(t, s.findConfirmedLSN(), "b has no later watermark")
}

func TestBuffer_SpoolsAnAbsentDestination(t *testing.T) {
	t.Parallel()
	s := newScenario(0)
	s.receiveReply(s.b, change.Position{})
	for lsn := range walpos.LSN(8) {
		require.True(t, s.decodeTransaction(s.a, 10*lsn))
	}
	require.False(t, s.decodeTransaction(s.b, 100), "the budget was exceeded")
	require.Empty(t, s.writeSpool(), "before spoolDelay")
	s.advanceClock(spoolDelay, 200)
	require.Empty(t, s.writeSpool(), "unreleased changes")
	s.releaseAll()
	require.Len(t, s.writeSpool(), 1)

	require.True(t, s.decodeTransaction(s.b, 100))
	s.releaseAll()
	s.receiveReply(s.b, s.released)
	require.EqualValues(t, 71, s.findConfirmedLSN())
	s.receiveReply(s.a, change.Position{})
	require.ErrorContains(t, s.checkBarrierApplied(s.queues, 101, nil, true), "spooled")
	_, exists := s.takeRequest(s.a)
	require.False(t, exists, "a poll overtook the spool")
	s.advanceClock(2*time.Second, 200)
	require.Contains(t, s.meter.measureProgress(s.now).DivergenceReason, "shard a")

	s.receiveReply(s.a, change.Position{LSN: 71})
	require.NoError(t, s.checkBarrierApplied(s.queues, 101, nil, false))
	require.Equal(t, map[*queue]segment{s.a: {to: change.Position{LSN: 71}}}, s.planSpoolTrims())
}

func TestBuffer_AdvancesTheSlotPastAnIdleAbsentDestination(t *testing.T) {
	t.Parallel()
	s := newOpenScenario()
	s.advanceDecoded(change.Position{LSN: idleAdvanceBytes})
	s.releaseAll()
	s.pollIdleQueues(s.now)
	require.True(t, s.a.shouldPoll)
	s.a.callTime = s.now
	s.receiveReply(s.b, s.released)
	s.advanceClock(spoolDelay, idleAdvanceBytes)
	require.Len(t, s.writeSpool(), 1)
	require.EqualValues(t, idleAdvanceBytes, s.findConfirmedLSN())
}

func TestBuffer_PollsIdleDestinationsOnlyUpToARequiredPosition(t *testing.T) {
	t.Parallel()
	s := newOpenScenario()
	for _, step := range []struct{ decodedLSN, requiredLSN, expectedLSN walpos.LSN }{{100, 0, 0}, {200, 150, 200}, {300, 150, 200}} {
		s.advanceDecoded(change.Position{LSN: step.decodedLSN})
		s.releaseAll()
		s.requiredStartLSN, s.now = step.requiredLSN, s.now.Add(pollInterval)
		s.pollIdleQueues(s.now)
		for _, q := range s.queues {
			if request, exists := s.takeRequest(q); exists {
				s.receiveReply(q, request.to)
			}
		}
		require.Equal(t, step.expectedLSN, s.findConfirmedLSN())
	}
}

func TestBuffer_SpoolsASlowDestinationOnlyWhileTheStreamDiverges(t *testing.T) {
	t.Parallel()
	s := newOpenScenario()
	for lsn := range walpos.LSN(6) {
		s.decodeTransaction(s.a, 10*lsn)
	}
	s.decodeTransaction(s.b, 60)
	s.releaseAll()
	s.advanceClock(0, 1000)
	s.advanceClock(fallingBehindLag, 1000)
	require.Empty(t, s.writeSpool())
	s.advanceClock(time.Second, 1000+idleAdvanceBytes)
	writes := s.writeSpool()
	require.Len(t, writes, 1)
	require.Same(t, s.a, writes[0].queue)
}

// deliveryModel is destination "a", its spool and the slot. Transaction n commits at LSN 10 n.
type deliveryModel struct {
	*scenario
	slotLSN   walpos.LSN
	watermark change.Position
	applied   []walpos.LSN
	segments  []segment
	// request and writes are in flight.
	request *segment
	writes  []spoolWrite
}

func (m *deliveryModel) startRequest(t *rapid.T) {
	switch {
	case m.a.state == nil:
		m.receiveReply(m.a, m.watermark)
	case m.request != nil:
	case m.a.needsSpool():
		m.request = &segment{from: m.a.watermark, to: m.a.watermark}
		slices.SortStableFunc(m.segments, func(a, b segment) int { return a.to.Compare(b.to) })
		for _, next := range m.segments {
			if next.to.IsAfter(m.a.watermark) {
				m.request.appendSegment(next)
			}
		}
		require.NotEqual(t, m.request.from, m.request.to, "the spool has a gap")
	default:
		if next, exists := m.takeRequest(m.a); exists {
			m.request, m.a.callTime = &next, m.now
		}
	}
}

func (m *deliveryModel) applyRequest(t *rapid.T) {
	if m.request == nil {
		return
	}
	require.False(t, m.request.from.IsAfter(m.watermark), "the request skips changes")
	for _, encoded := range m.request.changes {
		if lsn := walpos.LSN(binary.BigEndian.Uint64(encoded)); (change.Position{LSN: lsn, Ordinal: 1}).IsAfter(m.watermark) {
			m.applied = append(m.applied, lsn)
		}
	}
	if m.request.to.IsAfter(m.watermark) {
		m.watermark = m.request.to
	}
}

func (m *deliveryModel) completeRequest(t *rapid.T) {
	if m.applyRequest(t); m.request != nil {
		m.request = nil
		m.receiveReply(m.a, m.watermark)
	}
}

// stepSpooler plans the writes, or commits them and trims the spool.
func (m *deliveryModel) stepSpooler(*rapid.T) {
	m.now = m.now.Add(spoolDelay)
	if m.writes == nil {
		m.receiveReply(m.b, m.released)
		m.writes = m.planSpoolWrites(m.now, false)
		return
	}
	for _, write := range m.writes {
		m.segments = append(m.segments, write.segment)
	}
	m.recordSpoolWrites(m.now, m.writes)
	m.writes = nil
	if bounds, exists := m.planSpoolTrims()[m.a]; exists {
		m.segments = slices.DeleteFunc(m.segments, func(s segment) bool { return s.to.IsAfter(bounds.from) && !s.to.IsAfter(bounds.to) })
		m.a.recordSpoolTrim(bounds.to, spoolUsage{})
	}
}

func (m *deliveryModel) restartReader(*rapid.T) {
	m.scenario, m.request, m.writes = newScenario(m.slotLSN), nil, nil
	for _, next := range m.segments {
		m.addSpooled(m.a, spoolUsage{segmentCount: 1}, next.to)
	}
}

func TestBuffer_DeliversEachChangeOnceAndInOrder(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := &deliveryModel{scenario: newScenario(0)}
		decodeNext := func(*rapid.T) {
			m.decodeTransaction(m.a, (m.decoded.LSN+9)/10*10)
			m.releaseAll()
		}
		t.Repeat(map[string]func(*rapid.T){
			"decode": decodeNext, "start": m.startRequest, "apply": m.applyRequest, "complete": m.completeRequest,
			"spool": m.stepSpooler, "restart": m.restartReader, "confirm": func(*rapid.T) { m.slotLSN = m.findConfirmedLSN() },
		})
		for range 50 {
			decodeNext(t)
			m.startRequest(t)
			m.completeRequest(t)
		}
		require.Len(t, m.applied, int(m.decoded.LSN+9)/10)
		for index, lsn := range m.applied {
			require.EqualValues(t, 10*index, lsn)
		}
	})
}
