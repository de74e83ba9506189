package mover

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/pgrekey/pgrekey/internal/fanout"
	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/mover/moverpb"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/timeutil"
)

const (
	// The interval between polls grows from the first to the second while no writer waits.
	minTicketPollInterval = 2 * time.Millisecond
	maxTicketPollInterval = 50 * time.Millisecond
	// unmixedPollInterval applies while the view shows that the shard owns all of its ranges or none, so that no writer should wait.
	unmixedPollInterval = 500 * time.Millisecond
	// ticketTimeout bounds one attempt to pass the barriers.
	ticketTimeout = time.Second
)

// confirmTickets serves the writers that wait because they conflict with a follower row; see fence.FindWaitingTicket.
func (w *shardWorkers) confirmTickets(ctx context.Context) error {
	// No range is owned by the new layout, and so no shard mixes owned and follower rows, in an earlier phase.
	conn, err := w.connectWhen(ctx, func(state *shardmap.State) bool {
		return state.Map.Move != nil && state.Map.Move.Phase == shardmap.PhaseStreaming
	})
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	ranges := w.shardMap.Move.Target.GetShardRanges(w.shard)
	if w.shardMap.Current.HasShard(w.shard) {
		ranges = shardmap.NewRangeSet(w.shardMap.Move.Target.CountRanges(), w.shardMap.Move.Target.ListAllRanges()...)
	}
	isMixed := func(state *shardmap.State) bool {
		move := state.Map.Move
		if move == nil || move.Target.ID != w.primary.layoutID {
			return false
		}
		unmovedCount := ranges.Subtract(move.Moved).CountRanges()
		return unmovedCount > 0 && unmovedCount < ranges.CountRanges()
	}
	for interval := maxTicketPollInterval; ; interval = min(interval+interval/16, maxTicketPollInterval) {
		ticket, followedRanges, err := fence.FindWaitingTicket(ctx, conn)
		if err == nil && ticket != 0 {
			interval = minTicketPollInterval
			if err = w.waitForOwners(ctx, followedRanges.ListRanges()); err == nil {
				err = fence.ConfirmTicket(ctx, conn, ticket)
			}
		}
		if err != nil {
			return err
		}
		if err := timeutil.Sleep(ctx, interval); err != nil {
			return err
		}
		if interval == maxTicketPollInterval {
			w.mover.Shuffle.View.WaitWithTimeout(ctx, unmixedPollInterval, isMixed)
		}
	}
}

// waitForOwners returns when the shard has applied what the owners of ranges committed before the call.
func (w *shardWorkers) waitForOwners(ctx context.Context, ranges []int) error {
	owners := w.shardMap.Current.Shards
	if w.shardMap.Current.HasShard(w.shard) {
		owners = w.shardMap.Move.Target.ListShards(ranges)
	}
	ctx, cancel := context.WithTimeout(ctx, ticketTimeout)
	defer cancel()
	return fanout.RunOnShards(ctx, owners, func(ctx context.Context, owner string) error {
		request := moverpb.NewWaitForBarrierRequest(owner, ranges, ticketTimeout)
		request.IgnoresParkedRows = true
		return w.mover.Shuffle.CallAgent(ctx, owner, func(ctx context.Context, connection *grpc.ClientConn) error {
			_, err := moverpb.NewMoverClient(connection).WaitForBarrier(ctx, request)
			return err
		})
	})
}
