package postgres_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// Whatever precedes an entry, and whatever its reason is, the entry is read.
func FuzzParseTimelineHistory(f *testing.F) {
	f.Add("1\t0/3000158\tno recovery target specified\n\n# comment", uint32(2), uint64(0x1_0000_00A0))
	f.Fuzz(func(t *testing.T, text string, timeline uint32, position uint64) {
		timelineEnds := postgres.ParseTimelineHistory(fmt.Sprintf("%s\n%d\t%s\t%q\n", text, timeline, walpos.LSN(position), text))
		require.EqualValues(t, position, timelineEnds[timeline])
	})
}
