package workload

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/pgrekey/pgrekey/internal/demo/history"
)

// kindPercents has the share of each kind among the reads or among the writes.
var kindPercents = [history.KindCount]int{
	history.KindRead: 80, history.KindJoin: 5, history.KindList: 15,
	history.KindInsert: 20, history.KindUpdate: 50, history.KindReplace: 10, history.KindTransaction: 15, history.KindDelete: 5,
}

// applicationKindPercents is kindPercents for ShapeApplication.
var applicationKindPercents = [history.KindCount]int{
	history.KindRead: 50, history.KindJoin: 35, history.KindList: 15,
	history.KindInsert: 15, history.KindUpdate: 15, history.KindReplace: 5, history.KindTransaction: 60, history.KindDelete: 5,
}

const (
	// The shares of deletes, and of other requests, that address a recently inserted row.
	recentDeleteShare = 0.5
	recentShare       = 0.1
	maxRecentKeyCount = 1024
	// tokenBits is the width of a client's counter within a unique total or number.
	tokenBits = 40
)

// mix chooses the operations of one Generator. It is safe for concurrent use.
type mix struct {
	config     *Config
	writeCount atomic.Int64

	mutex       sync.Mutex
	recentKeys  [maxRecentKeyCount]history.Key
	insertCount int
}

func (m *mix) recordInsert(key history.Key) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.recentKeys[m.insertCount%maxRecentKeyCount] = key
	m.insertCount++
}

// chooseOperation returns a request, and its payload appended to buffer.
func (m *mix) chooseOperation(random *rand.Rand, isWrite bool, buffer []byte) (history.Operation, []byte) {
	kind := history.KindRead
	if isWrite {
		kind = history.KindInsert
	}
	percents := &kindPercents
	if m.config.Dataset.shape == ShapeApplication {
		percents = &applicationKindPercents
	}
	for percent := random.IntN(100); percent >= percents[kind]; kind++ {
		percent -= percents[kind]
	}
	operation := history.Operation{Kind: kind, Scope: m.chooseScope(random, kind), Key: m.chooseKey(random, kind)}
	if !isWrite || kind == history.KindDelete {
		return operation, buffer
	}

	token := m.issueToken()
	operation.Written.Total = token
	switch kind {
	case history.KindInsert:
		operation.Key.ID, operation.Key.Number = 0, token
		operation.Written.LineDigest = history.DigestLines(0, 0)
		fallthrough
	case history.KindReplace:
		buffer = m.config.Dataset.shape.appendPayload(buffer, token)
		operation.Written.BodyDigest = history.DigestBody(buffer)
	case history.KindTransaction:
		operation.Written.LineDigest = history.DigestLines(lineCount, token)
	}
	return operation, buffer
}

// issueToken returns a value above every seeded total that is unique among all clients.
func (m *mix) issueToken() int64 { return (m.config.ClientIndex+1)<<tokenBits + m.writeCount.Add(1) }

func (m *mix) chooseScope(random *rand.Rand, kind history.Kind) history.Scope {
	if m.config.IsOldKeyOnly && kind != history.KindInsert {
		return history.ScopeOldKey
	}
	if kind == history.KindInsert || kind == history.KindTransaction || kind == history.KindJoin {
		return history.ScopeBothKeys
	}
	switch sample, config := random.Float64(), m.config; {
	case sample < config.OldKeyShare:
		return history.ScopeOldKey
	case sample < config.OldKeyShare+config.NewKeyShare:
		return history.ScopeNewKey
	case sample < config.OldKeyShare+config.NewKeyShare+config.NoKeyShare:
		return history.ScopeNoKey
	}
	return history.ScopeBothKeys
}

func (m *mix) chooseKey(random *rand.Rand, kind history.Kind) history.Key {
	share := recentShare
	if kind == history.KindDelete {
		share = recentDeleteShare
	}
	if random.Float64() < share {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.insertCount > 0 {
			return m.recentKeys[random.IntN(min(m.insertCount, maxRecentKeyCount))]
		}
	}
	for {
		// Deleting hot rows would turn most later requests into misses.
		if key := m.config.Dataset.sampleKey(random, kind == history.KindDelete, m.config.OmitsWhales); m.config.AcceptKey == nil ||
			m.config.AcceptKey(key) {
			return key
		}
	}
}
