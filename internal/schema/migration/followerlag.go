package migration

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// DDL also checks follower rows, which can lack acknowledged changes. So a violation on a shard
// that has such rows stands only if it recurs after the streams have delivered those changes.

const (
	streamTimeout      = 5 * time.Second
	streamPollInterval = 50 * time.Millisecond
)

// followerViolationError is an error for a row of a shard that has follower rows.
type followerViolationError struct{ error }

func (e followerViolationError) Unwrap() error { return e.error }

// markFollowerViolation returns err, which is the result of DDL on shard, as a followerViolationError if it is one.
func (m *Migration) markFollowerViolation(shard string, err error) error {
	violation, isFound := errors.AsType[*pgconn.PgError](err)
	move := m.shardMap.Move
	if !isFound || violation.Position != 0 || !strings.HasPrefix(violation.Code, "22") && !strings.HasPrefix(violation.Code, "23") ||
		move == nil || move.Phase != shardmap.PhaseStreaming ||
		move.GetOwnedRanges(shard).CountRanges() == move.GetAssignedRanges(shard).CountRanges() {
		return err
	}
	return followerViolationError{err}
}

// waitForStreams returns when the followers have applied every change that committed before the call.
func (m *Migration) waitForStreams(ctx context.Context) error {
	if m.shardMap.Move == nil || m.shardMap.Move.Phase != shardmap.PhaseStreaming {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, streamTimeout)
	defer cancel()
	dialer := rpc.NewDialer(m.cluster.Connector.GetCredentials())
	defer func() { _ = dialer.Close() }() // Every call has ended.
	return fanout.RunOnShards(ctx, m.shards, func(ctx context.Context, shard string) error {
		for {
			// A reader restarts after each migration.
			if err := m.waitForBarrier(ctx, dialer, shard); err == nil || timeutil.Sleep(ctx, streamPollInterval) != nil {
				return err
			}
		}
	})
}

func (m *Migration) waitForBarrier(ctx context.Context, dialer *rpc.Dialer, shard string) error {
	state := m.cluster.View.GetState()
	ranges := m.shardMap.Move.GetOwnedRanges(shard).ListRanges()
	if len(ranges) == 0 || m.shardMap.Move.IsUnaffected(shard) {
		return nil
	}
	group, err := state.FindGroup(shard)
	if err != nil {
		return err
	}
	connection, err := dialer.GetConnection(state.Hosts[group.GetAgentHost()].FormatAgentAddress())
	if err != nil {
		return err
	}
	request := moverpb.NewWaitForBarrierRequest(shard, ranges, streamTimeout)
	request.IgnoresParkedRows = true
	_, err = moverpb.NewMoverClient(connection).WaitForBarrier(ctx, request)
	return err
}

// newLagError returns lock_not_available, like every failure of a migration that a retry can end.
func newLagError(violation error) error {
	return &pgconn.PgError{
		Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: "55P03", Hint: "Retry it when `pgrekey reshard status` shows no lag.",
		Message: fmt.Sprintf("the DDL failed on a row that can be an outdated follower row, and the streams did not catch up within %s", streamTimeout),
		Detail:  violation.Error(),
	}
}
