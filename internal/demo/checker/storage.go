package checker

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/pgrekey/pgrekey/internal/demo/history"
)

// Storage is the tables of the shards that own the rows.
type Storage interface {
	// ScanRows calls visit, possibly concurrently, for every invoice. Lines
	// without an invoice are passed as a row with version 0.
	ScanRows(ctx context.Context, visit func(history.Row)) error
}

// checkStorage compares every stored row with the history. A row that the history
// did not touch is compared with the seed during the scan and costs one bit of memory.
func (c *checker) checkStorage(ctx context.Context) error {
	storedSeeds := make([]atomic.Uint64, c.Seed.CountRows()/64+1)
	locateBit := func(id int64) (*atomic.Uint64, uint64) { return &storedSeeds[-id/64], 1 << (-id % 64) }
	var storedRowCount atomic.Int64
	var registerMutex sync.Mutex
	err := c.Storage.ScanRows(ctx, func(stored history.Row) {
		storedRowCount.Add(1)
		switch row := c.registers[stored.Number]; {
		case stored.Version == 0:
			c.report.addViolation(UnexpectedRow, "invoice_lines has rows for the absent invoice %+v", stored.Key)
		case row != nil:
			registerMutex.Lock()
			defer registerMutex.Unlock()
			row.storedRows = append(row.storedRows, stored)
		case c.isSeeded(stored.Number):
			expected := history.Row{Key: c.Seed.GetKey(stored.Number), Value: c.Seed.GetValue(stored.Number)}
			if word, bit := locateBit(stored.Number); word.Or(bit)&bit != 0 {
				c.report.addViolation(DuplicatedRow, "row %+v is stored more than once", stored.Key)
			} else if stored != expected {
				c.report.addViolation(CorruptRow, "the stored row is %+v; expected %+v", stored, expected)
			}
		default:
			c.report.addViolation(UnexpectedRow, "the stored row %+v has no acknowledged or unknown insert", stored)
		}
	})
	if err != nil {
		return err
	}
	c.report.StoredRowCount = storedRowCount.Load()
	for id := -c.Seed.CountRows(); id < 0; id++ {
		if word, bit := locateBit(id); word.Load()&bit == 0 && c.Partition.containsID(id) && c.registers[id] == nil {
			c.report.addViolation(LostRow, "the seeded row %+v is on no shard", c.Seed.GetKey(id))
		}
	}
	for _, row := range c.registers {
		c.checkStoredRow(row)
	}
	c.indexInsertedRows()
	return nil
}

// checkStoredRow reports a stored row that has the wrong presence, keys or version. Otherwise
// it adds the row as a final read, so that the linearizability check compares its content.
func (c *checker) checkStoredRow(row *register) {
	finalRead := interval{call: storageReadTime, reply: storageReadTime}
	acknowledgedDelete := findDelete(row.acknowledgedWrites)
	if len(row.storedRows) == 0 {
		if row.firstPresenceTime != noReplyTime && acknowledgedDelete == nil && findDelete(row.unknownWrites) == nil {
			c.report.addViolation(LostRow, "row %+v is on no shard, and no client deleted it", row.key)
		} else {
			row.addAbsentRead(finalRead)
		}
		return
	}
	stored := row.storedRows[0]
	if row.key.ID == 0 {
		row.key.ID = stored.ID
	}
	var lastVersion int64
	for value := range row.reads {
		lastVersion = max(lastVersion, value.Version)
	}
	switch {
	case len(row.storedRows) > 1:
		c.report.addViolation(DuplicatedRow, "row %+v is stored %d times: %+v", row.key, len(row.storedRows), row.storedRows)
	case acknowledgedDelete != nil:
		c.report.addViolation(ResurrectedRow, "row %+v is stored after the %s", stored, acknowledgedDelete.Describe())
	case stored.Key != row.key:
		c.report.addViolation(CorruptRow, "the stored row has the keys %+v; expected %+v", stored.Key, row.key)
	case stored.Version < lastVersion:
		c.report.addViolation(StaleRow, "the stored row is %+v, but a client received version %d", stored, lastVersion)
	default:
		row.addRead(stored.Value, finalRead)
	}
}
