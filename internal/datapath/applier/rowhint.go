package applier

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// The delete of a keyless row reads all rows that have its values in the indexed columns, such as those of a whole tenant.
// So the removals with equal values there first get their ctid from one scan.

// minHintedRowCount is the number of removals from which that scan, which hashes each row, is cheaper than theirs.
const minHintedRowCount = 32

// scanKey has what the removals of one scan have in common.
type scanKey struct {
	table *change.Table
	// indexTerms is the argument of change.Table.FormatHashScan, and indexedValues identifies its parameters.
	indexTerms, indexedValues string
}

// findRowHints fills w.rowHints for the keyless rows of removals. No statement may be queued.
func (w *rowWriter) findRowHints(ctx context.Context, removals []*change.NetChange) error {
	groups := map[scanKey][]*change.NetChange{}
	for _, net := range removals {
		table := w.schema.Tables[net.TableIndex]
		if !table.IsKeyless() || net.RemovedCount == 0 {
			continue
		}
		indexTerms, err := w.session.chooseIndexTerms(ctx, table, net.Values)
		if err != nil {
			return err
		}
		var encoded []byte
		for _, value := range listIndexedValues(indexTerms, net.Values) {
			encoded = append(binary.AppendUvarint(encoded, uint64(len(value.Data))), value.Data...)
		}
		key := scanKey{table: table, indexTerms: indexTerms, indexedValues: string(encoded)}
		groups[key] = append(groups[key], net)
	}
	w.rowHints = map[*change.NetChange][][]byte{}
	for key, group := range groups {
		if countRemovedRows(group) < minHintedRowCount {
			continue
		}
		if err := w.tryScanForRows(ctx, key, group); err != nil {
			return fmt.Errorf("find %d rows of table %s: %w", len(group), key.table.QuotedName, err)
		}
	}
	return nil
}

func countRemovedRows(removals []*change.NetChange) (rowCount int) {
	for _, net := range removals {
		rowCount += net.RemovedCount
	}
	return rowCount
}

func listIndexedValues(indexTerms string, values []change.Value) (indexedValues []change.Value) {
	for columnIndex, value := range values {
		if indexTerms[columnIndex] == change.TermEquals {
			indexedValues = append(indexedValues, value)
		}
	}
	return indexedValues
}

// hashRows returns removals by the decimal text of their hash, and their filter hashes.
func (w *rowWriter) hashRows(ctx context.Context, removals []*change.NetChange) (map[string]*change.NetChange, []string, error) {
	for _, net := range removals {
		w.queueStatement(ctx, operationHash, net)
	}
	if w.err != nil {
		return nil, nil, w.err
	}
	results, err := w.executeQueued(ctx)
	if w.queued, w.queuedBytes = nil, 0; err != nil {
		return nil, nil, err
	}
	removalsByHash, filterHashes := map[string]*change.NetChange{}, make([]string, len(results))
	for index, result := range results {
		removalsByHash[formatHash(result.Rows[0][0])], filterHashes[index] = removals[index], formatHash(result.Rows[0][1])
	}
	return removalsByHash, filterHashes, nil
}

func formatHash(encoded []byte) string {
	return strconv.FormatInt(int64(binary.BigEndian.Uint64(encoded)), 10) //nolint:gosec // The value is a bigint.
}

func formatHashArray(hashes []string) change.Value {
	return change.Value{Data: []byte("{" + strings.Join(hashes, ",") + "}"), IsText: true}
}

// tryScanForRows leaves removals without hints if a row has no text, because an output function refuses a value or the row is too large.
func (w *rowWriter) tryScanForRows(ctx context.Context, key scanKey, removals []*change.NetChange) error {
	conn := w.session.conn.PgConn()
	if err := conn.Exec(ctx, "SAVEPOINT row_hints").Close(); err != nil {
		return err
	}
	err := w.scanForRows(ctx, key, removals)
	if code := postgres.GetSQLState(err); err != nil && !strings.HasPrefix(code, "22") && !strings.HasPrefix(code, "54") {
		return err
	}
	return conn.Exec(ctx, "ROLLBACK TO row_hints; RELEASE row_hints").Close() // It also closes the cursor.
}

// scanForRows reads a cursor, so that the scan ends at the last row of removals.
func (w *rowWriter) scanForRows(ctx context.Context, key scanKey, removals []*change.NetChange) error {
	removalsByHash, filterHashes, err := w.hashRows(ctx, removals)
	if err != nil {
		return err
	}
	arrays := []change.Value{formatHashArray(slices.Collect(maps.Keys(removalsByHash))), formatHashArray(filterHashes)}
	if err := w.session.stopIdleTimer(len(arrays[0].Data) + len(arrays[1].Data)); err != nil {
		return err
	}
	conn := w.session.conn.PgConn()
	parameters, formatCodes := change.BindValues(append(arrays, listIndexedValues(key.indexTerms, removals[0].Values)...))
	declaration := "DECLARE row_hints NO SCROLL CURSOR FOR " + key.table.FormatHashScan(key.indexTerms)
	if _, err := conn.ExecParams(ctx, declaration, parameters, nil, formatCodes, nil).Close(); err != nil {
		return err
	}
	// A row can have more identical copies than removals. The size of a fetch grows with those, up to maxSurplusRowCount.
	const maxSurplusRowCount = 1 << 16
	for missingCount, surplusCount := countRemovedRows(removals), 0; missingCount > 0; {
		fetchCount := missingCount + min(surplusCount, maxSurplusRowCount)
		result := conn.ExecParams(ctx, fmt.Sprintf("FETCH %d FROM row_hints", fetchCount), nil, nil, nil, nil).Read()
		if result.Err != nil {
			return result.Err
		}
		for _, row := range result.Rows {
			if net := removalsByHash[string(row[1])]; len(w.rowHints[net]) < net.RemovedCount {
				w.rowHints[net], missingCount = append(w.rowHints[net], row[0]), missingCount-1
			} else {
				surplusCount++
			}
		}
		if len(result.Rows) < fetchCount {
			break
		}
	}
	return nil
}
