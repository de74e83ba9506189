package pool

import (
	"fmt"
	"maps"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// For a switchover, the pool drains the primary: it refuses new work, lets the holders of connections finish, and
// then disconnects. The primary's agent waits for that, so it needs no list of the routers and no message from them.

// The values of server.drainState.
const (
	serverOpen = iota
	// serverDraining admits only a Request with IsInTransaction.
	serverDraining
	// serverClosing admits nothing.
	serverClosing
)

const drainPollInterval = time.Millisecond

// switchoverHold is the pool's part in one shardmap.Switchover.
type switchoverHold struct {
	switchoverID string
	deadline     time.Time
}

func newSwitchoverError(shard string) error {
	return fmt.Errorf("%w: shard %s is switching its primary", ErrUnavailable, shard)
}

// checkAdmission returns an error if the server is being drained of such requests.
func (s *server) checkAdmission(request Request) error {
	if state := s.drainState.Load(); state == serverClosing || state == serverDraining && !request.IsInTransaction {
		return newSwitchoverError(s.shard)
	}
	return nil
}

// isHeld reports whether no server of shard may be created. It requires mutex.
func (p *Pool) isHeld(state *shardmap.State, shard string) bool {
	hold, exists := p.holds[shard]
	return exists && hold.switchoverID == state.Groups[shard].GetSwitchoverID() && time.Now().Before(hold.deadline)
}

// startDrains starts one drain for each new switchover.
func (p *Pool) startDrains() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := p.options.View.GetState()
	maps.DeleteFunc(p.holds, func(shard string, hold switchoverHold) bool {
		return hold.switchoverID != state.Groups[shard].GetSwitchoverID()
	})
	for shard, group := range state.Groups {
		if switchoverID := group.GetSwitchoverID(); switchoverID != p.holds[shard].switchoverID {
			p.holds[shard] = switchoverHold{switchoverID: switchoverID, deadline: time.Now().Add(shardmap.SwitchoverHoldTimeout)}
			if server := p.servers[shard]; server != nil {
				go p.drainServer(server)
			}
		}
	}
}

func (p *Pool) drainServer(drained *server) {
	for !p.advanceDrain(drained) && timeutil.Sleep(drained.ctx, drainPollInterval) == nil { //nolint:revive // The condition does the work.
	}
}

// advanceDrain closes drained if it is unused, or reopens it if the hold has ended. It reports whether it did either.
func (p *Pool) advanceDrain(drained *server) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if drained.ctx.Err() != nil {
		return true
	}
	if !p.isHeld(p.options.View.GetState(), drained.shard) {
		drained.drainState.Store(serverOpen)
		return true
	}
	// A request checks the state after it has taken its slot, so it either is counted or is refused.
	// The first check keeps serverClosing from refusing the transactions that the drain waits for.
	for _, state := range []int32{serverDraining, serverClosing} {
		if drained.drainState.Store(state); p.isServerInUse(drained) {
			drained.drainState.Store(serverDraining)
			return false
		}
	}
	drained.cancel(newSwitchoverError(drained.shard))
	delete(p.servers, drained.shard)
	p.deleteClosedRolePools()
	return true
}

// isServerInUse requires mutex.
func (p *Pool) isServerInUse(checked *server) bool {
	for _, rolePool := range p.rolePools {
		if rolePool.server != checked {
			continue
		}
		dedicatedCount, _ := rolePool.dedicatedAdmission.countSlots(0)
		if usedCount, _ := rolePool.admission.countSlots(0); usedCount+dedicatedCount > 0 {
			return true
		}
	}
	return false
}
