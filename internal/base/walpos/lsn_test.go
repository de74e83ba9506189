package walpos_test

import (
	"math"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
)

func FuzzLSN_MatchesPglogrepl(f *testing.F) {
	for _, position := range []uint64{0, math.MaxUint32, 1 << 32, 0x16_B374D848, math.MaxUint64} {
		f.Add(position)
	}
	f.Fuzz(func(t *testing.T, position uint64) {
		expectedText := pglogrepl.LSN(position).String()
		text, err := walpos.LSN(position).Value()
		require.NoError(t, err)
		require.Equal(t, expectedText, text)
		for _, value := range []any{position, expectedText, []byte(expectedText)} {
			var scanned walpos.LSN
			require.NoError(t, scanned.Scan(value))
			require.Equal(t, walpos.LSN(position), scanned)
		}
	})
}

func TestLSN_ScanRefusesOtherValues(t *testing.T) {
	for _, value := range []any{nil, "", "16", "0/100000000", 1.5} {
		require.Error(t, new(walpos.LSN).Scan(value), "value %v", value)
	}
}
