package attach

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// commitProbeTimeout is what a silent former primary adds to the detection of a failover.
const commitProbeTimeout = time.Second

// canCommitThroughStandbys reports whether the server at serverIndex of attachment is a primary
// whose synchronous standbys acknowledge a commit, which a deposed primary's do not. It must have at least minStandbyCount of them.
func canCommitThroughStandbys(ctx context.Context, connector *postgres.Connector, attachment *shardmap.Attachment, serverIndex int,
	database string, minStandbyCount int,
) bool {
	ctx, cancel := context.WithTimeout(ctx, commitProbeTimeout)
	defer cancel()
	conn, err := connector.WithLogin(&attachment.Login).Connect(ctx, attachment.Addresses[serverIndex], database)
	if err != nil {
		return false
	}
	defer conn.Close(ctx)
	result, err := readProbe(ctx, conn)
	if err != nil || result.Timeline == 0 || result.SystemID != attachment.SystemID || result.countSynchronousStandbys() < minStandbyCount ||
		result.ConnectedStandbyCount < result.countSynchronousStandbys() {
		return false
	}
	_, err = fence.EmitBarrier(ctx, conn)
	return err == nil
}

// waitForLeaseExpiry returns when no router can read from the former primary at address, whose successor was a primary at promotedTime.
// A server that refuses connections answers no read either, so a failover after a crash does not wait.
func waitForLeaseExpiry(ctx context.Context, address string, promotedTime time.Time) error {
	expiryTime := promotedTime.Add(shardmap.ReadLeaseDuration)
	socket, err := (&net.Dialer{Deadline: expiryTime}).DialContext(ctx, "tcp", address)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return nil
	} else if err == nil {
		_ = socket.Close() // Nothing was sent.
	}
	return timeutil.Sleep(ctx, time.Until(expiryTime))
}

// CanCommit reports whether the primary of group commits through its synchronous standbys.
func (i *Inspector) CanCommit(ctx context.Context, group *shardmap.Group) bool {
	return canCommitThroughStandbys(ctx, i.connector, group.Attachment, group.PrimaryIndex, i.database, 1)
}
