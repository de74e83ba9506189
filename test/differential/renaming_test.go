package differential_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

// generatedValue is a value that differs between servers. Its domain is one sequence or the clock, in one output format.
type generatedValue struct{ domain, text string }

// maskedRows has, by the text of a row without its generated values, those values for each such row.
type maskedRows map[string][][]generatedValue

// maskGeneratedValues empties the non-null values of the columns serial_* and time_* in result, and returns them.
// The text of a time depends on the settings of role.
func maskGeneratedValues(result *pgconn.Result, role string) maskedRows {
	masked := maskedRows{}
	for _, row := range result.Rows {
		var values []generatedValue
		for index, field := range result.FieldDescriptions {
			domain, isTime := field.Name, strings.HasPrefix(field.Name, "time_")
			if isTime {
				domain = "time of " + role
			}
			if row[index] != nil && (isTime || strings.HasPrefix(field.Name, "serial_")) {
				values = append(values, generatedValue{fmt.Sprint(domain, " in format ", field.Format), string(row[index])})
				row[index] = []byte{}
			}
		}
		text := fmt.Sprintf("%#v", row)
		masked[text] = append(masked[text], values)
	}
	return masked
}

// renaming is a bijection between the generated values of the reference and those of the cluster. It fails for a value that
// changes in a move, a sequence value that is issued twice, and a transaction with two times.
type renaming struct {
	actualByExpected, expectedByActual map[generatedValue]generatedValue
}

func newRenaming() renaming {
	return renaming{map[generatedValue]generatedValue{}, map[generatedValue]generatedValue{}}
}

// addRows skips rows that differ only in generated values, because it cannot pair them.
func (r renaming) addRows(expected, actual maskedRows) error {
	for text, rows := range expected {
		if len(rows) != 1 || len(actual[text]) != 1 {
			continue
		}
		for index, value := range rows[0] {
			if err := r.addPair(value, actual[text][0][index]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r renaming) addPair(expected, actual generatedValue) error {
	if known, isFound := r.actualByExpected[expected]; isFound && known != actual {
		return fmt.Errorf("%s: the reference's value %q is both %q and %q in the cluster",
			expected.domain, expected.text, known.text, actual.text)
	}
	if known, isFound := r.expectedByActual[actual]; isFound && known != expected {
		return fmt.Errorf("%s: the cluster's value %q is both %q and %q in the reference", actual.domain, actual.text, known.text, expected.text)
	}
	r.actualByExpected[expected], r.expectedByActual[actual] = actual, expected
	return nil
}

func TestRenaming_AcceptsOnlyABijection(t *testing.T) {
	maskRow := func(id, serial string) maskedRows {
		return maskGeneratedValues(&pgconn.Result{
			FieldDescriptions: []pgconn.FieldDescription{{Name: "id"}, {Name: "serial_a"}}, Rows: [][][]byte{{[]byte(id), []byte(serial)}},
		}, ownerRole)
	}
	r := newRenaming()
	require.NoError(t, r.addRows(maskRow("a", "1"), maskRow("a", "7")))
	require.NoError(t, r.addRows(maskRow("a", "1"), maskRow("a", "7")))
	require.ErrorContains(t, r.addRows(maskRow("a", "1"), maskRow("a", "8")), `both "7" and "8" in the cluster`)
	require.ErrorContains(t, r.addRows(maskRow("b", "2"), maskRow("b", "7")), `both "1" and "2" in the reference`)
}
