package differential_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/querypath/oidmap"
)

const maxPreparedCount = 2000

// answer is what a client can observe of one statement.
type answer struct {
	Columns, Rows []string
	CommandTag    string
	SQLState      string
	// TransactionStatus is that of ReadyForQuery.
	TransactionStatus string
}

// client is one session, which keeps its prepared statements.
type client struct {
	*pgconn.PgConn
	preparedNames map[string]string
}

func newClient(conn *pgconn.PgConn) *client {
	return &client{PgConn: conn, preparedNames: map[string]string{}}
}

// executeSQL returns the server's error twice: as its SQLSTATE in the answer, and as err.
func (c *client) executeSQL(ctx context.Context, s *statement) (answer, error) {
	return c.buildAnswer(c.readResult(ctx, s), s)
}

func (c *client) buildAnswer(result *pgconn.Result, s *statement) (answer, error) {
	observed := answer{TransactionStatus: string(c.TxStatus())}
	if serverError, isFound := errors.AsType[*pgconn.PgError](result.Err); isFound {
		observed.SQLState = serverError.Code
		return observed, result.Err
	}
	for _, field := range result.FieldDescriptions {
		observed.Columns = append(observed.Columns,
			fmt.Sprint(field.Name, " ", min(field.DataTypeOID, oidmap.FirstUserOID), " ", field.TypeModifier, " ", field.Format))
	}
	for _, row := range result.Rows {
		var text strings.Builder
		for _, value := range row {
			fmt.Fprintf(&text, "%t:%q ", value != nil, value)
		}
		observed.Rows = append(observed.Rows, text.String())
	}
	if observed.CommandTag = result.CommandTag.String(); !s.isOrdered {
		slices.Sort(observed.Rows)
	}
	return observed, result.Err
}

func (c *client) readResult(ctx context.Context, s *statement) *pgconn.Result {
	result := &pgconn.Result{}
	switch {
	case s.copyInput != "":
		result.CommandTag, result.Err = c.CopyFrom(ctx, strings.NewReader(s.copyInput), s.sql)
	case strings.HasPrefix(s.sql, "COPY"):
		var output bytes.Buffer
		result.CommandTag, result.Err = c.CopyTo(ctx, &output, s.sql)
		result.Rows = [][][]byte{{output.Bytes()}}
	case s.mode == modeSimple:
		results, err := c.Exec(ctx, s.sql).ReadAll()
		if result.Err = err; err == nil {
			return results[0]
		}
	case s.mode == modeUnnamed:
		return c.ExecParams(ctx, s.sql, s.values, s.typeOIDs, s.formats, s.resultFormats).Read()
	default:
		var name string
		if name, result.Err = c.prepareStatement(ctx, s); result.Err == nil {
			return c.ExecPrepared(ctx, name, s.values, s.formats, s.resultFormats).Read()
		}
	}
	return result
}

// prepareStatement uses the unnamed statement once the session has many, or if a constant depends on the settings at Parse.
func (c *client) prepareStatement(ctx context.Context, s *statement) (name string, err error) {
	key := fmt.Sprint(s.sql, s.typeOIDs)
	if name, isPrepared := c.preparedNames[key]; isPrepared {
		return name, nil
	}
	if len(c.preparedNames) < maxPreparedCount && !strings.Contains(s.sql, "'2030-") {
		name = fmt.Sprint("statement_", len(c.preparedNames))
	}
	if _, err = c.Prepare(ctx, name, s.sql, s.typeOIDs); err == nil && name != "" {
		c.preparedNames[key] = name
	}
	return name, err
}
