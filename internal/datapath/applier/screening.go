package applier

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/shard/exemption"
)

// A follower can meet a row version that its owner never had under the present schema. A change that omits an unchanged value can
// be applied to a newer copy, and a migration checks only the present rows. Such a version can fail an index expression or
// belong to another partition. No exemption helps there, so the row stays parked until the change that replaces it.

// reportRefusedRows follows the commit. While an inbox has changes, they are likely to replace those rows.
func (t *applyTransaction) reportRefusedRows() {
	if t.refusal != nil && len(t.streams.selectDraining()) == 0 {
		t.refusedRows.RecordError(t.refusal)
	} else if t.sweep.cursor == (sweepCursor{}) {
		t.refusedRows.End()
	}
}

// omitFailingRows returns those of tupleIDs for which queueUnparking raises no error. It bisects them with trials that it undoes.
// condition is that of the later queueUnparking.
func (t *applyTransaction) omitFailingRows(ctx context.Context, table *change.Table, tupleIDs []pgtype.TID, condition string,
) ([]pgtype.TID, error) {
	if !t.screensRows || len(tupleIDs) == 0 {
		return tupleIDs, nil
	}
	conn, batch := t.session.conn, &pgx.Batch{}
	if _, err := conn.Exec(ctx, "SAVEPOINT trial"); err != nil {
		return nil, err
	}
	queueUnparking(batch, t.Schema.RangeLayout, table, tupleIDs, "true")
	trialError := wrapWriteError(t.Schema, conn.SendBatch(ctx, batch).Close(), table.Index)
	switch _, err := conn.Exec(ctx, "ROLLBACK TO trial; RELEASE trial"); {
	case err != nil:
		return nil, err
	case !exemption.CanResolve(trialError):
		return tupleIDs, trialError
	case len(tupleIDs) == 1:
		if isSizeLimitError(trialError) {
			if isAccepted, err := t.unparkWithEachMethod(ctx, table, tupleIDs[0], condition); isAccepted || err != nil {
				return nil, err
			}
		}
		t.refusal = fmt.Errorf("table %s refuses a row, which stays parked: %w", table.QuotedName, trialError)
		return nil, nil
	}
	first, err := t.omitFailingRows(ctx, table, tupleIDs[:len(tupleIDs)/2], condition)
	if err != nil {
		return nil, err
	}
	second, err := t.omitFailingRows(ctx, table, tupleIDs[len(tupleIDs)/2:], condition)
	return slices.Concat(first, second), err
}
