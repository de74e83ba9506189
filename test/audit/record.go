// Package audit checks the cluster's promises with a second client and a second
// checker, which share no logic with the packages workload and checker.
//
// Clients record each request and its reply while nodes fail. CheckRecord then
// compares the record with the promises, and with the rows that the shards store.
package audit

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// Kind is the type of an Operation.
type Kind string

// The kinds.
const (
	// KindIncrement adds 1 to a counter or to both counters of a pair, and may change shard keys.
	KindIncrement Kind = "increment"
	// KindReadCounters reads one counter or a list of them.
	KindReadCounters Kind = "read-counters"
	// KindTransfer moves an amount between two wallets of an account, and inserts a row with a default id.
	KindTransfer Kind = "transfer"
	// KindSumWallets reads the count and the sum of the wallets of whole accounts.
	KindSumWallets Kind = "sum-wallets"
	// KindInsertName, KindDeleteName and KindReadName move a unique name from one account to another.
	KindInsertName Kind = "insert-name"
	KindDeleteName Kind = "delete-name"
	KindReadName   Kind = "read-name"
	// KindMoveName assigns all keys of a name.
	KindMoveName Kind = "move-name"
	// KindMigrate adds the column added_ID to a table, and inserts ID into the table migrations.
	KindMigrate Kind = "migrate"
	// KindImport sends lines by COPY FROM.
	KindImport Kind = "import"
	// KindAllocateID calls nextval.
	KindAllocateID Kind = "allocate-id"
	// KindReadNothing is a query whose correct result has no row.
	KindReadNothing Kind = "read-nothing"
)

// Outcome is what the client knows of an Operation's effect.
type Outcome string

// The outcomes.
const (
	OutcomeSucceeded Outcome = "succeeded"
	OutcomeFailed    Outcome = "failed"
	OutcomeUnknown   Outcome = "unknown"
)

// Operation is one request, or one transaction, and its reply.
type Operation struct {
	// ID is positive and unique in the record.
	ID   int64
	Kind Kind
	// SQL is the statement that produced Rows.
	SQL string
	// Start and End are from one monotonic clock.
	Start, End time.Duration
	// Subjects has the counters that the statement selects, the accounts that it sums, the name, or the line count of an import.
	Subjects []int64
	// Account is the account of a transfer, or of an inserted or moved name.
	Account int64
	// IsAtomic is true if Rows has both counters of a pair, under locks.
	IsAtomic bool `json:",omitempty"`

	Outcome Outcome
	// Code is the SQLSTATE of Error, or empty if the connection failed.
	Code, Error string `json:",omitempty"`
	// IsReplyInvalid is true if Error has no SQLSTATE although the connection is open, as when a value cannot be decoded.
	IsReplyInvalid bool `json:",omitempty"`
	// Rows has the columns of counterColumns, (count, sum) of wallets, a sequence value, the account of a name, or the row count of an import.
	Rows [][]int64
}

// Record is everything that the audit observed.
type Record struct {
	Operations []*Operation
	// The tables of the owning primaries after the last operation, with the columns of tableQueries.
	Counters, Wallets, Transfers, Names, Rates, Samples, Migrations, AddedColumns, Imports [][]int64
	// ShardCount is the number of those primaries. Each has all of Rates and AddedColumns.
	ShardCount int
	// Switchovers has the start and end of each successful switchover, during which no fault was active.
	Switchovers [][2]time.Duration
}

// uncommittedError is the error of a transaction for which no COMMIT was sent.
type uncommittedError struct{ error }

func (e uncommittedError) Unwrap() error { return e.error }

// recordError sets the outcome from the error of the operation, which may be nil.
func (o *Operation) recordError(err error) {
	if o.Outcome = OutcomeSucceeded; err == nil {
		return
	}
	o.Outcome, o.Error = OutcomeUnknown, err.Error()
	if serverError, isFound := errors.AsType[*pgconn.PgError](err); isFound {
		if o.Code = serverError.Code; !strings.HasPrefix(o.Code, "08") {
			o.Outcome = OutcomeFailed
		}
	}
	if _, isFound := errors.AsType[uncommittedError](err); isFound {
		o.Outcome = OutcomeFailed
	}
}

func queryRows(ctx context.Context, conn *pgx.Conn, sql string, arguments ...any) ([][]int64, error) {
	rows, _ := conn.Query(ctx, sql, arguments...) // CollectRows returns the error.
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) ([]int64, error) {
		values := make([]int64, len(row.FieldDescriptions()))
		destinations := make([]any, len(values))
		for index := range values {
			destinations[index] = &values[index]
		}
		return values, row.Scan(destinations...)
	})
}

// ReadTables appends the rows of the server at dsn to the record's tables.
func (r *Record) ReadTables(ctx context.Context, dsn string) error {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	r.ShardCount++
	for index, table := range []*[][]int64{
		&r.Counters, &r.Wallets, &r.Transfers, &r.Names, &r.Rates, &r.Samples, &r.Migrations, &r.AddedColumns, &r.Imports,
	} {
		rows, err := queryRows(ctx, conn, tableQueries[index])
		if err != nil {
			return err
		}
		*table = slices.Concat(*table, rows)
	}
	return nil
}
