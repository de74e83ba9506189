package verify

import (
	"cmp"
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
	// roundDuration is how long a round takes new chunks. A fault repeats the rounds whose progress is not stored.
	roundDuration = 2 * time.Second
	// maxRoundCount bounds the rounds that are being read or stored.
	maxRoundCount = parallelStepCount
	// barrierInterval spaces the commits with which a session yields to replay.
	barrierInterval = 250 * time.Millisecond
)

// Scanner is one run of shardmap.StepScan on one shard.
//
// It reads consecutive chunks in rounds. The next round begins as soon as one has started its last chunk, so no session
// waits for another's chunk or for a follower's commit. Rounds store their progress in order, each after its digests.
type Scanner struct {
	*Verifier
	// TotalBytes and ScannedBytes are sizes on disk, for progress reports.
	TotalBytes, ScannedBytes atomic.Int64
	// UsesSecondStandby is the argument of bulkread.Shard.NewScanPool.
	UsesSecondStandby bool

	// planner belongs to the round that has not closed its isDispatched.
	planner *scanPlanner
	pool    atomic.Pointer[bulkread.ScanPool]
}

// scanRound is a sequence of chunks whose digests are stored together.
type scanRound struct {
	// isDispatched is closed when the round has started its last chunk.
	isDispatched chan struct{}
	// isStored receives whether the round has stored its progress, and isPreviousStored is that of the previous round.
	isStored, isPreviousStored chan bool

	mutex sync.Mutex
	// batches has the digests for each shard of the other layout, and then for this one.
	batches    [][]byte
	batchBytes atomic.Int64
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
	pool := s.Servers.NewScanPool(ctx, sessions, s.UsesSecondStandby)
	defer pool.Close()
	s.pool.Store(pool)
	return s.runRounds(ctx, heapBytes/2)
}

// FindExtraHost is bulkread.ScanPool.FindExtraHost.
func (s *Scanner) FindExtraHost() string {
	if pool := s.pool.Load(); pool != nil {
		return pool.FindExtraHost()
	}
	return ""
}

// runRounds gives each round the memory for digests of digestBytes. After an error, the rounds that are already read still get stored.
func (s *Scanner) runRounds(ctx context.Context, digestBytes int64) error {
	rounds, readCtx := errgroup.WithContext(ctx)
	rounds.SetLimit(maxRoundCount)
	isStored := make(chan bool, 1)
	isStored <- true
	for !s.planner.isFinished() {
		round := &scanRound{
			isDispatched: make(chan struct{}), isStored: make(chan bool, 1), isPreviousStored: isStored,
			batches: make([][]byte, len(s.Schema.PeerLayout.Shards)+1),
		}
		isStored = round.isStored
		rounds.Go(func() error {
			defer close(round.isStored)
			return s.runWithMemory(readCtx, digestBytes, func() error { return s.runRound(ctx, readCtx, round) })
		})
		select {
		case <-round.isDispatched:
		case <-readCtx.Done():
			return cmp.Or(rounds.Wait(), context.Cause(ctx))
		}
	}
	return rounds.Wait()
}

// runRound reads under readCtx, and stores under ctx. It stores no progress after an earlier round has failed.
func (s *Scanner) runRound(ctx, readCtx context.Context, round *scanRound) error {
	reads, readCtx := errgroup.WithContext(readCtx)
	var progress scanProgress
	var scannedBytes int64
	reads.Go(func() error {
		err := s.dispatchChunks(readCtx, round, reads)
		if err == nil {
			progress, scannedBytes = s.planner.progress, s.planner.countScannedBytes()
			close(round.isDispatched)
		}
		return err
	})
	if err := reads.Wait(); err != nil {
		return err
	}
	if _, err := s.Servers.EmitBarrier(ctx); err != nil {
		return err
	}
	if err := s.sendBatches(ctx, round.batches); err != nil || !<-round.isPreviousStored {
		return err
	}
	s.ScannedBytes.Store(scannedBytes)
	if err := s.Store.saveProgress(ctx, s.Verification.ID, scanColumn, progress); err != nil {
		return err
	}
	round.isStored <- true
	return nil
}

// dispatchChunks starts the read of each chunk of round in reads.
func (s *Scanner) dispatchChunks(ctx context.Context, round *scanRound, reads *errgroup.Group) error {
	// The chunks that are being read fill the other half of maxStepBytes.
	for deadline := time.Now().Add(roundDuration); time.Now().Before(deadline) && round.batchBytes.Load() < maxStepBytes/2; {
		scanned, chunk := s.planner.takeChunk()
		if scanned == nil {
			return nil
		}
		if err := s.WaitForBytes(ctx, scanned.estimateBytes(chunk.CountBlocks())); err != nil {
			return err
		}
		lease, err := s.pool.Load().TakeLease(ctx)
		if err != nil {
			return err
		}
		reads.Go(func() error {
			err := lease.Read(ctx, func(session *bulkread.Session) error {
				return bulkread.SplitUntilRead(chunk, func(chunk bulkread.Chunk) error { return s.scanChunk(ctx, round, session, scanned.table, chunk) })
			})
			if err != nil {
				return fmt.Errorf("scan table %s: %w", chunk.Relation, err)
			}
			return nil
		})
	}
	return nil
}

func (s *Scanner) scanChunk(ctx context.Context, round *scanRound, session *bulkread.Session, table *change.Table, chunk bulkread.Chunk) error {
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
		round.addBatches(batches)
	}
	return err
}

func (r *scanRound) addBatches(batches [][]byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, batch := range batches {
		r.batches[index] = append(r.batches[index], batch...)
		r.batchBytes.Add(int64(len(batch)))
	}
}

// sendBatches returns when the followers have stored the batches of a round. Storing them twice is harmless.
func (s *Scanner) sendBatches(ctx context.Context, batches [][]byte) error {
	peers, id := s.Schema.PeerLayout.Shards, s.Verification.ID
	group, ctx := errgroup.WithContext(ctx)
	for index, batch := range batches {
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
