package drivers_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgconn/ctxwatch"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/jackc/pgx/v5/stdlib"
	"github.com/stretchr/testify/require"
	gormpostgres "gorm.io/driver/postgres"
	"gorm.io/gorm"
	"gorm.io/gorm/logger"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	sleepSQL    = "SELECT pg_sleep(60)"
	cancelDelay = 200 * time.Millisecond
)

// buildConfig returns a configuration in which an expired context sends a cancel request and keeps the connection.
func (e *environment) buildConfig() *pgx.ConnConfig {
	config, err := pgx.ParseConfig(e.dsn + "&search_path=app&timezone=Asia/Tokyo")
	require.NoError(e.t, err)
	config.BuildContextWatcherHandler = func(conn *pgconn.PgConn) ctxwatch.Handler {
		return &pgconn.CancelRequestContextWatcherHandler{Conn: conn, DeadlineDelay: testTimeout}
	}
	return config
}

func (e *environment) openConnection() *pgx.Conn {
	conn, err := pgx.ConnectConfig(e.ctx, e.buildConfig())
	require.NoError(e.t, err)
	e.t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

// cancelSleep returns the SQLSTATE of a canceled statement. A timeout before the statement was sent has none.
func (e *environment) cancelSleep(execute func(context.Context) error) (sqlState string) {
	for attempt := range 8 {
		ctx, cancel := context.WithTimeout(e.ctx, cancelDelay<<attempt)
		err := execute(ctx)
		if cancel(); !pgconn.SafeToRetry(err) && !errors.Is(err, context.DeadlineExceeded) {
			return postgres.GetSQLState(err)
		}
	}
	return ""
}

type rating struct {
	Moods  []string
	Points int32
}

// startPgx sends and receives user-defined types in binary format, with the OIDs that it has loaded before the move.
func startPgx(e *environment, accountID int) runRound {
	conn := e.openConnection()
	types, err := conn.LoadTypes(e.ctx, []string{"app.mood", "app._mood", "app.rating"})
	require.NoError(e.t, err)
	conn.TypeMap().RegisterTypes(types)
	const insertSQL = "INSERT INTO notes (customer_id, tenant_id, account_id, moods, rating) VALUES ($1, $1, $2, $3, $4)"
	stored := rating{Moods: []string{"sad", "happy"}, Points: 3}
	return func(round int) (string, error) {
		if _, err := conn.Exec(e.ctx, insertSQL, round, accountID, stored.Moods, stored); err != nil {
			return "", err
		}
		_, duplicateErr := conn.Exec(e.ctx, insertSQL, round, accountID, stored.Moods, stored)
		var read rating
		var created string
		rows, _ := conn.Query(e.ctx, "SELECT rating, created::text FROM notes WHERE account_id = $1 AND moods = $2", accountID, stored.Moods)
		tag, err := pgx.ForEachRow(rows, []any{&read, &created}, func() error { return nil })
		canceled := e.cancelSleep(func(ctx context.Context) error { return conn.PgConn().Exec(ctx, sleepSQL).Close() })
		return fmt.Sprintf("%d|%s|%s|%s|%s", tag.RowsAffected(), strings.Join(read.Moods, ","), created,
			postgres.GetSQLState(duplicateErr), canceled), err
	}
}

// note is a GORM model.
type note struct {
	ID, CustomerID, TenantID, AccountID int
	Moods                               string
	Created                             string `gorm:"->"`
}

func startGORM(e *environment, accountID int) runRound {
	// Only the first connection has these settings, so a reconnection fails the test.
	config := e.buildConfig()
	config.RuntimeParams = map[string]string{}
	pool := stdlib.OpenDB(*config)
	pool.SetMaxOpenConns(1)
	e.t.Cleanup(func() { require.NoError(e.t, pool.Close()) })
	db, err := gorm.Open(gormpostgres.New(gormpostgres.Config{Conn: pool}), &gorm.Config{PrepareStmt: true, Logger: logger.Discard})
	require.NoError(e.t, err)
	require.NoError(e.t, errors.Join(db.Exec("SET search_path = app").Error, db.Exec("SET TIME ZONE 'Asia/Tokyo'").Error))
	return func(round int) (string, error) {
		created := note{CustomerID: round, TenantID: round, AccountID: accountID, Moods: "{}"}
		if err := db.Create(&created).Error; err != nil {
			return "", err
		}
		// Save finds the row by its id alone.
		created.Moods = "{sad,happy}"
		if err := db.Save(&created).Error; err != nil {
			return "", err
		}
		duplicateErr := db.Create(&note{CustomerID: round, TenantID: round, AccountID: accountID, Moods: "{}"}).Error
		var last note
		var rowCount int64
		columns, err := db.Migrator().ColumnTypes(&note{})
		if err = errors.Join(err, db.Model(&note{}).Where("account_id = ?", accountID).Count(&rowCount).Error,
			db.Select("moods, created::text").Last(&last, created.ID).Error); err != nil || len(columns) != 7 {
			return fmt.Sprint(len(columns), " columns"), err
		}
		canceled := e.cancelSleep(func(ctx context.Context) error { return db.WithContext(ctx).Exec(sleepSQL).Error })
		return fmt.Sprintf("%d|%s|%s|%s|%s", rowCount, strings.Trim(last.Moods, "{}"), last.Created,
			postgres.GetSQLState(duplicateErr), canceled), nil
	}
}

// startKeyTypeCheck prepares one statement with each type of parameter for the keys. Each must find every row.
func startKeyTypeCheck(e *environment, accountID int) runRound {
	conn := e.openConnection()
	encodeText := func(key int64) []byte { return fmt.Append(nil, key) }
	encodeInt8 := func(key int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(key)) }
	variants := []struct {
		typeOID uint32
		format  int16
		encode  func(int64) []byte
	}{
		{pgtype.Int4OID, pgtype.BinaryFormatCode, func(key int64) []byte { return encodeInt8(key)[4:] }},
		{pgtype.Int8OID, pgtype.BinaryFormatCode, encodeInt8},
		{pgtype.Int4OID, pgtype.TextFormatCode, encodeText},
		{pgtype.TextOID, pgtype.TextFormatCode, encodeText},
		{0, pgtype.TextFormatCode, func(key int64) []byte { return fmt.Appendf(nil, " %+04d ", key) }},
	}
	// The system column is refused unless the statement is routed to one shard.
	sql := fmt.Sprintf("SELECT customer_id, ctid FROM notes WHERE customer_id = $1::bigint AND tenant_id = $1::bigint AND account_id = %d",
		accountID)
	for index, variant := range variants {
		_, err := conn.PgConn().Prepare(e.ctx, fmt.Sprint("find_", index), sql, []uint32{variant.typeOID})
		require.NoError(e.t, err)
	}
	getKey := func(round int) int64 { return int64(round * (1 - round%2*2)) }
	return func(round int) (string, error) {
		if _, err := conn.Exec(e.ctx, "INSERT INTO notes (customer_id, tenant_id, account_id) VALUES ($1, $1, $2)",
			getKey(round), accountID); err != nil {
			return "", err
		}
		for _, key := range []int64{getKey(round), getKey(1 + round/2), getKey(1)} {
			for index, variant := range variants {
				result := conn.PgConn().ExecPrepared(e.ctx, fmt.Sprint("find_", index), [][]byte{variant.encode(key)},
					[]int16{variant.format}, nil).Read()
				if len(result.Rows) != 1 || string(result.Rows[0][0]) != fmt.Sprint(key) {
					return fmt.Sprintf("rows %q for key %d and variant %d", result.Rows, key, index), result.Err
				}
			}
		}
		return fmt.Sprint(round, reportSuffix), nil
	}
}
