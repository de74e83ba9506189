package mover

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/pgrekey/pgrekey/internal/mover/moverpb"
	"github.com/pgrekey/pgrekey/internal/source"
	"github.com/pgrekey/pgrekey/internal/verify"
)

// moverServer answers the controllers.
type moverServer struct {
	moverpb.UnimplementedMoverServer
	mover *Mover
}

func (s *moverServer) GetProgress(context.Context, *moverpb.GetProgressRequest) (*moverpb.HostProgress, error) {
	m := s.mover
	m.mutex.Lock()
	defer m.mutex.Unlock()
	usage := m.pacerMeter.MeasureUsage(time.Now())
	progress := &moverpb.HostProgress{Epoch: m.epoch, PacedBytesPerSecond: usage.BytesPerSecond, PacerWaitShare: usage.WaitShare, Shards: map[string]*moverpb.ShardProgress{}}
	for shard, workers := range m.shards {
		progress.Shards[shard] = workers.getProgress()
	}
	return progress, nil
}

func (w *shardWorkers) getProgress() *moverpb.ShardProgress {
	progress := &moverpb.ShardProgress{}
	addError := func(role string, err error) {
		if err != nil {
			progress.Errors = append(progress.Errors, fmt.Sprintf("%s: %s", role, err))
		}
	}
	addError("reader", w.readerWorker.getError())
	addError("applier", w.applierWorker.getError())
	if reader := w.reader.Load(); reader != nil {
		if stream := reader.GetProgress(); stream != nil {
			progress.Reader = encodeReaderProgress(stream)
		} else {
			progress.ReaderDowntimeNanoseconds = int64(time.Since(*w.readerSeenTime.Load()))
		}
	}
	if applier := w.applier.Load(); applier != nil {
		if load := applier.GetProgress(); load != nil {
			progress.IsApplierRunning, progress.CopiedBytes = true, load.CopiedBytes
			progress.PendingDdlCount = int32(load.PendingDDLCount) //nolint:gosec // A statement count is small.
			progress.ParkedRanges = load.ParkedRanges
			addError("schema", load.DDLError)
		}
	}
	if session := w.verification.Load(); session != nil {
		progress.VerificationTotalBytes, progress.VerificationScannedBytes = session.TotalBytes.Load(), session.ScannedBytes.Load()
	}
	return progress
}

func encodeReaderProgress(stream *source.Progress) *moverpb.ReaderProgress {
	encoded := &moverpb.ReaderProgress{
		Generation: stream.Generation, Stage: int32(stream.Stage), LagNanoseconds: int64(stream.Lag),
		RetainedWalBytes: stream.RetainedWALBytes, ReadBytes: stream.ReadBytes,
		WriteRate: stream.WriteRate, ApplyRate: stream.ApplyRate, InboxChangeCount: stream.InboxChangeCount, DivergenceReason: stream.DivergenceReason,
	}
	if stream.RemainingTime != nil {
		encoded.ConvergeSeconds = new(stream.RemainingTime.Seconds())
	}
	return encoded
}

func (s *moverServer) WaitForBarrier(ctx context.Context, request *moverpb.WaitForBarrierRequest) (*moverpb.WaitForBarrierResponse, error) {
	workers, reader, err := s.mover.findReader(request.GetShard())
	if err != nil {
		return nil, err
	}
	ranges := make([]int, len(request.GetRanges()))
	for index, rangeIndex := range request.GetRanges() {
		if ranges[index] = int(rangeIndex); rangeIndex < 0 || ranges[index] >= reader.Schema.RangeLayout.CountRanges() {
			return nil, fmt.Errorf("range %d is not in layout %d", rangeIndex, reader.Schema.RangeLayout.ID)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(request.GetTimeoutNanoseconds()))
	defer cancel()
	barrier := pglogrepl.LSN(request.GetBarrier())
	if barrier == 0 {
		if barrier, err = reader.EmitBarrier(ctx); err != nil {
			return nil, err
		}
	}
	if err := reader.WaitForBarrier(ctx, barrier, ranges, request.GetIgnoresParkedRows()); err != nil {
		if cause := workers.readerWorker.getError(); cause != nil {
			return nil, fmt.Errorf("%w; its reader's last error: %w", err, cause)
		}
		return nil, err
	}
	return &moverpb.WaitForBarrierResponse{}, nil
}

func (s *moverServer) Verify(stream moverpb.Mover_VerifyServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	workers, reader, err := s.mover.findReader(request.GetShard())
	if err != nil {
		return err
	}
	session := &verify.Session{Schema: reader.Schema, Tables: workers.shardMap.Tables, Config: workers.config, Reader: reader, WaitForBytes: workers.waitForScan}
	workers.verification.Store(session)
	defer workers.verification.CompareAndSwap(session, nil)
	defer session.Close(stream.Context())
	for {
		response, err := session.RunStep(stream.Context(), request)
		if err == nil {
			err = stream.Send(response)
		}
		if err == nil {
			request, err = stream.Recv()
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
