package replica

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/replicastep"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
)

// walReceiver appends the primary's WAL to the pg_wal of a detached standby. PostgreSQL
// starts its own receiver only after it has replayed all of pg_wal, and its slot would stall until then.
type walReceiver struct {
	cancel context.CancelFunc
	task   sync.WaitGroup
	// stream is nil until the primary has answered.
	stream atomic.Pointer[physical.Receiver]
}

func (w *walReceiver) reportReplay(replayLSN uint64) {
	if stream := w.stream.Load(); stream != nil {
		stream.ReplayLSN.Store(replayLSN)
	}
}

// walFetcher writes WAL to pg_wal while PostgreSQL's own receiver cannot.
type walFetcher struct {
	logger     *slog.Logger
	self       *groupMember
	files      *dataFiles
	timelines  *historyFiles
	supervisor *supervisor
	disk       *diskIdentity
	slots      *slotKeeper
	// receiver is nil between two reconciliations.
	receiver *walReceiver
}

// receiveDuringReplay starts a walReceiver if pg_wal ends on the primary's timeline.
// It acknowledges no commit, because only the replay proves that pg_wal has no gap.
func (f *walFetcher) receiveDuringReplay(ctx context.Context, group *shardmap.Group) error {
	if f.receiver != nil || !group.HasPrimary() || !f.timelines.hasHistoryFile(group.TimelineStart.Timeline) {
		return nil
	}
	lastSegment := f.files.getDataDirectory().FindLastSegment()
	if lastSegment.Timeline != group.TimelineStart.Timeline {
		return nil
	}
	// The receiver's writes would hide a restore of that segment.
	if err := f.disk.invalidateRestoredDisk(shardmap.WALPosition{Timeline: lastSegment.Timeline, LSN: lastSegment.LSN + 1}); err != nil {
		return err
	}
	f.startReceiver(ctx, group, lastSegment, false)
	return nil
}

// startReceiver receives the WAL after end until stopReceiver is called.
func (f *walFetcher) startReceiver(ctx context.Context, group *shardmap.Group, end physical.Position, isSynchronous bool) {
	receiver, source := &walReceiver{}, f.self.buildWALSource(f.self.buildConnConfig(group.GetPrimary()), isSynchronous)
	ctx, receiver.cancel = context.WithCancel(ctx)
	f.receiver, f.supervisor.server.hasUnreportedWAL = receiver, true
	receiver.task.Go(func() {
		for ctx.Err() == nil {
			history, err := f.prepareStream(ctx, source.Config, group.TimelineStart.Timeline)
			if err == nil {
				receiver.stream.CompareAndSwap(nil, physical.NewReceiver(source, f.files.getDataDirectory(), history, end))
				err = receiver.stream.Load().Receive(ctx)
			}
			if timeutil.Sleep(ctx, replicastep.CheckInterval) == nil {
				f.logger.Warn("cannot receive WAL during the replay; retrying", "error", err)
			}
		}
	})
}

func (f *walFetcher) stopReceiver() {
	if f.receiver != nil {
		f.receiver.cancel()
		f.receiver.task.Wait()
		f.receiver = nil
	}
}

// prepareStream prepares this replica's slot on the primary of timeline, and returns that timeline's history.
func (f *walFetcher) prepareStream(ctx context.Context, connConfig *pgx.ConnConfig, timeline uint32) (*physical.History, error) {
	primary, err := pgx.ConnectConfig(ctx, connConfig)
	if err != nil {
		return nil, err
	}
	defer primary.Close(ctx)
	if _, err := readPrimaryLSN(ctx, primary, timeline); err != nil {
		return nil, err
	}
	if err := f.slots.prepareSlot(ctx, primary, timeline); err != nil {
		return nil, err
	}
	return physical.ReadHistory(ctx, primary, timeline)
}

// redirectRestore lets a base backup that is still replaying follow a new primary, so that receiveDuringReplay applies to it.
// Such a copy has acknowledged nothing after its recovery point, so it can skip the former primary's WAL after the fork.
func (f *walFetcher) redirectRestore(ctx context.Context, group *shardmap.Group) error {
	if !f.files.hasMarker(restoringMarker) || f.timelines.hasHistoryFile(group.TimelineStart.Timeline) {
		return nil
	}
	source, directory := f.self.buildWALSource(f.self.buildConnConfig(group.GetPrimary()), false), f.files.getDataDirectory()
	history, err := f.prepareStream(ctx, source.Config, group.TimelineStart.Timeline)
	if err != nil {
		return err
	}
	if err := f.supervisor.killServer(); err != nil {
		return err
	}
	lastSegment := directory.FindLastSegment()
	recoveryPoint, err := directory.ReadRecoveryPoint()
	if err != nil || !history.Contains(recoveryPoint) || !history.Contains(physical.Position{Timeline: lastSegment.Timeline}) {
		return f.files.setMarker(restoringMarker, false) // It is repaired like any other standby.
	}
	receiver := physical.NewReceiver(source, directory, history, lastSegment)
	receiver.EndLSN.Store(history.GetStartLSN() + 1)
	return receiver.Receive(ctx)
}

// fetchWAL appends to the detached standby's WAL, which ends at position, all that the voter at sourceIndex has received.
func (f *walFetcher) fetchWAL(ctx context.Context, group *shardmap.Group, position shardmap.WALPosition, sourceIndex int) error {
	conn, err := f.supervisor.getConnection(ctx)
	if err != nil {
		return err
	}
	history, err := physical.ReadHistory(ctx, conn, position.Timeline)
	if err != nil {
		return err
	}
	source := physical.Source{Config: f.self.buildConnConfig(group.Replicas[sourceIndex]), ApplicationName: "pgrekey"}
	receiver := physical.NewReceiver(source, f.files.getDataDirectory(), history, physical.Position(position))
	receiver.EndLSN.Store(group.Election.Votes[sourceIndex].ReceivedLSN)
	f.supervisor.server.detachedVote, f.supervisor.server.hasUnreportedWAL = nil, true
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout) // The next reconciliation continues.
	defer cancel()
	return receiver.Receive(ctx)
}
