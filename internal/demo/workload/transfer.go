package workload

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/demo/history"
)

// AccountSchema has the tables of Config.TransferRate. The accounts of a customer are
// on one shard by OldKey and, because their tenants differ, on several by NewKey.
const AccountSchema = `
CREATE TABLE accounts (
    customer_id bigint NOT NULL,
    tenant_id bigint NOT NULL,
    account_id bigint NOT NULL,
    position integer NOT NULL,
    version bigint NOT NULL DEFAULT 0,
    balance bigint NOT NULL DEFAULT 0,
    PRIMARY KEY (customer_id, tenant_id, account_id)
);
CREATE TABLE account_entries (
    customer_id bigint NOT NULL,
    tenant_id bigint NOT NULL,
    account_id bigint NOT NULL,
    version bigint NOT NULL,
    transfer_id bigint NOT NULL,
    amount bigint NOT NULL,
    PRIMARY KEY (customer_id, tenant_id, account_id, version),
    FOREIGN KEY (customer_id, tenant_id, account_id) REFERENCES accounts
);`

// SingleCutSchema follows AccountSchema. Its policy makes a move cut all ranges at once.
const SingleCutSchema = `
ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
CREATE POLICY any_account ON accounts USING (position + 1 > 0);`

const (
	transferCustomerCount   = 200
	accountCountPerCustomer = 4
	maxTransferAmount       = 1000

	accountColumns = "customer_id, tenant_id, account_id, version, balance"
	// The statements name only the old key, except that an INSERT has every column.
	addToBalance = "UPDATE accounts SET balance = balance + $1, version = version + 1 WHERE customer_id = $2 AND position = $3 RETURNING " +
		accountColumns
	selectAccounts = "SELECT " + accountColumns + " FROM accounts WHERE customer_id = $1"
	insertEntries  = `INSERT INTO account_entries (transfer_id, customer_id, tenant_id, account_id, version, amount)
		VALUES ($1, $2, $3, $4, $5, $6), ($1, $2, $7, $8, $9, $10)`
)

// SeedAccounts creates the accounts, with the balance 0, by one COPY through the router at dsn.
func SeedAccounts(ctx context.Context, dsn string) error {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	_, err = conn.CopyFrom(ctx, pgx.Identifier{"accounts"}, []string{"customer_id", "tenant_id", "account_id", "position"},
		pgx.CopyFromSlice(transferCustomerCount*accountCountPerCustomer, func(index int) ([]any, error) {
			return []any{index / accountCountPerCustomer, index % maxTenantCount, index, index % accountCountPerCustomer}, nil
		}))
	return err
}

// ListTransfers returns the transfers of a generator that has been stopped.
func (g *Generator) ListTransfers() (transfers []history.Transfer) {
	for _, w := range g.workers {
		transfers = append(transfers, w.transfers...)
	}
	return transfers
}

func (w *worker) sendTransfer(ctx context.Context, _ history.Time) {
	g := w.generator
	ctx, cancel := context.WithTimeout(ctx, g.config.RequestTimeout)
	defer cancel()
	transfer := history.Transfer{
		ID: g.mix.issueToken(), CustomerID: w.random.Int64N(transferCustomerCount), Amount: 1 + w.random.Int64N(maxTransferAmount),
		SendTime: history.GetTime(),
	}
	// The ascending order of the two updates rules out deadlocks.
	firstPosition := w.random.IntN(accountCountPerCustomer - 1)
	positions := [2]int{firstPosition, firstPosition + 1 + w.random.IntN(accountCountPerCustomer-1-firstPosition)}
	err := w.openConnection(ctx)
	if err == nil {
		err = runTransfer(ctx, w.conn, &transfer, positions)
	} else {
		err = errors.Join(errNotCommitted, err)
	}
	if transfer.ReplyTime = history.GetTime(); err != nil {
		transfer.Outcome = classifyError(err)
	} else {
		rows, _ := w.conn.Query(ctx, selectAccounts, transfer.CustomerID) // CollectRows returns the error.
		transfer.Read, err = pgx.CollectRows(rows, pgx.RowToStructByPos[history.AccountState])
	}
	if err != nil {
		transfer.Read, transfer.Error = nil, err.Error()
	}
	w.transfers = append(w.transfers, transfer)
}

func runTransfer(ctx context.Context, conn *pgx.Conn, transfer *history.Transfer, positions [2]int) error {
	transaction, err := conn.Begin(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", errNotCommitted, err)
	}
	if err := writeTransfer(ctx, transaction, transfer, positions); err != nil {
		_ = transaction.Rollback(ctx) // On failure pgx closes the connection, which also rolls back.
		return fmt.Errorf("%w: %w", errNotCommitted, err)
	}
	return transaction.Commit(ctx)
}

// writeTransfer commits whatever rows the updates return, so that the checker finds a wrong count.
func writeTransfer(ctx context.Context, transaction pgx.Tx, transfer *history.Transfer, positions [2]int) error {
	arguments := []any{transfer.ID, transfer.CustomerID}
	for index, amount := range []int64{-transfer.Amount, transfer.Amount} {
		rows, _ := transaction.Query(ctx, addToBalance, amount, transfer.CustomerID, positions[index]) // CollectRows returns the error.
		states, err := pgx.CollectRows(rows, pgx.RowToStructByPos[history.AccountState])
		if transfer.Written = append(transfer.Written, states...); err != nil || len(states) != 1 {
			return err
		}
		arguments = append(arguments, states[0].TenantID, states[0].AccountID, states[0].Version, amount)
	}
	_, err := transaction.Exec(ctx, insertEntries, arguments...)
	return err
}
