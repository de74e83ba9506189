package preflight

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/change"
)

// The size of each table's sample in checkKeyLookups.
const lookupSamplePageCount, lookupSampleRowCount = 50, 200

// checkKeyLookups refuses a primary key that does not find a sampled row, as after an unrecorded change of a collation.
// It proves nothing of the other rows: a stream that misses one of them makes a rollback verify its range.
func (s *source) checkKeyLookups(ctx context.Context) error {
	for tableIndex := range s.tables {
		table := &s.tables[tableIndex]
		pageCount := s.tableSizes[table.FormatName()].HeapPages
		if table.IsPartitioned || !table.HasVariableLengthKey() || pageCount == 0 {
			continue
		}
		var isMissed bool
		err := s.reader.RunQuery(ctx, func(ctx context.Context, conn *pgx.Conn) (err error) {
			isMissed, err = hasMissedRow(ctx, conn, table, 100*min(1, lookupSamplePageCount/pageCount))
			return err
		})
		if err != nil {
			return fmt.Errorf("look up sampled rows of table %s: %w", table.FormatName(), err)
		} else if isMissed {
			s.unsupported = append(s.unsupported, refusal.Problem{
				Reason: fmt.Sprintf("table %s has a row, and its unique index does not find it", table.FormatName()), Remedy: "run REINDEX",
			})
		}
	}
	return nil
}

// hasMissedRow uses the lookup of a stream, in the snapshot of the sample.
func hasMissedRow(ctx context.Context, conn *pgx.Conn, definition *catalog.Table, pagePercent float64) (isMissed bool, err error) {
	table := &change.Table{Table: definition, QuotedName: definition.FormatName(), Columns: definition.ListStoredColumns()}
	for _, name := range definition.PrimaryKey {
		table.Identity = append(table.Identity, table.FindColumnIndex(name))
	}
	batch := &pgx.Batch{} // It is one transaction.
	batch.Queue("SELECT set_config('enable_seqscan', 'off', true)")
	for name, value := range change.PlannerSettings {
		batch.Queue("SELECT set_config($1, $2, true)", name, value)
	}
	keyList := sqltext.FormatColumnList("", definition.PrimaryKey)
	query := fmt.Sprintf(`SELECT EXISTS (SELECT FROM (SELECT %s FROM ONLY %s TABLESAMPLE SYSTEM ($1) ORDER BY random() LIMIT %d) AS sampled
		WHERE NOT %s)`, keyList, table.QuotedName, lookupSampleRowCount, table.FormatExistenceCondition("sampled"))
	batch.Queue(query, pagePercent).QueryRow(func(row pgx.Row) error { return row.Scan(&isMissed) })
	err = conn.SendBatch(ctx, batch).Close()
	return isMissed, err
}
