package audit

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// A COPY of largeImportLineCount lines exceeds the router's first batch of 8,000 values.
const smallImportLineCount, largeImportLineCount = 40, 2000

// importLines copies numbered lines into all accounts. Their ids come from the sequence of transfers.
func (c *client) importLines(ctx context.Context, o *Operation) error {
	lineCount := int64(smallImportLineCount)
	if c.random.IntN(16) == 0 {
		lineCount = largeImportLineCount
	}
	o.Kind, o.Subjects = KindImport, []int64{lineCount}
	o.SQL = "COPY imports (customer_id, tenant_id, account_id, operation_id, line_index) FROM STDIN"
	var input strings.Builder
	for lineIndex := range lineCount {
		account := c.random.Int64N(accountCount)
		fmt.Fprintf(&input, "%d\t%d\t%d\t%d\t%d\n", account%customerCount, account%tenantCount, account, o.ID, lineIndex)
	}
	tag, err := c.conn.PgConn().CopyFrom(ctx, strings.NewReader(input.String()), o.SQL)
	o.Rows = [][]int64{{tag.RowsAffected()}}
	return err
}

// allocateID takes a value from the sequence of transfers, and stores it nowhere.
func (c *client) allocateID(ctx context.Context, o *Operation) error {
	o.Kind = KindAllocateID
	return c.sendStatement(ctx, o, "SELECT nextval('transfers_id_seq')")
}

// checkImports requires that each COPY stored each of its lines once, or no line, as its outcome says.
func (c *recordChecker) checkImports() {
	lineIndexes := map[int64][]int64{}
	for _, row := range c.Imports {
		lineIndexes[row[1]] = append(lineIndexes[row[1]], row[2])
	}
	for _, o := range c.Operations {
		if o.Kind != KindImport {
			continue
		}
		stored := slices.Sorted(slices.Values(lineIndexes[o.ID]))
		storedCount := int64(len(stored))
		isComplete := storedCount == o.Subjects[0] && len(slices.Compact(stored)) == len(stored)
		isValid := map[Outcome]bool{
			OutcomeSucceeded: isComplete && hasEqualRows(o.Rows, [][]int64{o.Subjects}),
			OutcomeFailed:    storedCount == 0,
			OutcomeUnknown:   isComplete || storedCount == 0,
		}[o.Outcome]
		if !isValid {
			c.addViolation("%d lines are stored of the import %+v", storedCount, *o)
		}
	}
}

// checkSequence requires that the stored ids and the results of nextval are all distinct.
func (c *recordChecker) checkSequence() {
	rows := slices.Concat(c.Transfers, c.Imports)
	for _, o := range c.Operations {
		if o.Kind == KindAllocateID && o.Outcome == OutcomeSucceeded {
			rows = append(rows, []int64{o.Rows[0][0], o.ID})
		}
	}
	operationIDs := map[int64]int64{}
	for _, row := range rows {
		if otherID, isIssued := operationIDs[row[0]]; isIssued {
			c.addViolation("sequence value %d was issued to operations %d and %d", row[0], otherID, row[1])
		}
		operationIDs[row[0]] = row[1]
	}
}
