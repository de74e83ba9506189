package fence

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
)

const (
	keyCondition = " WHERE customer_id = $1 AND tenant_id = $2 AND account_id = $3"
	selectSQL    = "SELECT total, body FROM public.items" + keyCondition
	updateSQL    = "UPDATE public.items SET total = total + 1" + keyCondition
	insertSQL    = "INSERT INTO public.notes (customer_id, tenant_id, account_id) VALUES ($1, $2, $3)"
)

var parameterPattern = regexp.MustCompile(`\$\d`)

// request runs statements on the rows with key.
type request func(ctx context.Context, client *pgx.Conn, key int) error

// statements run in this order on the same keys, so each affects one row.
var statements = []struct {
	name string
	run  request
}{
	{"INSERT", newRequest("INSERT INTO public.items (customer_id, tenant_id, account_id) VALUES ($1, $2, $3)")},
	{"UPDATE", newRequest(updateSQL)},
	{"SELECT", newRequest(selectSQL)},
	{"literals", func(ctx context.Context, client *pgx.Conn, key int) error {
		_, err := client.Exec(ctx, parameterPattern.ReplaceAllString(selectSQL, strconv.Itoa(key)))
		return err
	}},
	{"transaction", runTransaction},
	{"pipeline", runPipeline},
	{"DELETE", newRequest("DELETE FROM public.items" + keyCondition)},
}

func newRequest(statements ...string) request {
	return func(ctx context.Context, client *pgx.Conn, key int) error {
		for _, sql := range statements {
			if tag, err := client.Exec(ctx, sql, key, key, key); err != nil {
				return err
			} else if tag.RowsAffected() != 1 {
				return fmt.Errorf("key %d has command tag %q; expected 1 row", key, tag)
			}
		}
		return nil
	}
}

func runTransaction(ctx context.Context, client *pgx.Conn, key int) error {
	return pgx.BeginFunc(ctx, client, func(pgx.Tx) error { return newRequest(selectSQL, updateSQL, insertSQL)(ctx, client, key) })
}

func runPipeline(ctx context.Context, client *pgx.Conn, key int) error {
	batch := &pgx.Batch{}
	for _, sql := range []string{selectSQL, updateSQL, insertSQL} {
		batch.Queue(sql, key, key, key)
	}
	return client.SendBatch(ctx, batch).Close()
}

type benchmark struct {
	options
	administrator  *pgx.Conn
	direct, routed *endpoint
}

// endpoint has the clients whose statements run in the backends of one database and user.
type endpoint struct {
	database, user string
	clients        []*pgx.Conn
}

func connectEndpoint(ctx context.Context, config *pgx.ConnConfig, clientCount int) (*endpoint, error) {
	target := &endpoint{database: config.Database, user: config.User}
	for range clientCount {
		client, err := pgx.ConnectConfig(ctx, config)
		if err != nil {
			return nil, err
		}
		target.clients = append(target.clients, client)
	}
	return target, nil
}

// compareStatements prints the medians of each statement. Round 0 fills the caches and is not counted.
func (b *benchmark) compareStatements(ctx context.Context, isInMove bool) error {
	for _, statement := range statements {
		var directCosts, routedCosts, ratios []float64
		for roundIndex := range b.roundCount + 1 {
			directCost, err := b.measureRound(ctx, b.direct, statement.run, roundIndex)
			if err != nil {
				return fmt.Errorf("direct %s: %w", statement.name, err)
			}
			routedCost, err := b.measureRound(ctx, b.routed, statement.run, roundIndex)
			if err != nil {
				return fmt.Errorf("routed %s: %w", statement.name, err)
			}
			if roundIndex > 0 {
				directCosts, routedCosts = append(directCosts, directCost), append(routedCosts, routedCost)
				ratios = append(ratios, routedCost/directCost)
			}
		}
		fmt.Printf("%-11s %-5t %9.1f %9.1f %6.2f %.2f to %.2f\n", statement.name, isInMove,
			computeMedian(directCosts), computeMedian(routedCosts), computeMedian(ratios), slices.Min(ratios), slices.Max(ratios))
	}
	return nil
}

func computeMedian(values []float64) float64 {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

// measureRound returns the backends' CPU time for each call of run, in microseconds.
func (b *benchmark) measureRound(ctx context.Context, target *endpoint, run request, roundIndex int) (float64, error) {
	startTimes, err := b.readCPUNanoseconds(ctx, target)
	if err != nil {
		return 0, err
	}
	var group errgroup.Group
	for clientIndex, client := range target.clients {
		firstKey := (roundIndex*b.clientCount + clientIndex) * b.statementCount
		group.Go(func() error { return executeForKeys(ctx, client, run, firstKey, b.statementCount) })
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	endTimes, err := b.readCPUNanoseconds(ctx, target)
	var nanoseconds uint64
	for pid, endTime := range endTimes {
		nanoseconds += endTime - startTimes[pid]
	}
	return float64(nanoseconds) / 1000 / float64(b.clientCount*b.statementCount), err
}

func executeForKeys(ctx context.Context, client *pgx.Conn, run request, firstKey, keyCount int) (err error) {
	for key := firstKey; err == nil && key < firstKey+keyCount; key++ {
		err = run(ctx, client, key)
	}
	return err
}

// readCPUNanoseconds returns the CPU time of each backend of target by its process ID.
func (b *benchmark) readCPUNanoseconds(ctx context.Context, target *endpoint) (map[int]uint64, error) {
	var pids []int
	err := b.administrator.QueryRow(ctx, `SELECT array_agg(pid) FROM pg_stat_activity
		WHERE backend_type = 'client backend' AND datname = $1 AND usename = $2`, target.database, target.user).Scan(&pids)
	times := map[int]uint64{}
	for _, pid := range pids {
		// An idle backend can have exited since the query.
		if process, err := procfs.NewProc(pid); err == nil {
			if statistics, err := process.Schedstat(); err == nil {
				times[pid] = statistics.RunningNanoseconds
			}
		}
	}
	return times, err
}
