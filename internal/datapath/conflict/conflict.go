// Package conflict reads the real duplicates of a move from a shard's parked tables, and deletes a row on its owner.
package conflict

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// MaxCountPerIndex is the number of conflicts that List returns for one index.
const MaxCountPerIndex = 100

// Conflict is a pair of rows that one shard cannot store together.
type Conflict struct {
	// Table is the result of catalog.Table.FormatName.
	Table      string `json:"table"`
	Constraint string `json:"constraint"`
	// Shard is where the rows meet.
	Shard string `json:"shard"`
	// Rows has the parked row, whose range cannot be cut, and then the row in the table.
	Rows [2]Row `json:"rows"`
}

// Row is one row of a Conflict.
type Row struct {
	// ID depends only on the table and the row's identity.
	ID string `json:"id"`
	// Owner is the shard that serves the row.
	Owner  string          `json:"owner"`
	Range  int             `json:"range"`
	Values json.RawMessage `json:"values"`

	table *change.Table
	// identity has the text of each of table.Identity; nil is NULL.
	identity []*string
}

// scannedRow is the result of formatRowObject.
type scannedRow struct {
	OldRange, Range int
	Identity        []*string
	Values          json.RawMessage
}

// ListConflicts returns the conflicts of the parked rows of schema.Shard.
func ListConflicts(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, schema *change.Schema) ([]Conflict, error) {
	var conflicts []Conflict
	batch := &pgx.Batch{}
	for _, table := range schema.Tables {
		for _, index := range table.UniqueIndexes {
			query := fmt.Sprintf("SELECT %s, other.row FROM %s AS parked, LATERAL (SELECT %s %s) AS other (row) LIMIT %d",
				formatRowObject(shardMap, table, "parked"), table.FormatParkedName(),
				formatRowObject(shardMap, table, "pgrekey_other"), table.FormatConflictSource(&index, "parked."), MaxCountPerIndex)
			batch.Queue(query).Query(func(rows pgx.Rows) (err error) {
				conflicts, err = pgx.AppendRows(conflicts, rows, func(row pgx.CollectableRow) (Conflict, error) {
					var parked, other scannedRow
					err := row.Scan(&parked, &other)
					return Conflict{
						Table: table.QuotedName, Constraint: index.Name, Shard: schema.Shard,
						Rows: [2]Row{newRow(shardMap, table, parked), newRow(shardMap, table, other)},
					}, err
				})
				return err
			})
		}
	}
	err := conn.SendBatch(ctx, batch).Close()
	return conflicts, err
}

func formatRowObject(shardMap *shardmap.Map, table *change.Table, alias string) string {
	formatRange := func(layout *shardmap.Layout) string {
		return fencesql.FormatRangeExpression(layout, layout.TableKeys[table.QuotedName].FormatIDExpression(alias+"."))
	}
	var identity []string
	for _, name := range table.ListIdentityNames() {
		identity = append(identity, "pgrekey.format_value("+alias+"."+sqltext.QuoteIdentifier(name)+")")
	}
	return fmt.Sprintf("json_build_object('OldRange', %s, 'Range', %s, 'Identity', ARRAY[%s], 'Values', to_json(%s.*))",
		formatRange(shardMap.Current), formatRange(shardMap.Move.Target), strings.Join(identity, ", "), alias)
}

func newRow(shardMap *shardmap.Map, table *change.Table, scanned scannedRow) Row {
	oldShard := shardMap.Current.Shards[shardMap.Current.RangeShards[scanned.OldRange]]
	identity, _ := json.Marshal(scanned.Identity) // Strings always encode.
	digest := sha256.Sum256(append(identity, table.QuotedName...))
	return Row{
		ID: fmt.Sprintf("%x", digest[:8]), Owner: shardMap.Move.ChooseOwner(scanned.Range, oldShard), Range: scanned.Range,
		Values: scanned.Values, table: table, identity: scanned.Identity,
	}
}

// ErrNotDeleted is the error of a DeleteRow that has matched no row. It rolls back what a trigger has done instead.
var ErrNotDeleted = errors.New("a trigger, a rule or a policy has kept it, or it is already gone")

// DeleteRow deletes a row from List on conn, which is connected to its owner. It is an
// ordinary write: the fence checks it, triggers and foreign keys fire, and the streams carry it.
func DeleteRow(ctx context.Context, conn *pgx.Conn, row Row) error {
	parameters := make([][]byte, len(row.identity))
	for index, text := range row.identity {
		if text != nil {
			parameters[index] = []byte(*text)
		}
	}
	return postgres.RunLiveDDL(ctx, conn, func(tx pgx.Tx) error {
		// The application's triggers expect to find their tables, and to be subject to their policies.
		_, err := tx.Exec(ctx, "SET LOCAL row_security = on; SET LOCAL search_path = "+sqltext.QuoteIdentifier(row.table.Schema)+", public")
		if err != nil {
			return err
		}
		statement := fmt.Sprintf("DELETE FROM ONLY %s WHERE %s", row.table.QuotedName, row.table.FormatIdentityCondition(row.table.QuotedName))
		result := conn.PgConn().ExecParams(ctx, statement, parameters, nil, nil, nil).Read()
		if result.Err == nil && result.CommandTag.RowsAffected() == 0 {
			return ErrNotDeleted
		}
		return result.Err
	})
}

// FindRow returns the row of conflicts that has id, or nil.
func FindRow(conflicts []Conflict, id string) *Row {
	for _, pair := range conflicts {
		for _, row := range pair.Rows {
			if row.ID == id {
				return &row
			}
		}
	}
	return nil
}
