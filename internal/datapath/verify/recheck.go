package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/datapath/digest"
	"github.com/pgrekey/pgrekey/internal/datapath/reader"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	maxRecheckRowCount = 1024
	// unheldReadCount is the number of reads on standbys that precede a hold, which needs a session of the owner's primary.
	unheldReadCount = 3
	// maxUnheldDuration ends them earlier, because slow reads rarely find a busy row equal.
	maxUnheldDuration = time.Second
	// maxHeldRowCount bounds the rows that a follower reads while its owner's stream is held.
	maxHeldRowCount     = 256
	maxParallelRechecks = 4
)

// errNotComparing refuses a read by key under an outdated map, which would hash other columns than the caller does.
var errNotComparing = errors.New("the verification has not reached its comparison")

type unmatchedRow struct {
	digest.UnmatchedRow
	table      *change.Table
	rangeIndex int
	// isOnFollower is the result of the last read.
	isOnFollower bool
}

// recheck is one call of recheckRows.
type recheck struct {
	*Verifier
	mutex    sync.Mutex
	findings Findings
}

// recheckRows adds those of unmatched to findings that differ from their owners'.
func (v *Verifier) recheckRows(ctx context.Context, unmatched []digest.UnmatchedRow, findings Findings) error {
	// A row that belongs on another shard of this layout has the owner "", which has no rows.
	rowsByOwner := map[string][]unmatchedRow{}
	for _, row := range unmatched {
		table, values, err := v.Schema.DecodeIdentity(row.Identity)
		if err != nil {
			return err
		}
		location, err := v.Schema.LocateRow(table, values)
		if err != nil {
			return err
		}
		var owner string
		if !location.IsMisplaced && location.PeerIndex != shardmap.NoShard {
			owner = v.Schema.PeerLayout.Shards[location.PeerIndex]
		}
		if v.Verification.Ranges.Contains(location.Range) {
			rowsByOwner[owner] = append(rowsByOwner[owner], unmatchedRow{UnmatchedRow: row, table: table, rangeIndex: location.Range})
		}
	}
	r := &recheck{Verifier: v, findings: findings}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelRechecks)
	for owner, rows := range rowsByOwner {
		for batch := range slices.Chunk(rows, maxRecheckRowCount) {
			group.Go(func() error { return r.recheckInParts(ctx, owner, batch) })
		}
	}
	return group.Wait()
}

// recheckInParts divides rows after a timeout, because their size is unknown.
func (r *recheck) recheckInParts(ctx context.Context, owner string, rows []unmatchedRow) error {
	const partCount = 16
	err := r.recheckBatch(ctx, owner, slices.Clone(rows))
	if !errors.Is(err, context.DeadlineExceeded) || len(rows) == 1 {
		return err
	}
	for part := range slices.Chunk(rows, max(len(rows)/partCount, 1)) {
		if err := r.recheckInParts(ctx, owner, part); err != nil {
			return err
		}
	}
	return nil
}

// recheckBatch first reads rows without holding the stream, which settles all that are equal and are not being written.
func (r *recheck) recheckBatch(ctx context.Context, owner string, rows []unmatchedRow) error {
	for readCount, startTime := 0, time.Now(); readCount < unheldReadCount && time.Since(startTime) < maxUnheldDuration; readCount++ {
		var err error
		if rows, _, err = r.findDifferences(ctx, owner, rows, r.readWithoutHold); err != nil {
			return err
		}
	}
	read := r.readWithHold
	if owner == "" {
		read = r.readWithoutHold
	}
	for batch := range slices.Chunk(rows, maxHeldRowCount) {
		differingRows, descriptions, err := r.findDifferences(ctx, owner, batch, read)
		if err != nil {
			return err
		}
		r.mutex.Lock()
		for index, row := range differingRows {
			r.findings.AddDifferences(row.table.QuotedName, []int{row.rangeIndex}, descriptions[index])
			if row.isOnFollower {
				r.findings.addUnmatchedRanges(row.table.QuotedName, row.rangeIndex)
			}
		}
		r.mutex.Unlock()
	}
	return nil
}

type readFunc func(context.Context, *shufflepb.RowsRequest) (*shufflepb.RecheckRowsResponse, error)

func (r *recheck) readWithHold(ctx context.Context, request *shufflepb.RowsRequest) (*shufflepb.RecheckRowsResponse, error) {
	return callPeer(ctx, r.Verifier, request.GetShard(), shufflepb.ShuffleClient.RecheckRows, request)
}

func (r *recheck) readWithoutHold(ctx context.Context, request *shufflepb.RowsRequest,
) (response *shufflepb.RecheckRowsResponse, err error) {
	response = &shufflepb.RecheckRowsResponse{Owner: &shufflepb.RowSums{Sums: make([]*shufflepb.RowSum, len(request.GetIdentities()))}}
	if request.GetShard() != "" {
		response.Owner, err = callPeer(ctx, r.Verifier, request.GetShard(), shufflepb.ShuffleClient.HashRows, request)
	}
	if err == nil {
		response.Follower, err = r.HashRows(ctx, request)
	}
	return response, err
}

// findDifferences returns those of rows for which read returns unequal sums, and a description of each.
func (r *recheck) findDifferences(ctx context.Context, owner string, rows []unmatchedRow, read readFunc) ([]unmatchedRow, []string, error) {
	r.mutex.Lock()
	rows = slices.DeleteFunc(rows, func(row unmatchedRow) bool {
		isSkipped := r.findings.isSaturated(row.table.QuotedName, row.rangeIndex)
		if isSkipped {
			r.findings.addUnmatchedRanges(row.table.QuotedName, row.rangeIndex)
		}
		return isSkipped
	})
	r.mutex.Unlock()
	if len(rows) == 0 {
		return nil, nil, nil
	}
	request := &shufflepb.RowsRequest{Shard: owner, VerificationId: r.Verification.ID, Follower: r.Schema.Shard}
	for _, row := range rows {
		request.Identities = append(request.Identities, row.Identity)
		request.OwnerTupleIds = append(request.OwnerTupleIds, encodeTupleIDs(row.TupleIDs[digest.KindOwner]))
		request.FollowerTupleIds = append(request.FollowerTupleIds, encodeTupleIDs(row.TupleIDs[digest.KindFollower]))
	}
	response, err := read(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	var differingRows []unmatchedRow
	var descriptions []string
	for index, row := range rows {
		ownerSum, followerSum := response.GetOwner().GetSums()[index], response.GetFollower().GetSums()[index]
		found := difference{
			key: max(ownerSum.GetName(), followerSum.GetName()), leftName: oldLayoutName, rightName: newLayoutName,
			left:  total{rowCount: followerSum.GetRowCount(), checksum: followerSum.GetChecksum(), shard: r.Schema.Shard},
			right: total{rowCount: ownerSum.GetRowCount(), checksum: ownerSum.GetChecksum(), shard: owner},
		}
		if !r.Schema.IsForward() {
			found.left, found.right = found.right, found.left
		}
		var description string
		switch {
		case followerSum.GetIsMissedByLookup():
			description = describeMissedRow(found.key, r.Schema.Shard, row.table)
		case ownerSum.GetIsMissedByLookup():
			description = describeMissedRow(found.key, owner, row.table)
		case found.left.isEqual(found.right):
			continue
		case owner == "":
			description = fmt.Sprintf("row (%s) is on %s but belongs on another shard", found.key, r.Schema.Shard)
		default:
			description = found.describeRow()
		}
		row.isOnFollower = followerSum.GetRowCount() > 0
		differingRows, descriptions = append(differingRows, row), append(descriptions, description)
	}
	return differingRows, descriptions, nil
}

func describeMissedRow(key, shard string, table *change.Table) string {
	return fmt.Sprintf("row (%s) is on %s, but its unique index does not find it; run REINDEX TABLE %s there, and verify again",
		key, shard, table.QuotedName)
}

// HashRows implements shufflepb.ShuffleServer.
func (v *Verifier) HashRows(ctx context.Context, request *shufflepb.RowsRequest) (sums *shufflepb.RowSums, err error) {
	if v.Verification.Step != shardmap.StepCompare {
		return nil, errNotComparing
	}
	err = v.Servers.RunQuery(ctx, func(ctx context.Context, session *bulkread.Session) error {
		sums, err = v.sumRows(ctx, session.Conn, request)
		return err
	})
	return sums, err
}

// RecheckRows implements shufflepb.ShuffleServer. reader is that of the shard.
func (v *Verifier) RecheckRows(ctx context.Context, reader *reader.Reader, request *shufflepb.RowsRequest,
) (*shufflepb.RecheckRowsResponse, error) {
	if v.Verification.Step != shardmap.StepCompare {
		return nil, errNotComparing
	}
	session, err := v.Servers.OpenSession(ctx, v.Servers.Primary)
	if err != nil {
		return nil, err
	}
	defer bulkread.CloseSessions(ctx, session)
	response, follower := &shufflepb.RecheckRowsResponse{}, request.GetFollower()
	err = reader.HoldAtSnapshot(ctx, session, []string{follower}, func(ctx context.Context) (err error) {
		response.Follower, err = callPeer(ctx, v, follower, shufflepb.ShuffleClient.HashRows,
			&shufflepb.RowsRequest{
				Shard: follower, VerificationId: v.Verification.ID, Follower: follower,
				Identities: request.GetIdentities(), FollowerTupleIds: request.GetFollowerTupleIds(),
			})
		return err
	})
	if err == nil {
		response.Owner, err = v.sumRows(ctx, session.Conn, request)
	}
	return response, err
}
