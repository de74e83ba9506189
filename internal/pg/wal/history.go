package wal

import "time"

// Transaction is one writing transaction of a History.
type Transaction struct {
	// Row is the present version of the first row that it wrote and that still exists, or the zero Tuple.
	Row Tuple
	// Time is that of the first commit after its last write, and Position is an LSN shortly before that write.
	Time     time.Time
	Position uint64
}

// History follows each written row forward to its present version, so that a query by ctid finds its key.
type History struct {
	// Transactions is in the order of their last writes, newest first.
	Transactions []Transaction
	// OldestTime is the time of the oldest commit so far.
	OldestTime time.Time

	transactionIndexes map[uint32]int
	// presentRows has the present version of each tuple that a later record replaced, or the zero Tuple if its row was deleted.
	presentRows map[Tuple]Tuple
}

// NewHistory returns an empty history that ends at endTime on the server's clock.
func NewHistory(endTime time.Time) *History {
	return &History{OldestTime: endTime, transactionIndexes: map[uint32]int{}, presentRows: map[Tuple]Tuple{}}
}

// CountTrackedRows returns the number of replaced tuples that h keeps in memory.
func (h *History) CountTrackedRows() int { return len(h.presentRows) }

// AddRecord adds a record that is older than all that were added before. position is the LSN of its chunk.
func (h *History) AddRecord(record Record, position uint64) {
	if record.Kind == KindCommit {
		h.OldestTime = record.CommitTime
		return
	}
	presentRow, wasReplaced := h.presentRows[record.New]
	if wasReplaced {
		delete(h.presentRows, record.New) // An earlier tuple at this address belongs to another row.
	} else {
		presentRow = record.New
	}
	if record.Kind != KindInsert {
		h.presentRows[record.Old] = presentRow
	}
	index, isKnown := h.transactionIndexes[record.TransactionID]
	if !isKnown {
		index = len(h.Transactions)
		h.transactionIndexes[record.TransactionID] = index
		h.Transactions = append(h.Transactions, Transaction{Time: h.OldestTime, Position: position})
	}
	if presentRow != (Tuple{}) {
		h.Transactions[index].Row = presentRow
	}
}
