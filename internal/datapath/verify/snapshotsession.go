package verify

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/datapath/reader"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// referenceSnapshotTimeout ends the attempt, whose hold has expired by then, if the controller or another agent has stopped.
const referenceSnapshotTimeout = 2 * time.Second

// snapshotSession is one shard's part in a snapshotRun.
type snapshotSession struct {
	*Verifier
	stream   moverpb.Mover_VerifyServer
	requests chan *moverpb.VerifyRequest
	// snapshots has the ranges that are read from each snapshot.
	snapshots map[*bulkread.Session]shardmap.RangeSet
}

// ServeSnapshots answers first, which has STEP_OPEN, and the later requests of stream. tables is shardmap.Map.Tables.
func (v *Verifier) ServeSnapshots(stream moverpb.Mover_VerifyServer, first *moverpb.VerifyRequest, reader *reader.Reader,
	tables []catalog.Table,
) (err error) {
	s := &snapshotSession{
		Verifier: v, stream: stream, requests: make(chan *moverpb.VerifyRequest), snapshots: map[*bulkread.Session]shardmap.RangeSet{},
	}
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	go func() { cancel(s.receiveRequests(ctx)) }()
	defer func() { bulkread.CloseSessions(ctx, slices.Collect(maps.Keys(s.snapshots))...) }()
	if first.GetIsReference() {
		err = s.takeReferenceSnapshot(ctx, first.GetReferenceBytes())
	} else {
		err = s.takeKeylessSnapshots(ctx, reader)
	}
	for response := (&moverpb.VerifyResponse{}); err == nil; {
		var request *moverpb.VerifyRequest
		if request, err = s.exchangeMessages(ctx, response, moverpb.VerifyRequest_STEP_SCAN); err != nil {
			return err
		}
		tableIndex := int(request.GetScan().GetTableIndex())
		if tableIndex >= len(tables) {
			return fmt.Errorf("%w: table index %d is unknown", fence.ErrSchemaOutdated, tableIndex)
		}
		response, err = s.scanTable(ctx, &tables[tableIndex], request.GetScan())
	}
	return err
}

func (s *snapshotSession) receiveRequests(ctx context.Context) error {
	for {
		request, err := s.stream.Recv()
		if err != nil {
			return err
		}
		select {
		case s.requests <- request:
		case <-ctx.Done():
			return nil
		}
	}
}

// exchangeMessages answers the last request, and returns the next one, which must have expectedStep.
func (s *snapshotSession) exchangeMessages(ctx context.Context, response *moverpb.VerifyResponse, expectedStep moverpb.VerifyRequest_Step,
) (*moverpb.VerifyRequest, error) {
	if err := s.stream.Send(response); err != nil {
		return nil, err
	}
	select {
	case request := <-s.requests:
		if request.GetStep() != expectedStep {
			return nil, fmt.Errorf("received %s instead of %s", request.GetStep(), expectedStep)
		}
		return request, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for %s: %w", expectedStep, context.Cause(ctx))
	}
}

// waitForStep reports that the current step is done, and returns when every shard has done it.
func (s *snapshotSession) waitForStep(ctx context.Context, nextStep moverpb.VerifyRequest_Step) error {
	_, err := s.exchangeMessages(ctx, &moverpb.VerifyResponse{}, nextStep)
	return err
}

// openSession returns nil if ranges is empty.
func (s *snapshotSession) openSession(ctx context.Context, ranges shardmap.RangeSet) (*bulkread.Session, error) {
	if ranges.CountRanges() == 0 {
		return nil, nil
	}
	session, err := s.Servers.OpenSnapshotSession(ctx)
	if err == nil {
		s.snapshots[session] = ranges
	}
	return session, err
}

// takeKeylessSnapshots takes one snapshot of the owned rows, at which it holds the outgoing
// stream, and one of the follower rows while all incoming streams are held in the same way.
func (s *snapshotSession) takeKeylessSnapshots(ctx context.Context, reader *reader.Reader) error {
	ranges := s.Verification.Ranges
	owner, ownerErr := s.openSession(ctx, ranges.Intersect(s.OwnedRanges))
	// On a new shard this includes the ranges of the others, of which it must have no rows.
	follower, followerErr := s.openSession(ctx, ranges.Subtract(s.OwnedRanges))
	if err := errors.Join(ownerErr, followerErr); err != nil {
		return err
	}
	if err := s.waitForStep(ctx, moverpb.VerifyRequest_STEP_HOLD); err != nil {
		return err
	}
	takeFollowerSnapshot := func(ctx context.Context) error {
		err := s.waitForStep(ctx, moverpb.VerifyRequest_STEP_SNAPSHOT)
		if err == nil && follower != nil {
			err = follower.BeginSnapshot(ctx)
		}
		if err != nil {
			return err
		}
		return s.waitForStep(ctx, moverpb.VerifyRequest_STEP_RELEASE)
	}
	if owner == nil {
		return takeFollowerSnapshot(ctx)
	}
	followers := slices.DeleteFunc(slices.Clone(s.Schema.PeerLayout.Shards), func(shard string) bool {
		return slices.Contains(s.Verification.OmittedShards, shard)
	})
	return reader.HoldAtSnapshot(ctx, owner, followers, takeFollowerSnapshot)
}

// maxReferenceLag is half of the time for which the leader holds the reference writes.
const maxReferenceLag = 600 * time.Millisecond

// takeReferenceSnapshot finds no write to a reference table half committed, because the leader holds them first.
func (s *snapshotSession) takeReferenceSnapshot(ctx context.Context, byteCount int64) error {
	if err := s.WaitForBytes(ctx, byteCount); err != nil {
		return err
	}
	session, err := s.Servers.OpenCurrentSession(ctx, maxReferenceLag)
	if err != nil {
		return err
	}
	s.snapshots[session] = s.Verification.Ranges
	conn, err := pgx.ConnectConfig(ctx, s.Servers.Primary.Config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	isLeader, err := fence.IsReferenceLeader(ctx, conn, s.Schema.Shard, s.Schema.OwnLayout, s.Schema.RangeLayout)
	if err == nil {
		err = s.waitForStep(ctx, moverpb.VerifyRequest_STEP_HOLD)
	}
	ctx, cancel := context.WithTimeout(ctx, referenceSnapshotTimeout)
	defer cancel()
	actions := []func() error{
		func() error { return s.waitForStep(ctx, moverpb.VerifyRequest_STEP_SNAPSHOT) },
		func() error { return fence.WaitForReferenceWrites(ctx, conn) },
		func() error { return session.BeginSnapshot(ctx) },
		func() error { return s.waitForStep(ctx, moverpb.VerifyRequest_STEP_RELEASE) },
	}
	if isLeader {
		actions[0], actions[1] = func() error { return fence.HoldReferenceWrites(ctx, conn) }, actions[0]
		actions = append(actions, func() error { return fence.ReleaseReferenceWrites(ctx, conn, "") })
	}
	for _, action := range actions {
		if err == nil {
			err = action()
		}
	}
	return err
}
