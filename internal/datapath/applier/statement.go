package applier

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/change"
)

// operation is what a statement does to one row.
type operation int

const (
	operationInsert operation = iota
	operationUpdate
	operationDelete
	// operationPark moves the row from its table to the parked table.
	operationPark
	// operationHash returns the hashes of a keyless row, and reads no table.
	operationHash
)

// rowStatement identifies the text of a statement on one row.
type rowStatement struct {
	table     *change.Table
	operation operation
	// isParked makes an insert, update or delete address the parked table.
	isParked bool
	// assigned has, for an update, one byte per column: 1 if it is a parameter after the identity.
	assigned string
	// indexTerms is the argument of change.Table.FormatIndexedCondition.
	indexTerms string
	// hasHint is true if the last parameter is the probable ctid of the keyless row to delete or to park.
	hasHint bool
}

// bindRowStatement returns the statement that performs operation with values, and its parameters.
func bindRowStatement(table *change.Table, operation operation, isParked bool, values []change.Value) (rowStatement, []change.Value) {
	statement := rowStatement{table: table, operation: operation, isParked: isParked}
	if operation == operationInsert {
		return statement, values
	}
	parameters := table.ListIdentityValues(values)
	if operation == operationUpdate {
		assigned := make([]byte, len(values))
		for columnIndex, value := range values {
			if value.IsPresent && !slices.Contains(table.Identity, columnIndex) {
				assigned[columnIndex], parameters = 1, append(parameters, value)
			}
		}
		statement.assigned = string(assigned)
	}
	return statement, parameters
}

// formatSQL returns a statement whose result is the ctid of the row that it leaves in the parked table, if any.
func (s rowStatement) formatSQL() string {
	sql := s.formatOperation()
	if s.operation == operationPark || s.isParked && s.operation != operationDelete && !strings.HasPrefix(sql, "SELECT") {
		return sql + " RETURNING ctid"
	}
	return sql
}

func (s rowStatement) formatOperation() string {
	table := s.table
	relation := table.QuotedName
	if s.isParked {
		relation = table.FormatParkedName()
	}
	switch s.operation {
	case operationInsert:
		return table.FormatInsert(relation)
	case operationDelete:
		return fmt.Sprintf("DELETE FROM ONLY %s WHERE %s", relation, s.formatCondition(relation))
	case operationPark:
		return formatParkStatement(table, s.formatCondition(table.QuotedName))
	case operationHash:
		return table.FormatHashQuery()
	default:
		return s.formatUpdate(relation)
	}
}

func (s rowStatement) formatCondition(relation string) string {
	if s.hasHint {
		return s.table.FormatHintedCondition(s.indexTerms)
	}
	return s.table.FormatIndexedCondition(relation, s.indexTerms)
}

func (s rowStatement) formatUpdate(relation string) string {
	var assignments []string
	condition, parameterCount := s.table.FormatIndexedCondition(relation, s.indexTerms), len(s.table.Identity)
	for columnIndex, column := range s.table.Columns {
		if s.assigned[columnIndex] == 0 {
			continue
		}
		parameterCount++
		term := fmt.Sprintf("%s = $%d::%s", sqltext.QuoteIdentifier(column.Name), parameterCount, column.TypeName)
		if column.IsAlwaysIdentity {
			// UPDATE cannot assign it. If it changed, no row matches and the row is replaced.
			condition += " AND " + term
		} else {
			assignments = append(assignments, term)
		}
	}
	if len(assignments) == 0 {
		return fmt.Sprintf("SELECT ctid FROM ONLY %s WHERE %s", relation, condition)
	}
	return fmt.Sprintf("UPDATE ONLY %s SET %s WHERE %s", relation, strings.Join(assignments, ", "), condition)
}

// maxPreparedVariantCount bounds the statements of one table that a session prepares.
// Each row can omit other out-of-line values, or have NULL in other indexed columns.
const maxPreparedVariantCount = 64

// prepareRowStatement returns the name of statement, which it prepares on first use, or "" if it must run unprepared.
func (s *session) prepareRowStatement(ctx context.Context, statement rowStatement) (string, error) {
	name, isPrepared := s.statementNames[statement]
	if isPrepared {
		return name, nil
	}
	if statement.operation == operationUpdate || statement.indexTerms != "" {
		if s.variantCounts[statement.table] == maxPreparedVariantCount {
			return "", nil
		}
		s.variantCounts[statement.table]++
	}
	name = fmt.Sprintf("row_%d", len(s.statementNames))
	if _, err := s.conn.PgConn().Prepare(ctx, name, statement.formatSQL(), nil); err != nil {
		return "", fmt.Errorf("prepare a statement on table %s: %w", statement.table.QuotedName, err)
	}
	s.statementNames[statement] = name
	return name, nil
}
