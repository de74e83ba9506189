package router

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
)

// A session is stalled while it waits for its client: in an idle transaction, in a COPY, or because the client does not read.
// That is allowed for any time, unless other requests wait for what it holds. Stalled sessions then keep two thirds of
// a shard's connections, and an eighth of the memory. Those that stalled first keep their connections, so that
// slow transactions finish however many more begin. See journal/decisions/stalled-clients.md.

const (
	stallScanInterval = 250 * time.Millisecond
	// minStallScanCount is the number of scans, 5 s, from which a wait for the client is a stall.
	minStallScanCount = 20
	// The values of a clientWait other than a scan number.
	notWaiting, waitTerminated = 0, -1
)

var errStalled = pgwire.NewError(codeAdminShutdown,
	"terminating connection because it was idle or did not read for 5 s while other clients waited for its connections or memory").
	AddHint("The open transaction had no effect. Read results promptly, and keep fewer transactions open.")

// clientWait has the scan number at which the running Read or Write began.
type clientWait struct{ atomic.Int64 }

// monitoredConn is a client's connection whose waits the router can see and terminate.
type monitoredConn struct {
	net.Conn
	// scanNumber is positive.
	scanNumber  *atomic.Int64
	read, write clientWait
}

func (c *monitoredConn) Read(buffer []byte) (int, error) {
	if start := c.scanNumber.Load(); c.read.CompareAndSwap(notWaiting, start) {
		if byteCount, err := c.Conn.Read(buffer); c.read.CompareAndSwap(start, notWaiting) {
			return byteCount, err
		}
	}
	return 0, errStalled
}

// Write needs no result of the wait, because its termination closes the connection.
func (c *monitoredConn) Write(buffer []byte) (int, error) {
	c.write.Store(c.scanNumber.Load())
	defer c.write.Store(notWaiting)
	return c.Conn.Write(buffer)
}

// stall is a wait of session that began at scan number start.
type stall struct {
	session *session
	wait    *clientWait
	start   int64
}

// terminateSession ends the session, unless the wait has ended.
func (s stall) terminateSession() {
	if !s.wait.CompareAndSwap(s.start, waitTerminated) {
		return
	}
	conn := &s.session.client.socket
	s.session.router.Logger.Warn("terminating a stalled session", "user", s.session.shards.user, "client", conn.RemoteAddr())
	// These calls fail only if the session has ended.
	if s.wait == &conn.write {
		_ = conn.Close()
		return
	}
	_ = conn.SetWriteDeadline(time.Now().Add(stallScanInterval))
	_ = conn.SetReadDeadline(time.Now())
}

func (r *router) runStallScans(ctx context.Context) {
	for timeutil.Sleep(ctx, stallScanInterval) == nil {
		latestStart := r.stallScanNumber.Add(1) - minStallScanCount
		contended := r.pool.ListContended()
		_, memoryWaiterCount := r.plans.budget.GetUsage()
		if len(contended) == 0 && memoryWaiterCount == 0 {
			continue
		}
		stalls := listStalls(r.listSessions(), latestStart)
		for _, key := range contended {
			for _, excess := range selectExcessStalls(stalls, key, r.pool.GetConnectionLimit(key)) {
				excess.terminateSession()
			}
		}
		if memoryWaiterCount > 0 {
			for _, excess := range selectMemoryHolders(stalls, r.MemoryBudgetBytes/2/8) {
				excess.terminateSession()
			}
		}
	}
}

// selectMemoryHolders returns the stalls whose memory does not fit into keptBytes.
func selectMemoryHolders(stalls []stall, keptBytes int) (excess []stall) {
	for _, holder := range stalls {
		if byteCount := holder.session.client.memory.account.GetAcquiredBytes(); byteCount > keptBytes {
			excess = append(excess, holder)
		} else {
			keptBytes -= byteCount
		}
	}
	return excess
}

// listStalls returns the sessions that have waited since scan number latestStart, longest first.
func listStalls(sessions []*session, latestStart int64) (stalls []stall) {
	for _, s := range sessions {
		for _, wait := range []*clientWait{&s.client.socket.write, &s.client.socket.read} {
			if start := wait.Load(); start > notWaiting && start <= latestStart {
				stalls = append(stalls, stall{s, wait, start})
				break
			}
		}
	}
	slices.SortFunc(stalls, func(a, b stall) int {
		return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.session.processID, b.session.processID))
	})
	return stalls
}

// selectExcessStalls returns the holders of a connection of key beyond their share of connectionLimit.
func selectExcessStalls(stalls []stall, key pool.Key, connectionLimit int) []stall {
	holders := slices.DeleteFunc(slices.Clone(stalls), func(candidate stall) bool {
		s := candidate.session
		s.request.mutex.Lock()
		defer s.request.mutex.Unlock()
		return !slices.ContainsFunc(s.request.participants, func(p *participant) bool { return p.connection.UsesSharedSlot(key) })
	})
	return holders[min(len(holders), connectionLimit-connectionLimit/3):]
}
