package reader

import (
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/require"
)

func listColumns(tuple *pglogrepl.TupleData) []*pglogrepl.TupleDataColumn {
	if tuple == nil {
		return nil
	}
	return append([]*pglogrepl.TupleDataColumn{}, tuple.Columns...)
}

func listTuples(message pglogrepl.Message) []any {
	switch message := message.(type) {
	case *pglogrepl.InsertMessage:
		return []any{"insert", message.RelationID, listColumns(message.Tuple)}
	case *pglogrepl.UpdateMessage:
		return []any{"update", message.RelationID, listColumns(message.OldTuple), listColumns(message.NewTuple)}
	case *pglogrepl.DeleteMessage:
		return []any{"delete", message.RelationID, listColumns(message.OldTuple)}
	}
	return nil
}

func FuzzParseMessage(f *testing.F) {
	const relationID, tuple = "\x00\x00\x40\x01", "\x00\x04" + "b\x00\x00\x00\x02ab" + "n" + "u" + "b\x00\x00\x00\x00"
	for _, seed := range []string{
		"I" + relationID + "N" + tuple, "U" + relationID + "N" + tuple, "U" + relationID + "K" + tuple + "N" + tuple,
		"D" + relationID + "O" + tuple,
	} {
		_, err := parseMessage([]byte(seed))
		require.NoError(f, err)
		_, err = parseMessage([]byte(seed[:len(seed)-1]))
		require.ErrorIs(f, err, errMalformedRow)
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) > 0 && data[0] != 'I' && data[0] != 'U' && data[0] != 'D' {
			return // pglogrepl parses the others.
		}
		actual, err := parseMessage(data)
		if err != nil {
			require.ErrorIs(t, err, errMalformedRow)
			return
		}
		expected, err := pglogrepl.Parse(append(data, 0)) // Without padding it refuses a row of no columns.
		require.NoError(t, err)
		require.Equal(t, listTuples(expected), listTuples(actual))
	})
}
