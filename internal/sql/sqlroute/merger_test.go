package sqlroute_test

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

type sourceFunction func() ([][]byte, error)

func (f sourceFunction) ReadRow() ([][]byte, error) { return f() }

// createIntegerRow returns a row with one client column and a hidden record of one bigint.
func createIntegerRow(clientValue []byte, hiddenValue uint64) [][]byte {
	record := []byte{0, 0, 0, 1, 0, 0, 0, pgtype.Int8OID, 0, 0, 0, 8}
	return [][]byte{clientValue, hex.AppendEncode(nil, binary.BigEndian.AppendUint64(record, hiddenValue))}
}

func createMerger(t *testing.T, sql string, sources ...sqlroute.RowSource) *sqlroute.Merger {
	route, err := routeStatement(createMap(t, listTestTables(), stateNoMove), sql, sqlroute.Request{})
	require.NoError(t, err)
	return route.NewMerger(sources, nil, 1, nil)
}

func TestMerger_ReadRow_ReportsFirstErrorBeforeAnyRow(t *testing.T) {
	t.Parallel()
	errFenced := errors.New("fenced")
	for _, sql := range []string{
		"SELECT id FROM lines", "SELECT id FROM lines LIMIT 0", "SELECT id FROM lines ORDER BY id", "SELECT count(*) FROM lines",
	} {
		merger := createMerger(t, sql, &sliceSource{rows: [][][]byte{createIntegerRow([]byte("1"), 1)}},
			sourceFunction(func() ([][]byte, error) { return nil, errFenced }))
		for range 2 {
			_, err := merger.ReadRow()
			require.ErrorIs(t, err, errFenced, sql)
		}
	}
}

func TestMerger_ReadRow_BoundsMemory(t *testing.T) {
	t.Parallel()
	readCount, wideValue := uint64(0), make([]byte, 1<<20)
	endless := sourceFunction(func() ([][]byte, error) {
		readCount++
		return createIntegerRow(wideValue, readCount), nil
	})
	sorted := createMerger(t, "SELECT currency FROM invoices ORDER BY id", endless, endless)
	for range 10 {
		_, err := sorted.ReadRow()
		require.NoError(t, err)
	}
	require.EqualValues(t, 11, readCount)
	_, err := createMerger(t, "SELECT currency FROM invoices GROUP BY id", endless).ReadRow()
	requireRefusal(t, err, "54000", "groups")
}

func TestMerger_ReadRow_SumOverflow(t *testing.T) {
	t.Parallel()
	rows := [][][]byte{createIntegerRow(nil, math.MaxInt64), createIntegerRow(nil, 1)}
	_, err := createMerger(t, "SELECT sum(total)::bigint FROM lines", &sliceSource{rows: rows}).ReadRow()
	requireRefusal(t, err, "22003", "out of range")
}
