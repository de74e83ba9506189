package mover

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/datapath/reader"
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
	progress := &moverpb.HostProgress{Epoch: m.epoch, Shards: map[string]*moverpb.ShardProgress{}}
	for shard, workers := range m.shards {
		progress.Shards[shard] = workers.getProgress()
	}
	return progress, nil
}

func (w *shardWorkers) getProgress() *moverpb.ShardProgress {
	progress := &moverpb.ShardProgress{Scan: w.getScanProgress(), Verification: w.verificationResult.Load()}
	slot := w.slotStatus.Load()
	progress.RetentionWarning = slot.FormatRetentionWarning()
	addError := func(role string, err error) {
		if err != nil {
			progress.Errors = append(progress.Errors, fmt.Sprintf("%s: %s", role, err))
		}
	}
	if running := w.reader.Load(); running != nil && running.IsBeginningGeneration() && slot != nil && slot.OldestWriter != "" {
		addError("reader", fmt.Errorf("its new slot waits for the end of %s", slot.OldestWriter))
	}
	addError("reader", w.readerWorker.getError())
	addError("applier", w.applierWorker.getError())
	addError("deleter", w.deleterWorker.getError())
	addError("verifier", w.verifierWorker.getError())
	if reader := w.reader.Load(); reader != nil {
		lastDelivery := w.lastDelivery.Load()
		if stream := reader.GetProgress(); stream != nil {
			if _, hasProgressed := lastDelivery.compareWithReader(reader); !hasProgressed {
				stream.Lag = max(stream.Lag, time.Since(lastDelivery.time))
			}
			progress.Reader = encodeReaderProgress(stream)
			progress.Reader.ReadBytes = w.readBytes.Load()
		} else {
			progress.ReaderDowntimeNanoseconds = int64(time.Since(lastDelivery.time))
		}
	}
	if applier := w.applier.Load(); applier != nil {
		if load := applier.GetProgress(); load != nil {
			progress.IsApplierRunning, progress.CopiedBytes = true, load.CopiedBytes
			progress.PendingDdlCount = int32(load.PendingDDLCount) //nolint:gosec // A statement count is small.
			progress.ParkedRanges = load.ParkedRanges
			addError("schema", load.DDLError)
			addError("applier", load.FetchError)
		}
	}
	if sessionWait := w.sessionWait.Load(); sessionWait != nil {
		progress.Errors = append(progress.Errors, *sessionWait)
	}
	for _, cause := range w.blockers.ListErrors() {
		progress.Errors = append(progress.Errors, cause.Error())
	}
	if server := cmp.Or(w.backfillScan.server.Load(), w.verificationScan.server.Load()); server != nil {
		progress.ScannedRole = server.GetRole()
	}
	return progress
}

func encodeReaderProgress(stream *reader.Progress) *moverpb.ReaderProgress {
	encoded := &moverpb.ReaderProgress{
		Generation: stream.Generation, Stage: int32(stream.Stage), LagNanoseconds: int64(stream.Lag),
		RetainedWalBytes: stream.RetainedWALBytes, SpooledBytes: stream.SpooledBytes, HasUnopenedStream: stream.HasUnopenedStream,
		WriteRate: stream.WriteRate, ApplyRate: stream.ApplyRate, InboxChangeCount: stream.InboxChangeCount,
		DivergenceReason: stream.DivergenceReason,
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
	barrier := walpos.LSN(request.GetBarrier())
	if barrier == 0 {
		if barrier, err = workers.servers.EmitBarrier(ctx); err != nil {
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
