package mover

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/datapath/backfill"
	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/datapath/verify"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A scan is a backfill or a verification's pass over one shard. The agent of the shard's primary
// chooses the server, and the agent on that server's host reads it, so the rows cross the network once.

const (
	scanReportInterval = 200 * time.Millisecond
	// scanReportTimeout is the silence after which another agent's scan is given up.
	scanReportTimeout = 3 * time.Second
)

// scanJob is one attempt at a scan, on one server.
type scanJob struct {
	run func(context.Context, []*bulkread.Session) error
	// getProgress sets only the byte counts.
	getProgress func() *moverpb.ScanProgress
	// findExtraHost is bulkread.ScanPool.FindExtraHost, or nil for a job that reads one server.
	findExtraHost func() string
}

// scanTracker describes one kind of scan of one shard.
type scanTracker struct {
	// server is nil unless a scan is running.
	server   atomic.Pointer[bulkread.Server]
	progress atomic.Pointer[moverpb.ScanProgress]
}

// getScanProgress returns the rates of the backfill's host, and the sizes of the verification.
func (w *shardWorkers) getScanProgress() *moverpb.ScanProgress {
	copied, verified := w.backfillScan.progress.Load(), w.verificationScan.progress.Load()
	return &moverpb.ScanProgress{
		Host: copied.GetHost(), PacedBytesPerSecond: copied.GetPacedBytesPerSecond(), PacerWaitShare: copied.GetPacerWaitShare(),
		TotalBytes: verified.GetTotalBytes(), ScannedBytes: verified.GetScannedBytes(), SlowestDestination: copied.GetSlowestDestination(),
	}
}

func (a *shardAccess) createBackfillJob(generation int64, isKeyless bool) (*scanJob, error) {
	schema, err := a.getSchema()
	if err != nil {
		return nil, err
	}
	copier := &backfill.Copier{
		Schema: schema, Budget: a.mover.scanBudget, Pacer: &backfillPacer{access: a, isForward: schema.IsForward()}, Logger: a.logger,
		Sender: &shuffle.Sender{
			Client: a.mover.Shuffle, Source: a.shard, Destinations: schema.PeerLayout.Shards, Term: a.term, Generation: generation,
		},
	}
	tables := slices.DeleteFunc(slices.Clone(schema.Tables), func(table *change.Table) bool { return table.IsKeyless() != isKeyless })
	return &scanJob{
		run: func(ctx context.Context, sessions []*bulkread.Session) error {
			return copier.CopyTables(ctx, sessions, tables)
		},
		getProgress: func() *moverpb.ScanProgress {
			return &moverpb.ScanProgress{
				ReadBytes: copier.ReadBytes.Load(), RemainingCost: copier.EstimateRemainingBytes(), SlowestDestination: copier.FindSlowestDestination(),
			}
		},
	}, nil
}

func (a *shardAccess) createScanJob(ctx context.Context, request *moverpb.ScanRequest) (*scanJob, error) {
	if request.GetVerificationId() == 0 {
		return a.createBackfillJob(request.GetGeneration(), false)
	}
	verifier, err := a.createVerifier(ctx, request.GetVerificationId())
	// The throttle does not know the machines of attached standbys, and those can serve reads.
	scanner := &verify.Scanner{Verifier: verifier, UsesSecondStandby: a.group.Attachment == nil}
	return &scanJob{run: scanner.ScanTables, findExtraHost: scanner.FindExtraHost, getProgress: func() *moverpb.ScanProgress {
		totalBytes, scannedBytes := scanner.TotalBytes.Load(), scanner.ScannedBytes.Load()
		return &moverpb.ScanProgress{
			TotalBytes: totalBytes, ScannedBytes: scannedBytes, RemainingCost: (totalBytes - scannedBytes) / scanCostDivisor,
		}
	}}, err
}

// runScanHere opens sessions on server, and runs the job of request with them.
func (a *shardAccess) runScanHere(ctx context.Context, request *moverpb.ScanRequest, server bulkread.Server,
	report func(*moverpb.ScanProgress),
) error {
	job, err := a.createScanJob(ctx, request)
	if err != nil {
		return err
	}
	return a.mover.runScanJob(job, report, func() error {
		sessions, err := a.servers.OpenScanSessions(ctx, server)
		if err != nil {
			return err
		}
		defer bulkread.CloseSessions(ctx, sessions...)
		return job.run(ctx, sessions)
	})
}

// runScanJob calls run, and reports the progress of job at intervals and at its end.
func (m *Mover) runScanJob(job *scanJob, report func(*moverpb.ScanProgress), run func() error) (err error) {
	m.scanJobs.Store(job, nil)
	defer m.scanJobs.Delete(job)
	result := make(chan error, 1)
	go func() { result <- run() }()
	for isRunning := true; isRunning; {
		select {
		case err = <-result:
			isRunning = false
		case <-time.After(scanReportInterval):
		}
		progress, usage := job.getProgress(), m.pacerMeter.MeasureUsage(time.Now())
		progress.Host, progress.PacedBytesPerSecond, progress.PacerWaitShare = m.Host, usage.BytesPerSecond, usage.WaitShare
		report(progress)
	}
	return err
}

// RunScan runs a scan of a standby for the agent of its primary.
func (s *moverServer) RunScan(request *moverpb.ScanRequest, stream moverpb.Mover_RunScanServer) error {
	ctx := stream.Context()
	state, err := s.mover.Shuffle.View.WaitUntil(ctx, func(state *shardmap.State) bool {
		group := state.Groups[request.GetShard()]
		return state.Map != nil && state.Map.Epoch >= request.GetEpoch() && group != nil && group.Term >= request.GetTerm()
	})
	if err != nil {
		return err
	}
	if group := state.Groups[request.GetShard()]; group.Term != request.GetTerm() || !group.HasPrimary() ||
		!state.Map.Move.IsFencedByRange() || state.Map.Move.Target.ID != int(request.GetLayoutId()) {
		return fmt.Errorf("term %d of shard %s, or its move, has ended", request.GetTerm(), request.GetShard())
	}
	access := newShardAccess(s.mover, state, request.GetShard())
	defer access.close()
	standby := access.describeServer(request.GetAddress(), s.mover.Host, true)
	// A failed send ends ctx.
	err = access.runScanHere(ctx, request, standby, func(progress *moverpb.ScanProgress) { _ = stream.Send(progress) })
	if errors.Is(err, bulkread.ErrRewritten) {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return err
}

// runScan completes the scan of request, on as many servers as that takes.
func (w *shardWorkers) runScan(ctx context.Context, tracker *scanTracker, request *moverpb.ScanRequest) error {
	m := w.mover
	request.Shard, request.Term, request.LayoutId = w.shard, w.term, int64(w.primary.layoutID)
	return w.servers.RunScan(ctx, func(ctx context.Context, server bulkread.Server) error {
		request.Epoch, request.Address = m.Shuffle.View.GetState().Map.Epoch, server.Address
		return w.trackScan(tracker, server, func(report func(*moverpb.ScanProgress)) error {
			if server.Host == m.Host {
				return w.runScanHere(ctx, request, server, report)
			}
			return m.delegateScan(ctx, server.Host, request, report)
		})
	})
}

// trackScan calls run, and makes what it reports a part of the shard's progress.
func (w *shardWorkers) trackScan(tracker *scanTracker, server bulkread.Server, run func(report func(*moverpb.ScanProgress)) error) error {
	tracker.server.Store(&server)
	defer tracker.server.CompareAndSwap(&server, nil)
	var readBytes int64
	return run(func(progress *moverpb.ScanProgress) {
		w.readBytes.Add(progress.GetReadBytes() - readBytes)
		readBytes = progress.GetReadBytes()
		tracker.progress.Store(progress)
	})
}

func (m *Mover) delegateScan(ctx context.Context, host string, request *moverpb.ScanRequest, report func(*moverpb.ScanProgress)) error {
	agent := m.Shuffle.View.GetState().Hosts[host]
	if agent == nil {
		return fmt.Errorf("host %s was removed", host)
	}
	connection, err := m.Shuffle.Dialer.GetConnection(agent.FormatAgentAddress())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(scanReportTimeout, func() {
		cancel(fmt.Errorf("the agent of host %s does not report: %w", host, context.DeadlineExceeded))
	})
	defer silence.Stop()
	stream, err := moverpb.NewMoverClient(connection).RunScan(ctx, request)
	for err == nil {
		var progress *moverpb.ScanProgress
		if progress, err = stream.Recv(); err == nil {
			silence.Reset(scanReportTimeout)
			report(progress)
		}
	}
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case status.Code(err) == codes.DeadlineExceeded:
		return fmt.Errorf("host %s: %s: %w", host, strings.TrimSuffix(status.Convert(err).Message(), ": "+context.DeadlineExceeded.Error()),
			context.DeadlineExceeded)
	case status.Code(err) == codes.FailedPrecondition:
		return fmt.Errorf("%w (%s)", bulkread.ErrRewritten, status.Convert(err).Message())
	}
	return fmt.Errorf("host %s: %s", host, status.Convert(err).Message())
}

// CopyKeyedTables implements reader.Backfill.
func (w *shardWorkers) CopyKeyedTables(ctx context.Context, generation int64) error {
	return w.runScan(ctx, &w.backfillScan, &moverpb.ScanRequest{Generation: generation})
}

// CopyKeylessTables implements reader.Backfill.
func (w *shardWorkers) CopyKeylessTables(ctx context.Context, generation int64, session *bulkread.Session) error {
	job, err := w.createBackfillJob(generation, true)
	if err != nil {
		return err
	}
	return w.trackScan(&w.backfillScan, session.Server, func(report func(*moverpb.ScanProgress)) error {
		return w.mover.runScanJob(job, report, func() error { return job.run(ctx, []*bulkread.Session{session}) })
	})
}
