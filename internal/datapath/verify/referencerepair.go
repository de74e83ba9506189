package verify

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

const (
	// repairBatchKeyCount bounds the time for which one transaction holds the writes to reference tables.
	repairBatchKeyCount = 256
	// maxRepairRoundCount bounds the comparisons of one table. A round skips the rows that are written after its snapshots.
	maxRepairRoundCount = 10
	// constraintViolationClass begins the SQLSTATEs of unique and exclusion constraints.
	constraintViolationClass = "23"
)

// referenceRepair makes the reference tables of one shard equal to those of their leader.
type referenceRepair struct {
	// leader and follower may use the application's tables.
	leader, follower *pgx.Conn
	// holdWrites is fence.RunBetweenReferenceWrites. The next comparison finds what a repeated or late run has done wrong.
	holdWrites func(run func() error) error
}

// rowVersions identifies versions of rows. The hashes reveal a ctid that another row has taken.
type rowVersions struct {
	tupleIDs []pgtype.TID
	hashes   []int64
}

func (v *rowVersions) appendVersions(other rowVersions) {
	v.tupleIDs, v.hashes = append(v.tupleIDs, other.tupleIDs...), append(v.hashes, other.hashes...)
}

// rowDifference has the rows with one key that only the follower has, and those that only the leader has.
type rowDifference struct{ surplus, missing rowVersions }

// hashedRow is one row of a snapshot.
type hashedRow struct {
	TupleID       pgtype.TID
	KeyHash, Hash int64
}

// SumReferenceTables returns the checksums of the reference tables among tables. Each chunk has its own snapshot.
func SumReferenceTables(ctx context.Context, reader *shardconn.Reader, tables []catalog.Table) (string, error) {
	var checksums []int64
	for _, table := range tables {
		if !table.IsReference || table.IsPartitioned {
			continue
		}
		_, checksum, err := reader.SumRows(ctx, table.FormatName(), formatPortableHash(&table))
		if err != nil {
			return "", fmt.Errorf("read reference table %s: %w", table.FormatName(), err)
		}
		checksums = append(checksums, checksum)
	}
	return fmt.Sprint(checksums), nil
}

// RepairReferenceTables replaces the rows in which the reference tables among tables differ from
// those of leader, and returns the number of their keys. Both connections are the administrator's.
func RepairReferenceTables(ctx context.Context, leader, follower *pgx.Conn, tables []catalog.Table) (keyCount int, err error) {
	r := &referenceRepair{holdWrites: func(run func() error) error {
		return fence.RunBetweenReferenceWrites(ctx, leader, "", func() error {
			if err := fence.WaitForReferenceWrites(ctx, follower); err != nil {
				return err
			}
			return run()
		})
	}}
	if r.leader, err = postgres.ConnectRestricted(ctx, leader); err != nil {
		return 0, err
	}
	defer r.leader.Close(ctx)
	if r.follower, err = postgres.ConnectRestricted(ctx, follower); err != nil {
		return 0, err
	}
	defer r.follower.Close(ctx)
	for _, table := range tables {
		if !table.IsReference || table.IsPartitioned {
			continue
		}
		tableKeyCount, err := r.repairTable(ctx, &change.Table{Table: &table, QuotedName: table.FormatName(), Columns: table.ListStoredColumns()})
		if err != nil {
			return keyCount, fmt.Errorf("repair reference table %s: %w", table.FormatName(), err)
		}
		keyCount += tableKeyCount
	}
	return keyCount, nil
}

func (r *referenceRepair) repairTable(ctx context.Context, table *change.Table) (keyCount int, err error) {
	for range maxRepairRoundCount {
		differences, err := r.compareTable(ctx, table)
		if err != nil || len(differences) == 0 {
			return keyCount, err
		}
		keyCount += len(differences)
		replacedCount, err := r.replaceInBatches(ctx, table, differences)
		// A row of a later batch can have the unique value that a new row needs.
		if strings.HasPrefix(postgres.GetSQLState(err), constraintViolationClass) {
			err = r.replaceAfterDeletion(ctx, table, differences[replacedCount:])
		}
		if err != nil {
			return keyCount, err
		}
	}
	return keyCount, fmt.Errorf("its rows still differ after %d rounds", maxRepairRoundCount)
}

func (r *referenceRepair) replaceInBatches(ctx context.Context, table *change.Table, differences []*rowDifference) (replacedCount int, err error) {
	for batch := range slices.Chunk(differences, repairBatchKeyCount) {
		if err := r.holdWrites(func() error { return r.replaceRows(ctx, table, batch) }); err != nil {
			return replacedCount, err
		}
		replacedCount += len(batch)
	}
	return replacedCount, nil
}

// replaceAfterDeletion deletes all surplus rows before it inserts the first missing one, so the follower lacks their keys meanwhile.
func (r *referenceRepair) replaceAfterDeletion(ctx context.Context, table *change.Table, differences []*rowDifference) error {
	var deletions, insertions []*rowDifference
	for _, difference := range differences {
		deletions = append(deletions, &rowDifference{surplus: difference.surplus})
		insertions = append(insertions, &rowDifference{missing: difference.missing})
	}
	_, err := r.replaceInBatches(ctx, table, append(deletions, insertions...))
	return err
}

func (r *referenceRepair) compareTable(ctx context.Context, table *change.Table) ([]*rowDifference, error) {
	executeOnBoth := func(statements string) error {
		return errors.Join(r.leader.PgConn().Exec(ctx, statements).Close(), r.follower.PgConn().Exec(ctx, statements).Close())
	}
	const replaceSnapshotSQL = "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT"
	if err := r.holdWrites(func() error { return executeOnBoth(replaceSnapshotSQL) }); err != nil {
		return nil, err
	}
	leaderRows, leaderErr := readHashedRows(ctx, r.leader, table)
	followerRows, followerErr := readHashedRows(ctx, r.follower, table)
	return listDifferences(leaderRows, followerRows), errors.Join(leaderErr, followerErr, executeOnBoth("ROLLBACK"))
}

func readHashedRows(ctx context.Context, conn *pgx.Conn, table *change.Table) ([]hashedRow, error) {
	key := *table.Table
	key.Columns = slices.DeleteFunc(slices.Clone(key.Columns), func(column catalog.Column) bool {
		return !table.IsKeyless() && !slices.Contains(key.PrimaryKey, column.Name)
	})
	rows, _ := conn.Query(ctx, fmt.Sprintf("SELECT ctid, %s, %s FROM ONLY %s",
		formatPortableHash(&key), formatPortableHash(table.Table), table.QuotedName))
	return pgx.CollectRows(rows, pgx.RowToStructByPos[hashedRow])
}

// formatPortableHash is formatRowHash for all columns and any server version.
func formatPortableHash(table *catalog.Table) string {
	name := table.FormatName()
	return formatRowHash(table, name, &shardmap.Verification{AddedColumnCounts: map[string]int{name: len(table.Columns)}})
}

// listDifferences starts with the keys that the leader lacks, whose rows can have a unique value that another row needs.
func listDifferences(leaderRows, followerRows []hashedRow) []*rowDifference {
	// excessCounts is by hash: the leader's rows less the follower's.
	excessCounts, differences := map[int64]int{}, map[int64]*rowDifference{}
	for _, row := range leaderRows {
		excessCounts[row.Hash]++
	}
	for _, row := range followerRows {
		excessCounts[row.Hash]--
	}
	addRows := func(rows []hashedRow, sign int, getVersions func(*rowDifference) *rowVersions) {
		for _, row := range rows {
			if excessCounts[row.Hash]*sign <= 0 {
				continue
			}
			if differences[row.KeyHash] == nil {
				differences[row.KeyHash] = &rowDifference{}
			}
			excessCounts[row.Hash] -= sign
			getVersions(differences[row.KeyHash]).appendVersions(rowVersions{[]pgtype.TID{row.TupleID}, []int64{row.Hash}})
		}
	}
	addRows(leaderRows, 1, func(difference *rowDifference) *rowVersions { return &difference.missing })
	addRows(followerRows, -1, func(difference *rowDifference) *rowVersions { return &difference.surplus })
	return slices.SortedFunc(maps.Values(differences), func(left, right *rowDifference) int {
		return len(left.missing.hashes) - len(right.missing.hashes)
	})
}

// replaceRows resolves differences in one transaction of the follower, in which no trigger or foreign key fires.
func (r *referenceRepair) replaceRows(ctx context.Context, table *change.Table, differences []*rowDifference) error {
	var all rowDifference
	for _, difference := range differences {
		all.surplus.appendVersions(difference.surplus)
		all.missing.appendVersions(difference.missing)
	}
	source := fmt.Sprintf("FROM ONLY %s WHERE ctid = ANY ($1) AND %s = ANY ($2)", table.QuotedName, formatPortableHash(table.Table))
	inserts, values := &pgconn.Batch{}, make([]change.Value, len(table.Columns))
	table.SetSelectedFormats(values)
	rows, _ := r.leader.Query(ctx, "SELECT "+table.FormatSelectList()+" "+source,
		pgx.QueryResultFormats{pgx.BinaryFormatCode}, all.missing.tupleIDs, all.missing.hashes)
	for rows.Next() {
		for columnIndex, data := range rows.RawValues() {
			values[columnIndex].Data = data
		}
		parameters, formatCodes := change.BindValues(values)
		inserts.ExecParams(table.FormatInsert(table.QuotedName), parameters, nil, formatCodes, nil)
	}
	if err := rows.Err(); err != nil {
		return err
	}
	options := pgx.TxOptions{BeginQuery: "BEGIN; SET LOCAL session_replication_role = replica; SET LOCAL lock_timeout = '200ms'"}
	return postgres.ExecuteDurably(r.follower.PgConn(), func() error {
		return pgx.BeginTxFunc(ctx, r.follower, options, func(tx pgx.Tx) error {
			if _, err := tx.Exec(ctx, "DELETE "+source, all.surplus.tupleIDs, all.surplus.hashes); err != nil {
				return err
			}
			return r.follower.PgConn().ExecBatch(ctx, inserts).Close()
		})
	})
}
