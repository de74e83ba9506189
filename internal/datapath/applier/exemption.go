package applier

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/shard/exemption"
)

// exempter replaces the constraints that refuse replicated rows.
type exempter struct {
	Options
	// mutex serializes exemptConstraints. exemptionCount is the number of its calls that replaced a constraint.
	mutex          sync.Mutex
	exemptionCount atomic.Int64
}

// commitWithExemptions calls commit, which runs one transaction in s, until no constraint refuses a row that its source has committed.
func (e *exempter) commitWithExemptions(ctx context.Context, s *session, commit func() error) error {
	for {
		exemptionCount := e.exemptionCount.Load()
		writeErr := commit()
		if !exemption.CanResolve(writeErr) {
			return writeErr
		}
		if _, err := s.conn.Exec(ctx, "ROLLBACK"); err != nil {
			return err
		}
		// The tail and the loader can fail on the same constraint, and then only one of them replaces it.
		if err := e.exemptConstraints(ctx, writeErr); err != nil || e.exemptionCount.Load() == exemptionCount {
			return errors.Join(writeErr, err)
		}
	}
}

// exemptConstraints opens its own session, because that of the schemaBuilder can be building an index.
func (e *exempter) exemptConstraints(ctx context.Context, writeErr error) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	s, err := e.openAdminSession(ctx)
	if err != nil {
		return err
	}
	defer closeSessions(ctx, s)
	names, err := exemption.ExemptConstraints(ctx, s.conn, writeErr)
	if len(names) > 0 {
		e.exemptionCount.Add(1)
		e.Logger.Warn("replicated rows are exempt from constraints until the move ends", "constraints", names, "error", writeErr)
	}
	return err
}

func listTableIndexes(changes []*change.NetChange) []int {
	tableIndexes := make([]int, len(changes))
	for index, net := range changes {
		tableIndexes[index] = net.TableIndex
	}
	return tableIndexes
}

// wrapWriteError attributes err to the tables at tableIndexes, which it may reorder. It returns nil if err is nil.
func wrapWriteError(schema *change.Schema, err error, tableIndexes ...int) error {
	if err == nil {
		return nil
	}
	failedWrite := &exemption.WriteError{Err: err}
	slices.Sort(tableIndexes)
	for _, tableIndex := range slices.Compact(tableIndexes) {
		failedWrite.TableNames = append(failedWrite.TableNames, schema.Tables[tableIndex].QuotedName)
	}
	return failedWrite
}
