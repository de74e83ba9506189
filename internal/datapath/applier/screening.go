package applier

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/shard/exemption"
)

// A migration checks only the present rows. An earlier version in the stream can still fail on its new index,
// or belong to its new partition. No exemption helps there, so the row stays parked until the change that replaces it.

// canBeOutdatedRow reports whether such a row can have caused err, which no exemption has resolved.
func (a *changeApplier) canBeOutdatedRow(err error) bool {
	return a.Schema.Version > 0 && exemption.CanResolve(err)
}

// omitFailingRows returns those of tupleIDs for which queueUnparking raises no error. It bisects them with trials that it undoes.
func (t *applyTransaction) omitFailingRows(ctx context.Context, table *change.Table, tupleIDs []pgtype.TID) ([]pgtype.TID, error) {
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
		return nil, nil
	}
	first, err := t.omitFailingRows(ctx, table, tupleIDs[:len(tupleIDs)/2])
	if err != nil {
		return nil, err
	}
	second, err := t.omitFailingRows(ctx, table, tupleIDs[len(tupleIDs)/2:])
	return slices.Concat(first, second), err
}
