package simulation

import (
	"context"
	"errors"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

var (
	errConnectionLost = errors.New("the server is not running as a primary")
	errWrongShard     = errors.New("the shard does not serve the range")
)

// walRecord is immutable. The records of a shard form a tree, which branches where replicas diverge.
type walRecord struct {
	shardmap.WALPosition
	previous *walRecord
	// database is the shard's content after the record.
	database database
}

// hasAncestor reports whether the WAL that ends at r includes ancestor.
func (r *walRecord) hasAncestor(ancestor *walRecord) bool {
	for r.LSN > ancestor.LSN {
		r = r.previous
	}
	return r == ancestor
}

// disk is a data directory.
type disk struct {
	// wal is nil if the disk is empty.
	wal *walRecord
	// id changes with a reboot and with a replacement of the data.
	id                       string
	isRewinding, wasPromoted bool
}

func (d *disk) hasCompleteData() bool { return d.wal != nil && !d.isRewinding }

// host is a machine with one replica.
type host struct {
	machine
	shard *shard
	index int
	disk  disk
	// isDiskSlow delays the WAL that the host receives as a standby.
	isDiskSlow bool
	// server and agent are nil while they do not run.
	server *server
	agent  *agent
	// crashCount is the number of servers that faults have killed.
	crashCount int
	crashed    condition
}

type shard struct {
	name string
	// isNew is true in the target layout.
	isNew bool
	hosts []*host
	// lastAcknowledged is the newest record that a quorum has confirmed to its primary, lastPrimary.
	lastAcknowledged *walRecord
	lastPrimary      *server
	// leaseEndTime is the latest time until which a router can trust lastPrimary.
	leaseEndTime time.Time
	// writeLSNs has the last acknowledged write of each range, and appliedLSNs the position of the stream from each source.
	writeLSNs   map[int]uint64
	appliedLSNs map[*shard]uint64
}

// server is one run of a postmaster. A standby replays the WAL as it arrives.
type server struct {
	host      *host
	isPrimary bool
	isStopped bool
	// upstream is the primary that a standby streams from until stopReceiver is called, or nil.
	upstream     *server
	stopReceiver context.CancelFunc
	// confirmed is the last record of a primary that a standby has reported, or the start of its timeline.
	confirmed *walRecord
	locks     []*lock
	// walWritten and changed are signaled after a new record, and after any other change.
	walWritten, changed condition
}

func (s *server) isServing() bool { return s != nil && s.isPrimary && !s.isStopped }

func (s *server) getDatabase() *database { return &s.host.disk.wal.database }

func (s *server) detachStandby() {
	if s.upstream != nil {
		s.stopReceiver()
		s.upstream = nil
	}
}

func (c *cluster) killServer(h *host) {
	if killed := h.server; killed != nil {
		killed.detachStandby()
		killed.isStopped, h.server = true, nil
		c.signalWaiters(&killed.changed)
	}
}

// attachStandby starts the stream from primary, whose WAL must include that of standby.
func (c *cluster) attachStandby(standby, primary *server) {
	standby.detachStandby()
	var ctx context.Context
	ctx, standby.stopReceiver = context.WithCancel(c.runCtx) //nolint:gosec // detachStandby cancels it.
	standby.upstream = primary
	c.startTask(ctx, func() {
		for !primary.isStopped {
			sent := primary.host.disk.wal
			c.transferMessage(&primary.host.machine, &standby.host.machine)
			if standby.host.isDiskSlow {
				c.sleepBetween(20, 300)
			}
			standby.host.disk.wal = sent
			c.transferMessage(&standby.host.machine, &primary.host.machine)
			if sent.LSN > primary.confirmed.LSN {
				primary.confirmed = sent
				c.signalWaiters(&primary.changed)
			}
			c.waitUntil(func() bool { return primary.host.disk.wal != sent }, &primary.walWritten)
		}
	})
}

// commitChange writes a record in which change has been applied to a shallow copy of the database, and waits for a standby.
func (c *cluster) commitChange(primary *server, change func(*database)) error {
	if !primary.isServing() {
		return errConnectionLost
	}
	previous, startTime := primary.host.disk.wal, time.Now()
	record := &walRecord{WALPosition: previous.WALPosition, previous: previous, database: previous.database}
	record.LSN++
	change(&record.database)
	primary.host.disk.wal = record
	c.signalWaiters(&primary.walWritten)
	c.waitUntil(func() bool { return primary.isStopped || primary.confirmed.LSN >= record.LSN }, &primary.changed)
	if primary.isStopped {
		return errConnectionLost
	}
	c.checkAcknowledgement(primary, record, startTime)
	return nil
}

// findPrimary returns the server that state names as the primary of shardName, or nil. It may have been deposed.
func (c *cluster) findPrimary(state *shardmap.State, shardName string) *server {
	if group := state.Groups[shardName]; group.HasPrimary() {
		return c.shards[shardName].hosts[group.PrimaryIndex].server
	}
	return nil
}

// connection leads from a process to one primary. Its first request selects the server.
type connection struct {
	*process
	// key is as in callTask.
	key    string
	host   *host
	server *server
}

func (p *process) connectToPrimary(group *shardmap.Group, purpose string) *connection {
	return &connection{process: p, key: p.machine.name + " " + purpose + " " + group.Name, host: p.shards[group.Name].hosts[group.PrimaryIndex]}
}

// sendRequest runs handle on the server, between a request and its reply.
func (c *connection) sendRequest(handle func(*server) error) error {
	c.transferMessage(c.machine, &c.host.machine)
	if c.server == nil {
		c.server = c.host.server
	}
	err := errConnectionLost
	if c.server.isServing() {
		err = handle(c.server)
	}
	c.transferMessage(&c.host.machine, c.machine)
	return err
}

// queryServer is sendRequest for a goroutine.
func queryServer[Result any](ctx context.Context, c *connection, handle func(*server) (Result, error)) (Result, error) {
	return callTask(ctx, c.scheduler, c.key, func() (result Result, err error) {
		err = c.sendRequest(func(primary *server) error {
			result, err = handle(primary)
			return err
		})
		return result, err
	})
}

// executeOnServer is queryServer without a result.
func (c *connection) executeOnServer(ctx context.Context, handle func(*server) error) error {
	_, err := queryServer(ctx, c, func(primary *server) (struct{}, error) { return struct{}{}, handle(primary) })
	return err
}

// runOnPrimary is shardconn.Primaries.RunOnShard.
func (p *process) runOnPrimary(ctx context.Context, shardName, purpose string, run func(context.Context, *connection) error) error {
	group := p.view.GetState().Groups[shardName]
	return p.view.RunInTerms(ctx, []*shardmap.Group{group}, func(ctx context.Context) error {
		return run(ctx, p.connectToPrimary(group, purpose))
	})
}
