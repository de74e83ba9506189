package replica

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListDeadPeers(t *testing.T) {
	t.Parallel()
	const table = `sl local_address rem_address st tx_queue rx_queue tr tm->when retrnsmt uid timeout inode
0: 0203000A:1D4C 0205000A:C001 01 00000020:00000000 01:00000500 0000000A 100 0 1
1: 0203000A:1D4C 0205000A:C002 01 00000020:00000000 01:00000500 00000006 100 0 2
2: 0203000A:1D4C 0205000A:C003 01 00400000:00000000 04:00000500 00000000 100 0 3
3: 0203000A:1D4C 0205000A:C004 04 00000001:00000000 01:00000500 00000008 100 0 4
0: 000000FD000000000000000001000000:1D4D 000000FD000000000000000002000000:C005 01 00400000:00000000 04:00000500 00000000 100 7 5
`
	require.Equal(t, map[int][]netip.AddrPort{
		7500: {netip.MustParseAddrPort("10.0.5.2:49153")}, 7501: {netip.MustParseAddrPort("[fd00::2]:49157")},
	}, listDeadPeers(table))
}
