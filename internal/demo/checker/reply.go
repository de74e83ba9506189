package checker

import (
	"cmp"
	"slices"

	"github.com/pgrekey/pgrekey/internal/demo/history"
)

// recordInsert creates the register of each row that may have been inserted.
func (c *checker) recordInsert(operation *history.Operation) {
	if operation.Kind == history.KindInsert && operation.Outcome != history.OutcomeFailed {
		c.registers[operation.Key.Number] = newRegister(operation.Key, false)
	}
}

// recordReply adds the operation to the register of each row that it wrote or returned.
func (c *checker) recordReply(operation *history.Operation) {
	if operation.Outcome != history.OutcomeSucceeded {
		if !operation.Kind.IsWrite() { // The key of a list query may be in another partition.
			return
		}
		if row := c.findRegister(operation.Key.Number); row != nil && operation.Outcome == history.OutcomeUnknown {
			row.unknownWrites = append(row.unknownWrites, operation)
		}
		return
	}
	if operation.Kind == history.KindInsert && len(operation.Rows) == 0 {
		c.report.addViolation(WrongResult, "%s succeeded without returning a row", operation.Describe())
	}
	for index, observation := range operation.Rows {
		if c.Partition.isCheckedElsewhere(operation, observation.ID) {
			continue
		}
		row := c.findRegister(observation.Number)
		if row != nil && row.key.ID == 0 {
			row.key.ID = observation.ID
		}
		if problem := describeRowProblem(operation, index, row); problem != "" {
			c.report.addViolation(WrongResult, "%s returned %+v, which %s", operation.Describe(), observation, problem)
			continue
		}
		row.addRead(observation.Value, c.getInterval(operation))
		if operation.Kind.IsWrite() {
			row.acknowledgedWrites = append(row.acknowledgedWrites, operation)
		}
	}
}

// describeRowProblem says why operation.Rows[index] must not be in the reply, or returns "".
func describeRowProblem(operation *history.Operation, index int, row *register) string {
	observation := operation.Rows[index]
	switch {
	case row == nil:
		return "was never inserted"
	case slices.ContainsFunc(operation.Rows[:index], func(other history.Observation) bool { return other.Number == observation.Number }):
		return "occurs twice"
	case observation.ID != row.key.ID:
		return "has another id in an earlier reply"
	case !isSelected(operation, row.key):
		return "does not satisfy the WHERE clause"
	case index >= history.ListLimit:
		return "exceeds the LIMIT"
	case index > 0 && observation.ID >= operation.Rows[index-1].ID:
		return "is out of order"
	}
	return ""
}

// isSelected reports whether the row with key satisfies the WHERE clause of operation.
func isSelected(operation *history.Operation, key history.Key) bool {
	request := operation.Key
	if operation.Kind != history.KindList {
		return key.Number == request.Number
	}
	return key.ID <= request.ID && key.ID > request.ID-history.ListWindow &&
		(!operation.Scope.HasOldKey() || key.CustomerID == request.CustomerID) &&
		(!operation.Scope.HasNewKey() || key.TenantID == request.TenantID && key.AccountID == request.AccountID)
}

// indexInsertedRows fills insertedRows.
func (c *checker) indexInsertedRows() {
	c.insertedRows = nil
	for _, row := range c.registers {
		if !row.isSeeded && row.key.ID != 0 {
			c.insertedRows = append(c.insertedRows, row)
		}
	}
	slices.SortFunc(c.insertedRows, func(a, b *register) int { return cmp.Compare(a.key.ID, b.key.ID) })
}

// checkIssuedIDs reports each id that two rows had, even at different times.
func (c *checker) checkIssuedIDs() {
	for index, row := range c.insertedRows {
		if c.isSeeded(row.key.ID) || index > 0 && row.key.ID == c.insertedRows[index-1].key.ID {
			c.report.addViolation(DuplicatedID, "row %+v has the id of another row", row.key)
		}
	}
}

// recordAbsentRows records a read of each row that operation selects and did not return.
func (c *checker) recordAbsentRows(operation *history.Operation) {
	if operation.Outcome != history.OutcomeSucceeded {
		return
	}
	recordIfAbsent := func(key history.Key) {
		isReturned := slices.ContainsFunc(operation.Rows, func(row history.Observation) bool { return row.Number == key.Number })
		if isReturned || !isSelected(operation, key) || !c.Partition.containsID(key.ID) {
			return
		}
		if row := c.findRegister(key.Number); row != nil {
			row.addAbsentRead(c.getInterval(operation))
		}
	}
	if operation.Kind != history.KindList {
		recordIfAbsent(operation.Key)
		return
	}
	firstID, lastID := operation.Key.ID-history.ListWindow+1, operation.Key.ID
	if len(operation.Rows) >= history.ListLimit {
		firstID = max(firstID, operation.Rows[history.ListLimit-1].ID)
	}
	for id := max(firstID, -c.Seed.CountRows()); id <= min(lastID, -1); id++ {
		recordIfAbsent(c.Seed.GetKey(id))
	}
	index, _ := slices.BinarySearchFunc(c.insertedRows, firstID, func(row *register, id int64) int { return cmp.Compare(row.key.ID, id) })
	for ; index < len(c.insertedRows) && c.insertedRows[index].key.ID <= lastID; index++ {
		recordIfAbsent(c.insertedRows[index].key)
	}
}
