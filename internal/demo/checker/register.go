package checker

import (
	"math"

	"github.com/pgrekey/pgrekey/internal/demo/history"
)

const (
	// noReplyTime is the reply time of a write whose outcome is unknown.
	noReplyTime history.Time = math.MaxInt64
	// storageReadTime is the time at which the stored rows count as read.
	storageReadTime = noReplyTime - 1
)

type interval struct{ call, reply history.Time }

// readGroup stands for all reads that returned one value. If the read that
// replied first and the read that was called last both overlap the lifetime of
// the value, so does every other read. Keeping two bounds the search on a hot row.
type readGroup struct{ firstReplied, lastCalled interval }

// addRead adds a read to the group, which is nil if it has no read yet.
func (g *readGroup) addRead(read interval) *readGroup {
	if g == nil {
		return &readGroup{read, read}
	}
	if read.reply < g.firstReplied.reply {
		g.firstReplied = read
	}
	if read.call > g.lastCalled.call {
		g.lastCalled = read
	}
	return g
}

// register collects the operations on one row.
type register struct {
	// key.ID is 0 until a reply or the storage shows it.
	key      history.Key
	isSeeded bool
	// acknowledgedWrites each modified the row. unknownWrites may have.
	acknowledgedWrites, unknownWrites []*history.Operation
	reads                             map[history.Value]*readGroup
	// firstPresenceTime is the earliest reply that contained the row.
	firstPresenceTime history.Time
	// The reads that found no row.
	readsBeforeInsert, readsAfterDelete *readGroup
	// storedRows has each copy that the storage contains.
	storedRows []history.Row
}

func newRegister(key history.Key, isSeeded bool) *register {
	row := &register{key: key, isSeeded: isSeeded, reads: map[history.Value]*readGroup{}}
	if !isSeeded {
		row.firstPresenceTime = noReplyTime
	}
	return row
}

func (r *register) addRead(value history.Value, read interval) {
	r.reads[value] = r.reads[value].addRead(read)
	r.firstPresenceTime = min(r.firstPresenceTime, read.reply)
}

// addAbsentRead records a read that found no row. It must follow every call of addRead
// for the history. A read that can precede the insert is ordered there, which constrains no other operation.
func (r *register) addAbsentRead(read interval) {
	if !r.isSeeded && read.call <= r.firstPresenceTime {
		r.readsBeforeInsert = r.readsBeforeInsert.addRead(read)
	} else {
		r.readsAfterDelete = r.readsAfterDelete.addRead(read)
	}
}

// findDelete returns the first delete in writes by send time, or nil.
func findDelete(writes []*history.Operation) (first *history.Operation) {
	for _, write := range writes {
		if write.Kind == history.KindDelete && (first == nil || write.SendTime < first.SendTime) {
			first = write
		}
	}
	return first
}
