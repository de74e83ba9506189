package lookup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// fanOutInterval is the number of rounds for each fan-out, whose load would otherwise distort the other figures.
	fanOutInterval = 10
	// sampleCount customers have their shards counted and their answers checked.
	sampleCount = 200
	// firstNewID is above every customer and tenant of the dataset.
	firstNewID = 1 << 40
	readSQL    = "SELECT id, total FROM invoices WHERE %s ORDER BY id DESC LIMIT 20"
	insertSQL  = "INSERT INTO %s (customer_id, tenant_id, account_id) VALUES ($1, $2, $3)"
)

type owner struct{ CustomerID, TenantID, AccountID int64 }

// measurement is one statement, whose parameters are the first parameterCount fields of an owner.
type measurement struct {
	name, sql      string
	parameterCount int
	// hasNewCustomer gives each round a customer of its own.
	hasNewCustomer, isFanOut bool
	latencies                []time.Duration
}

func listMeasurements() []*measurement {
	return []*measurement{
		{name: "read by both keys", sql: fmt.Sprintf(readSQL, "(customer_id, tenant_id, account_id) = ($1, $2, $3)"), parameterCount: 3},
		{name: "read by the old key", sql: fmt.Sprintf(readSQL, "customer_id = $1"), parameterCount: 1},
		{name: "read by a fan-out", sql: fmt.Sprintf(readSQL, "customer_id BETWEEN $1 AND $1"), parameterCount: 1, isFanOut: true},
		{name: "insert without an index", sql: fmt.Sprintf(insertSQL, "unindexed"), parameterCount: 3, hasNewCustomer: true},
		{name: "insert with a new entry", sql: fmt.Sprintf(insertSQL, "by_customer"), parameterCount: 3, hasNewCustomer: true},
		{name: "insert with an existing entry", sql: fmt.Sprintf(insertSQL, "by_customer"), parameterCount: 3, hasNewCustomer: true},
		{name: "insert with an index on id", sql: fmt.Sprintf(insertSQL, "by_id"), parameterCount: 3, hasNewCustomer: true},
	}
}

// measureStatements alternates the statements on one connection, so that other load on the machine affects them alike.
func measureStatements(ctx context.Context, dsn, otherDSN string, operationCount int) error {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	rows, _ := conn.Query(ctx, "SELECT DISTINCT customer_id, tenant_id, account_id FROM invoices")
	owners, err := pgx.CollectRows(rows, pgx.RowToStructByPos[owner])
	if err != nil {
		return err
	}
	measurements, random := listMeasurements(), rand.New(rand.NewPCG(1, 0))
	// The rounds below zero open the connections and prepare the statements on each shard.
	for round := -operationCount; round < operationCount; round++ {
		for _, m := range measurements {
			if err := m.runRound(ctx, conn, round, owners[random.IntN(len(owners))], owners[(round+operationCount)%len(owners)]); err != nil {
				return fmt.Errorf("%s: %w", m.name, err)
			}
		}
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "STATEMENT\tP50\tP99")
	for _, m := range measurements {
		slices.Sort(m.latencies)
		fmt.Fprintf(table, "%s\t%.2f ms\t%.2f ms\n", m.name, m.latencies[len(m.latencies)/2].Seconds()*1e3,
			m.latencies[len(m.latencies)*99/100].Seconds()*1e3)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	random.Shuffle(len(owners), func(first, second int) { owners[first], owners[second] = owners[second], owners[first] })
	return checkSamples(ctx, dsn, otherDSN, owners[:min(sampleCount, len(owners))])
}

// runRound reads the rows of readOwner, or inserts a row of a new customer for the account of writeOwner.
func (m *measurement) runRound(ctx context.Context, conn *pgx.Conn, round int, readOwner, writeOwner owner) error {
	if m.isFanOut && round%fanOutInterval != 0 {
		return nil
	}
	arguments := []any{readOwner.CustomerID, readOwner.TenantID, readOwner.AccountID}
	if m.hasNewCustomer {
		arguments = []any{firstNewID + round, writeOwner.TenantID, writeOwner.AccountID}
	}
	startTime := time.Now()
	_, err := conn.Exec(ctx, m.sql, arguments[:m.parameterCount]...)
	if round >= 0 {
		m.latencies = append(m.latencies, time.Since(startTime))
	}
	return err
}

// checkSamples compares the shards that run a read by the old key with those that hold its rows.
// It then adds a row of another tenant through the other router, and fails if a read misses it.
func checkSamples(ctx context.Context, dsn, otherDSN string, samples []owner) error {
	config, err := pgx.ParseConfig(dsn)
	if err != nil {
		return err
	}
	var shardCount, holderCount, missedCount int
	config.OnNotice = func(*pgconn.PgConn, *pgconn.Notice) { shardCount++ }
	reader, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer reader.Close(ctx)
	writer, err := pgx.Connect(ctx, otherDSN)
	if err != nil {
		return err
	}
	defer writer.Close(ctx)
	for _, sample := range samples {
		holders, err := reader.Exec(ctx, "SELECT DISTINCT concat(inet_server_addr(), ':', "+
			"inet_server_port()) FROM invoices WHERE customer_id BETWEEN $1 AND $1", sample.CustomerID)
		if err != nil {
			return err
		}
		holderCount += int(holders.RowsAffected())
		if _, err := reader.Exec(ctx, fmt.Sprintf(readSQL, "customer_id = $1 AND (SELECT report_shard())"), sample.CustomerID); err != nil {
			return err
		}
	}
	for index, sample := range samples {
		if _, err := writer.Exec(ctx, fmt.Sprintf(insertSQL, "invoices"), sample.CustomerID, firstNewID+index, 1); err != nil {
			return err
		}
		tag, err := reader.Exec(ctx, "SELECT FROM invoices WHERE customer_id = $1 AND tenant_id + 0 = $2", sample.CustomerID, firstNewID+index)
		if err != nil {
			return err
		}
		missedCount += 1 - int(tag.RowsAffected())
	}
	fmt.Printf("\n%d reads by the old key ran on %d shards, and %d hold their rows. They missed %d new rows.\n",
		len(samples), shardCount, holderCount, missedCount)
	if missedCount > 0 || shardCount > holderCount {
		return errors.New("a read by the old key missed a committed row, or ran on a shard without its rows")
	}
	return nil
}
