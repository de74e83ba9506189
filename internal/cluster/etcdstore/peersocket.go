package etcdstore

import (
	"context"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/tcputil"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
)

const peerScanInterval = 500 * time.Millisecond

// limitPeerConnections gives the connections between the members a tcputil.PeerTimeout, until ctx ends.
// The read timeout of etcd 3.7's Raft streams has no effect, and their sockets are not configurable. They would
// survive a partition, and resume only at TCP's next retransmission, which can follow the partition's end by its duration.
func (m *Member) limitPeerConnections(ctx context.Context) {
	var ports []int
	for _, controller := range m.node.Controllers {
		ports = append(ports, controller.EtcdPeerPort)
	}
	for timeutil.Sleep(ctx, peerScanInterval) == nil {
		if err := tcputil.ApplyPeerTimeout(ports); err != nil {
			m.logger.Debug("cannot set the timeout of a connection to another etcd member", "error", err)
		}
	}
}
