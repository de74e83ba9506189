package workload

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/demo/history"
)

// Every statement that returns invoices begins its rows with these columns.
const observedColumns = "number, id, version, total"

const (
	incrementVersion = "UPDATE invoices SET version = version + 1, updated_at = now(), total = $1"
	returning        = " RETURNING " + observedColumns

	insertInvoice = `INSERT INTO invoices (customer_id, tenant_id, account_id, number, total, version, body, details)
		VALUES ($1, $2, $3, $4, $5, 1, $6, $7)` + returning
	selectWithLines = `SELECT i.number, i.id, i.version, i.total, l.amount FROM invoices i
		LEFT JOIN invoice_lines l ON l.invoice_id = i.id AND l.customer_id = i.customer_id AND l.tenant_id = i.tenant_id
			AND l.account_id = i.account_id
		WHERE i.id = $1 AND i.customer_id = $2`
	deleteLines = "DELETE FROM invoice_lines WHERE invoice_id = $1 AND customer_id = $2"
	insertLines = `INSERT INTO invoice_lines (invoice_id, customer_id, tenant_id, account_id, amount)
		VALUES ($1, $2, $3, $4, $5), ($1, $2, $3, $4, $6)`
)

// errNotCommitted wraps an error that ended a transaction before COMMIT was sent.
var errNotCommitted = errors.New("before COMMIT")

// classifyError returns what err proves about the effect of a write.
func classifyError(err error) history.Outcome {
	if errors.Is(err, errNotCommitted) || errors.Is(err, pgx.ErrTxCommitRollback) {
		return history.OutcomeFailed
	}
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	if !isServerError || serverError.SeverityUnlocalized != "ERROR" && serverError.Severity != "ERROR" {
		return history.OutcomeUnknown
	}
	// Connection exceptions (08007 among them), an unknown completion, a shutdown, a system error.
	for _, prefix := range []string{"08", "40003", "57P", "58"} {
		if strings.HasPrefix(serverError.Code, prefix) {
			return history.OutcomeUnknown
		}
	}
	return history.OutcomeFailed
}

// executor runs operations on one connection.
type executor struct {
	conn  *pgx.Conn
	shape Shape
}

// executeStatement runs operation and stores the reply in it. payload is the body of an insert or a replace.
func (e executor) executeStatement(ctx context.Context, operation *history.Operation, payload []byte) error {
	key, total := operation.Key, operation.Written.Total
	body, details := e.shape.splitPayload(payload)
	switch operation.Kind {
	case history.KindRead:
		return e.queryScoped(ctx, operation, "SELECT "+observedColumns+", body, details FROM invoices WHERE id = $1", "", key.ID)
	case history.KindJoin:
		return e.readWithLines(ctx, operation)
	case history.KindList:
		return e.queryScoped(ctx, operation, "SELECT "+observedColumns+" FROM invoices WHERE id > $1 AND id <= $2",
			fmt.Sprintf(" ORDER BY id DESC LIMIT %d", history.ListLimit), key.ID-history.ListWindow, key.ID)
	case history.KindInsert:
		return e.queryRows(ctx, operation, insertInvoice, key.CustomerID, key.TenantID, key.AccountID, key.Number, total, body, details)
	case history.KindUpdate:
		return e.queryScoped(ctx, operation, incrementVersion+", status = 'sent' WHERE id = $2", returning, total, key.ID)
	case history.KindReplace:
		return e.queryScoped(ctx, operation, incrementVersion+", status = 'draft', currency = 'EUR', body = $2, details = $3 WHERE id = $4",
			returning, total, body, details, key.ID)
	case history.KindTransaction:
		return e.replaceLines(ctx, operation)
	default:
		return e.queryScoped(ctx, operation, "DELETE FROM invoices WHERE id = $1", returning, key.ID)
	}
}

// queryScoped runs prefix, which ends in a WHERE clause, followed by the conditions of operation.Scope and by suffix.
func (e executor) queryScoped(ctx context.Context, operation *history.Operation, prefix, suffix string, arguments ...any) error {
	addCondition := func(column string, value int64) {
		arguments = append(arguments, value)
		prefix += fmt.Sprintf(" AND %s = $%d", column, len(arguments))
	}
	if operation.Scope.HasOldKey() {
		addCondition("customer_id", operation.Key.CustomerID)
	}
	if operation.Scope.HasNewKey() {
		addCondition("tenant_id", operation.Key.TenantID)
		addCondition("account_id", operation.Key.AccountID)
	}
	return e.queryRows(ctx, operation, prefix+suffix, arguments...)
}

// addNewKey completes sql, which ends in conditions on the id and the old key, for the scope of operation.
func addNewKey(operation *history.Operation, sql, qualifier string) (string, []any) {
	key := operation.Key
	if !operation.Scope.HasNewKey() {
		return sql, []any{key.ID, key.CustomerID}
	}
	return sql + " AND " + qualifier + "tenant_id = $3 AND " + qualifier +
		"account_id = $4", []any{key.ID, key.CustomerID, key.TenantID, key.AccountID}
}

func (e executor) queryRows(ctx context.Context, operation *history.Operation, sql string, arguments ...any) error {
	var row history.Observation
	var body, details []byte
	targets := []any{&row.Number, &row.ID, &row.Version, &row.Total}
	if operation.Kind == history.KindRead {
		targets = append(targets, &body, &details)
	}
	rows, _ := e.conn.Query(ctx, sql, arguments...) // ForEachRow returns the error.
	_, err := pgx.ForEachRow(rows, targets, func() error {
		if operation.Kind == history.KindRead {
			row.BodyDigest = history.DigestBody(append(body, details...))
		}
		operation.Rows = append(operation.Rows, row)
		return nil
	})
	return err
}

func (e executor) readWithLines(ctx context.Context, operation *history.Operation) error {
	var (
		row                  history.Observation
		amount               *int64
		lineCount, amountSum int64
	)
	sql, arguments := addNewKey(operation, selectWithLines, "i.")
	rows, _ := e.conn.Query(ctx, sql, arguments...) // ForEachRow returns the error.
	_, err := pgx.ForEachRow(rows, []any{&row.Number, &row.ID, &row.Version, &row.Total, &amount}, func() error {
		if amount != nil {
			lineCount, amountSum = lineCount+1, amountSum+*amount
		}
		if len(operation.Rows) == 0 || amount == nil || operation.Rows[0].Version != row.Version {
			operation.Rows = append(operation.Rows, row)
		}
		operation.Rows[0].LineDigest = history.DigestLines(lineCount, amountSum)
		return nil
	})
	return err
}

// replaceLines changes the total and the lines of an invoice in one transaction.
func (e executor) replaceLines(ctx context.Context, operation *history.Operation) error {
	transaction, err := e.conn.Begin(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", errNotCommitted, err)
	}
	key, total := operation.Key, operation.Written.Total
	err = e.queryScoped(ctx, operation, incrementVersion+", status = 'paid' WHERE id = $2", returning, total, key.ID)
	if err == nil && len(operation.Rows) > 0 {
		sql, arguments := addNewKey(operation, deleteLines, "")
		if _, err = transaction.Exec(ctx, sql, arguments...); err == nil {
			amounts := splitTotal(total)
			_, err = transaction.Exec(ctx, insertLines, key.ID, key.CustomerID, key.TenantID, key.AccountID, amounts[0], amounts[1])
		}
	}
	if err != nil {
		_ = transaction.Rollback(ctx) // On failure pgx closes the connection, which also rolls back.
		return fmt.Errorf("%w: %w", errNotCommitted, err)
	}
	return transaction.Commit(ctx)
}
