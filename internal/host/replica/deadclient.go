package replica

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
)

// TCP sends no keepalive while an answer is unacknowledged, so the session of a machine that lost power can keep
// its locks for 15 minutes. tcp_user_timeout would end it, but also a session whose client only reads slowly.

const (
	deadClientCheckInterval = 5 * time.Second
	// maxUnansweredCount is reached after at least 25 s of retransmissions or window probes without any acknowledgement.
	maxUnansweredCount = 7
	// endDeadClientSQL spares a running statement, because a signal in the wait for the standbys would expose its commit.
	endDeadClientSQL = `SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE client_addr = $1::text::inet AND client_port = $2
		AND backend_type = 'client backend' AND wait_event IN ('ClientRead', 'ClientWrite')`
)

// endDeadClients ends the sessions of unreachable clients on the host's instances, until ctx ends.
func (m *Manager) endDeadClients(ctx context.Context) {
	for timeutil.Sleep(ctx, deadClientCheckInterval) == nil {
		// A kernel without IPv6 has no second table.
		table, _ := os.ReadFile("/proc/net/tcp")
		table6, _ := os.ReadFile("/proc/net/tcp6")
		clientsByPort, state := listDeadPeers(string(table)+string(table6)), m.View.GetState()
		for shard, group := range state.Groups {
			if member, index := group.FindMember(m.Node.Name); index >= 0 && len(clientsByPort[member.Port]) > 0 {
				if err := m.endSessions(ctx, state.FormatReplicaAddress(member), state.Settings.Database, clientsByPort[member.Port]); err != nil {
					m.Logger.Debug("cannot end the sessions of unreachable clients", "shard", shard, "error", err)
				}
			}
		}
	}
}

func (m *Manager) endSessions(ctx context.Context, address, database string, clients []netip.AddrPort) error {
	ctx, cancel := context.WithTimeout(ctx, deadClientCheckInterval)
	defer cancel()
	conn, err := m.Connector.Connect(ctx, address, database)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for _, client := range clients {
		if _, err := conn.Exec(ctx, endDeadClientSQL, client.Addr().String(), client.Port()); err != nil {
			return err
		}
	}
	return nil
}

// listDeadPeers returns, by local port, the remote address of each established connection in table that has reached maxUnansweredCount.
// table has the format of /proc/net/tcp.
func listDeadPeers(table string) map[int][]netip.AddrPort {
	const localField, remoteField, stateField, retransmissionField, probeField, establishedState = 1, 2, 3, 6, 8, "01"
	peers := map[int][]netip.AddrPort{}
	for line := range strings.Lines(table) {
		fields := strings.Fields(line)
		if len(fields) <= probeField || fields[stateField] != establishedState {
			continue
		}
		// The kernel writes valid numbers.
		retransmissionCount, _ := strconv.ParseInt(fields[retransmissionField], 16, 64)
		probeCount, _ := strconv.ParseInt(fields[probeField], 10, 64)
		if max(retransmissionCount, probeCount) >= maxUnansweredCount {
			port := int(parseSocketAddress(fields[localField]).Port())
			peers[port] = append(peers[port], parseSocketAddress(fields[remoteField]))
		}
	}
	return peers
}

// parseSocketAddress requires an address of /proc/net/tcp, which prints each 4 bytes as a number of this machine.
func parseSocketAddress(text string) netip.AddrPort {
	addressText, portText, _ := strings.Cut(text, ":")
	content, _ := hex.DecodeString(addressText)
	for word := range slices.Chunk(content, 4) {
		binary.NativeEndian.PutUint32(word, binary.BigEndian.Uint32(word))
	}
	address, _ := netip.AddrFromSlice(content)
	port, _ := strconv.ParseUint(portText, 16, 16)
	return netip.AddrPortFrom(address.Unmap(), uint16(port))
}
