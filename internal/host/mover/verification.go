package mover

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/datapath/verify"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/prewarm"
)

// scanBarrierTimeout turns a stream that does not pass the end of a scan into an error that the status shows.
const scanBarrierTimeout = 30 * time.Second

var errNoStream = errors.New("the stream is not running")

// verificationKey is one step of one verification. The zero value is none.
type verificationKey struct {
	id   int64
	step shardmap.VerificationStep
}

// runVerifier does the shard's part of key, or without one deletes what earlier verifications stored. It returns only an error.
func (w *shardWorkers) runVerifier(ctx context.Context, key verificationKey, epoch int64) (err error) {
	result := &moverpb.VerificationResult{Id: key.id, Step: string(key.step)}
	if key.id == 0 {
		err = w.digestStore.DeleteEnded(ctx, epoch)
	} else {
		result.Findings, err = w.runVerificationStep(ctx, key)
	}
	if err != nil {
		return err
	}
	w.verificationResult.Store(result)
	<-ctx.Done()
	return context.Cause(ctx)
}

func (w *shardWorkers) runVerificationStep(ctx context.Context, key verificationKey) (encodedFindings []byte, err error) {
	verifier, err := w.createVerifier(ctx, key.id)
	switch {
	case err != nil:
		return nil, err
	case key.step == shardmap.StepRecord:
		w.verificationScan.progress.Store(nil)
		return nil, w.digestStore.BeginRecording(ctx, key.id)
	case key.step == shardmap.StepScan:
		if err := w.runScan(ctx, &w.verificationScan, &moverpb.ScanRequest{VerificationId: key.id}); err != nil {
			return nil, err
		}
		return nil, w.waitForFollowers(ctx, verifier.OwnedRanges.Intersect(verifier.Verification.Ranges).ListRanges())
	}
	var prewarming sync.WaitGroup
	defer prewarming.Wait()
	if !verifier.Schema.IsForward() && verifier.OwnedRanges.CountRanges() == 0 {
		prewarming.Go(func() {
			if err := prewarm.LoadIndexes(ctx, w.config); err != nil {
				w.logger.Info("some indexes are not in the cache before the first cut", "error", err)
			}
		})
	}
	findings, err := verifier.CompareDigests(ctx)
	if err != nil {
		return nil, err
	}
	return json.Marshal(findings)
}

// waitForFollowers returns when the followers of ranges have applied, and so recorded, every change that committed before the call.
func (w *shardWorkers) waitForFollowers(ctx context.Context, ranges []int) error {
	reader := w.reader.Load()
	if len(ranges) == 0 {
		return nil
	} else if reader == nil {
		return errNoStream
	}
	ctx, cancel := context.WithTimeout(ctx, scanBarrierTimeout)
	defer cancel()
	barrier, err := w.servers.EmitBarrier(ctx)
	if err != nil {
		return err
	}
	return reader.WaitForBarrier(ctx, barrier, ranges, true)
}

// verificationRequest is a request to one shard's part in a verification.
type verificationRequest interface {
	GetShard() string
	GetVerificationId() int64
}

func callVerifier[Response any](ctx context.Context, m *Mover, request verificationRequest,
	call func(*shardWorkers, *verify.Verifier) (*Response, error),
) (*Response, error) {
	workers := m.findWorkers(request.GetShard())
	if workers == nil {
		return nil, shuffle.EncodeError(fmt.Errorf("host %s has no verifier of the shard", m.Host))
	}
	verifier, err := workers.createVerifier(ctx, request.GetVerificationId())
	if err != nil {
		return nil, shuffle.EncodeError(err)
	}
	response, err := call(workers, verifier)
	return response, shuffle.EncodeError(err)
}

func (s *shuffleServer) StoreDigests(ctx context.Context, request *shufflepb.StoreDigestsRequest) (*shufflepb.StoreDigestsResponse, error) {
	return callVerifier(ctx, s.mover, request, func(_ *shardWorkers, verifier *verify.Verifier) (*shufflepb.StoreDigestsResponse, error) {
		return &shufflepb.StoreDigestsResponse{}, verifier.Store.StoreDigests(ctx, request.GetVerificationId(), request.GetDigests())
	})
}

func (s *shuffleServer) HashRows(ctx context.Context, request *shufflepb.RowsRequest) (*shufflepb.RowSums, error) {
	return callVerifier(ctx, s.mover, request, func(_ *shardWorkers, verifier *verify.Verifier) (*shufflepb.RowSums, error) {
		return verifier.HashRows(ctx, request)
	})
}

func (s *shuffleServer) RecheckRows(ctx context.Context, request *shufflepb.RowsRequest) (*shufflepb.RecheckRowsResponse, error) {
	return callVerifier(ctx, s.mover, request, func(workers *shardWorkers, verifier *verify.Verifier) (*shufflepb.RecheckRowsResponse, error) {
		if reader := workers.reader.Load(); reader != nil {
			return verifier.RecheckRows(ctx, reader, request)
		}
		return nil, errNoStream
	})
}

func (s *moverServer) Verify(stream moverpb.Mover_VerifyServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	_, shardReader, err := s.mover.findReader(request.GetShard())
	state := s.mover.Shuffle.View.GetState()
	// An unaffected shard has no reader, and takes part only if it orders the writes to reference tables.
	if err != nil && (state.Map == nil || !request.GetIsReference() || !state.Map.Move.IsUnaffected(request.GetShard())) {
		return shuffle.EncodeError(err)
	}
	if _, err := state.FindGroup(request.GetShard()); err != nil {
		return shuffle.EncodeError(err)
	}
	// A migration replaces the shard's workers, but must not end the snapshots.
	access := newShardAccess(s.mover, state, request.GetShard())
	defer access.close()
	verifier, err := access.createVerifier(stream.Context(), request.GetVerificationId())
	if err == nil {
		err = verifier.ServeSnapshots(stream, request, shardReader, state.Map.Tables)
	}
	return shuffle.EncodeError(err)
}
