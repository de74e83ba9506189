package verify

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/datapath/digest"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/change"
)

const (
	// roundDuration is how long a scan runs before it stores its digests and its progress. A fault repeats that much.
	roundDuration = 2 * time.Second
	// barrierInterval spaces the commits with which a session yields to replay.
	barrierInterval = 250 * time.Millisecond
)

// Scanner is one run of shardmap.StepScan on one shard.
type Scanner struct {
	*Verifier
	// TotalBytes and ScannedBytes are sizes on disk, for progress reports.
	TotalBytes, ScannedBytes atomic.Int64

	mutex   sync.Mutex
	planner *scanPlanner
	// batches has the digests of the round for each shard of the other layout, and then for this one.
	batches    [][]byte
	batchBytes int
}

// ScanTables continues from the stored progress.
func (s *Scanner) ScanTables(ctx context.Context, sessions []*bulkread.Session) error {
	relations, err := listRelations(ctx, sessions[0], s.Schema)
	if err != nil {
		return err
	}
	s.planner = &scanPlanner{relations: relations}
	if err := s.Store.loadProgress(ctx, s.Verification.ID, scanColumn, &s.planner.progress); err != nil {
		return err
	}
	var heapBytes int64
	for _, next := range relations {
		s.TotalBytes.Add(next.storage.DiskBytes)
		heapBytes += next.storage.BlockCount * blockBytes
	}
	s.ScannedBytes.Store(s.planner.countScannedBytes())
	for err == nil && !s.planner.isFinished() {
		err = s.runWithMemory(ctx, heapBytes/2, func() error { return s.runRound(ctx, sessions) })
	}
	return err
}

func (s *Scanner) runRound(ctx context.Context, sessions []*bulkread.Session) error {
	s.batches, s.batchBytes = make([][]byte, len(s.Schema.PeerLayout.Shards)+1), 0
	deadline := time.Now().Add(roundDuration)
	group, groupCtx := errgroup.WithContext(ctx)
	for _, session := range sessions {
		group.Go(func() error { return s.scanChunks(groupCtx, session, deadline) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if _, err := s.Servers.EmitBarrier(ctx); err != nil {
		return err
	}
	if err := s.sendBatches(ctx); err != nil {
		return err
	}
	s.ScannedBytes.Store(s.planner.countScannedBytes())
	return s.Store.saveProgress(ctx, s.Verification.ID, scanColumn, s.planner.progress)
}

func (s *Scanner) scanChunks(ctx context.Context, session *bulkread.Session, deadline time.Time) error {
	for time.Now().Before(deadline) {
		scanned, chunk := s.takeChunk()
		if scanned == nil {
			return nil
		}
		if err := s.WaitForBytes(ctx, scanned.estimateBytes(chunk.CountBlocks())); err != nil {
			return err
		}
		err := bulkread.SplitUntilRead(chunk, func(chunk bulkread.Chunk) error { return s.scanChunk(ctx, session, scanned.table, chunk) })
		if err != nil {
			return fmt.Errorf("scan table %s: %w", chunk.Relation, err)
		}
	}
	return nil
}

// takeChunk returns nil at the end of the round.
func (s *Scanner) takeChunk() (*relation, bulkread.Chunk) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batchBytes >= maxStepBytes/2 { // The chunks that are being read fill the rest.
		return nil, bulkread.Chunk{}
	}
	return s.planner.takeChunk()
}

func (s *Scanner) scanChunk(ctx context.Context, session *bulkread.Session, table *change.Table, chunk bulkread.Chunk) error {
	selectList := table.FormatIdentitySelectList() + ", " + formatRowHash(table.Table, chunk.Relation, s.Verification) + ", ctid"
	fields, values := make([]change.Value, len(table.Identity)+2), make([]change.Value, len(table.Columns))
	batches := make([][]byte, len(s.Schema.PeerLayout.Shards)+1)
	isParked := chunk.Relation == table.FormatParkedName()
	var next digest.Digest
	addRow := func(row []byte) error {
		if err := change.ParseCopyRow(row, fields); err != nil {
			return err
		}
		for identityIndex, columnIndex := range table.Identity {
			values[columnIndex] = fields[identityIndex]
		}
		location, err := s.Schema.LocateRow(table, values)
		if err != nil || !s.Verification.Ranges.Contains(location.Range) {
			return err
		}
		next.Identity = table.AppendIdentity(next.Identity[:0], values)
		next.RowHash = binary.BigEndian.Uint64(fields[len(fields)-2].Data)
		next.TupleID = digest.DecodeTupleID(fields[len(fields)-1].Data, isParked)
		batch := &batches[len(batches)-1]
		next.Kind = digest.KindFollower
		if s.OwnedRanges.Contains(location.Range) && !location.IsMisplaced {
			if isParked { // No client sees the row, and the applier does not move it back.
				return nil
			}
			next.Kind, batch = digest.KindOwner, &batches[location.PeerIndex]
		}
		*batch = next.AppendTo(*batch)
		return nil
	}
	interval := barrierInterval
	if !session.Server.IsStandby && s.OwnedRanges.CountRanges() > 0 { // Commits queue behind the WAL of the scan's hint bits.
		interval = 0
	}
	err := session.ReadUnconfirmedChunk(ctx, chunk, selectList, addRow, interval)
	if err == nil {
		s.addBatches(batches)
	}
	return err
}

func (s *Scanner) addBatches(batches [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, batch := range batches {
		s.batches[index], s.batchBytes = append(s.batches[index], batch...), s.batchBytes+len(batch)
	}
}

// sendBatches returns when the followers have stored the digests of the round. Storing them twice is harmless.
func (s *Scanner) sendBatches(ctx context.Context) error {
	peers, id := s.Schema.PeerLayout.Shards, s.Verification.ID
	group, ctx := errgroup.WithContext(ctx)
	for index, batch := range s.batches {
		if len(batch) == 0 {
			continue
		}
		group.Go(func() error {
			if index == len(peers) {
				return s.Store.StoreDigests(ctx, id, batch)
			}
			request := &shufflepb.StoreDigestsRequest{Shard: peers[index], VerificationId: id, Digests: batch}
			_, err := callPeer(ctx, s.Verifier, peers[index], shufflepb.ShuffleClient.StoreDigests, request)
			return err
		})
	}
	return group.Wait()
}
