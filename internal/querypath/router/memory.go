package router

import (
	"context"
	"sync"
	"weak"

	"github.com/pgrekey/pgrekey/internal/base/memory"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// Half of Options.MemoryBudgetBytes is the planner's, and the other half is for the sessions' messages, results and prepared
// statements. A session can wait for the planner, but the planner waits for no session. See journal/decisions/router-memory.md.

// The ratios of the peak memory that data causes to its size.
const (
	// A text is also divided among shards, with the routing state of each row.
	textCopyCount  = 12
	valueCopyCount = 3
	// A COPY reads one batch while it encodes another.
	batchCopyCount = 4
)

const (
	statementBaseBytes = 512
	parameterBytes     = 16
	valueHeaderBytes   = 32
	// memoryWaitFactor times Options.HoldTimeout limits a wait for memory, because large requests run one after another.
	memoryWaitFactor = 6
)

// sessionMemory has the reservations of a session, other than those of its portals and participants.
type sessionMemory struct {
	account memory.Account
	// message is the client's current message, and output the part of a reply that cannot be streamed.
	message, output memory.Reservation
}

// reserveBytes makes reservation cover byteCount bytes, or returns an error for the client.
func (m *sessionMemory) reserveBytes(ctx context.Context, reservation *memory.Reservation, byteCount int) error {
	err := m.account.Reserve(ctx, reservation, byteCount)
	if refusal := sqlroute.ConvertMemoryError(err); refusal != nil {
		return refusal
	}
	return err
}

// AdmitMessage implements pgwire.Admitter for a shard's messages.
func (p *participant) AdmitMessage(_ byte, byteCount int) error {
	return p.shards.memory.reserveBytes(p.shards.request.ctx, &p.replyMemory, valueCopyCount*byteCount)
}

// planLedger retains the memory of each plan once, however many prepared statements share it.
type planLedger struct {
	budget *memory.Budget

	mutex     sync.Mutex
	useCounts map[weak.Pointer[sqlroute.Plan]]int
}

// planCharge is what one prepared statement has from a planLedger. The zero value is nothing.
type planCharge struct {
	// plan is weak, because the charge outlasts the replacement of the plan.
	plan                      weak.Pointer[sqlroute.Plan]
	planBytes, statementBytes int
}

func (l *planLedger) addCharge(charge planCharge) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	byteCount := charge.statementBytes
	if l.useCounts[charge.plan] == 0 {
		byteCount += charge.planBytes
	}
	if err := l.budget.Retain(byteCount); err != nil {
		return sqlroute.ConvertMemoryError(err)
	}
	l.useCounts[charge.plan]++
	return nil
}

func (l *planLedger) removeCharge(charge planCharge) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	byteCount := charge.statementBytes
	l.useCounts[charge.plan]--
	if l.useCounts[charge.plan] == 0 {
		delete(l.useCounts, charge.plan)
		byteCount += charge.planBytes
	}
	l.budget.ReleaseRetained(byteCount)
}

// preparedStatements has the statements of one session.
type preparedStatements struct {
	ledger *planLedger
	byName map[string]*statement

	// mutex and isIdle lend byName to runStalePlanScans.
	mutex  sync.Mutex
	isIdle bool
	// checkedSerial is the router.schemaSerial at the last dropStalePlans.
	checkedSerial int64
}

// addStatement requires that name is unused. A small unnamed statement costs nothing, since a session has only one.
func (p *preparedStatements) addStatement(name string, added *statement) error {
	charge := planCharge{planBytes: added.plan.EstimateBytes(), statementBytes: statementBaseBytes + len(name) + len(added.rowDescription)}
	charge.statementBytes += parameterBytes * added.parameterCount
	if name != "" || charge.planBytes+charge.statementBytes > memory.AllowanceBytes {
		charge.plan = weak.Make(added.plan)
		if err := p.ledger.addCharge(charge); err != nil {
			return err
		}
		added.charge = charge
	}
	p.byName[name] = added
	return nil
}

func (p *preparedStatements) removeStatement(name string) {
	if removed := p.byName[name]; removed != nil && removed.charge.statementBytes > 0 {
		p.ledger.removeCharge(removed.charge)
	}
	delete(p.byName, name)
}

func (p *preparedStatements) removeNamedStatements() {
	for name := range p.byName {
		if name != "" {
			p.removeStatement(name)
		}
	}
}

func (p *preparedStatements) findStatement(name []byte) (*statement, error) {
	if found := p.byName[string(name)]; found != nil {
		return found, nil
	}
	if len(name) == 0 {
		return nil, pgwire.NewError(codeUndefinedStatement, "unnamed prepared statement does not exist")
	}
	return nil, pgwire.NewError(codeUndefinedStatement, "prepared statement %q does not exist", name)
}
