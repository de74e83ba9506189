package audit

import (
	"slices"
	"strings"
)

// mergeCopies returns the distinct rows of a table, and requires that each is on every shard.
func (c *recordChecker) mergeCopies(table string, rows [][]int64) [][]int64 {
	distinctRows := slices.CompactFunc(slices.SortedFunc(slices.Values(rows), slices.Compare), slices.Equal)
	for _, row := range distinctRows {
		copies := slices.DeleteFunc(slices.Clone(rows), func(other []int64) bool { return !slices.Equal(row, other) })
		if len(copies) != c.ShardCount {
			c.addViolation("row %v of %s is on %d of %d shards", row, table, len(copies), c.ShardCount)
		}
	}
	return distinctRows
}

// checkPairs requires that both counters of a pair have the same value and writer, in every statement and in the stored rows.
func (c *recordChecker) checkPairs() {
	for _, o := range c.Operations {
		isPair := len(o.Subjects) == 2 && o.Subjects[0] >= firstPairID && o.Subjects[0] < firstPairID+2*pairCount
		if isPair && o.Outcome == OutcomeSucceeded && len(o.Rows) == 2 && !slices.Equal(o.Rows[0][1:], o.Rows[1][1:]) {
			c.addViolation("partial transaction: %+v", *o)
		}
	}
	storedRows := map[int64][]int64{}
	for _, row := range c.Counters {
		storedRows[row[0]] = row[1:]
	}
	for id := int64(firstPairID); id < firstPairID+2*pairCount; id += 2 {
		if !slices.Equal(storedRows[id], storedRows[id+1]) {
			c.addViolation("partial commit: counter %d is stored as %v, and counter %d as %v", id, storedRows[id], id+1, storedRows[id+1])
		}
	}
}

// checkMigrations requires that every shard has exactly the columns of the committed migrations.
func (c *recordChecker) checkMigrations() {
	versions := slices.SortedFunc(slices.Values(c.Migrations), slices.Compare)
	if columns := c.mergeCopies("added columns", c.AddedColumns); !hasEqualRows(columns, versions) {
		c.addViolation("partial migration: the added columns are %v; the stored migrations are %v", columns, versions)
	}
	for _, o := range c.Operations {
		if o.Kind != KindMigrate {
			continue
		}
		isStored := slices.ContainsFunc(versions, func(row []int64) bool { return row[0] == o.ID })
		isCommitted := o.Outcome == OutcomeSucceeded || strings.Contains(o.Error, "has committed")
		if isStored && o.Outcome == OutcomeFailed || !isStored && isCommitted {
			c.addViolation("migration is stored: %t, which contradicts %+v", isStored, *o)
		}
	}
}

// checkSwitchovers requires that a switchover interrupts no commit. Other errors can come from a concurrent cut or a conflict.
func (c *recordChecker) checkSwitchovers() {
	for _, interval := range c.Switchovers {
		for _, o := range c.Operations {
			if o.Code == codeUnknownOutcome && o.Start >= interval[0] && o.End <= interval[1] {
				c.addViolation("unknown outcome during a switchover: %+v", *o)
			}
		}
	}
}
