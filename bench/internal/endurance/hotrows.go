package endurance

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/test/faults"
)

const hotRowSchema = `
CREATE TABLE hot_rows (
    customer_id bigint, tenant_id bigint, account_id bigint, counter bigint NOT NULL DEFAULT 0,
    PRIMARY KEY (customer_id, tenant_id, account_id)
);`

const (
	hotRowRate    = 50
	updateTimeout = 30 * time.Second
	// maxUpdateDelay bounds the backlog of a row, so that a later burst does not hide a slow period.
	maxUpdateDelay = time.Second
	// minRateShare applies to each rateWindowLength seconds without a fault or the long transaction, which itself holds back vacuum.
	minRateShare     = 0.9
	rateWindowLength = 30
)

// hotRows is counters on the hot source, each with one client.
type hotRows struct {
	rows        []*hotRow
	updateCount atomic.Int64
	// baselineRate is the updates per second before the move, and windowRates has those of each window.
	baselineRate float64
	windowRates  []float64
}

type hotRow struct {
	dsn                  string
	conn                 *pgx.Conn
	customerID, tenantID int64
	// counter is the last value that the client received. unknownCount more updates may take effect at any time.
	counter, unknownCount int64
}

// acceptCounter records the value that follows increment acknowledged updates, and reports whether the history allows it.
func (r *hotRow) acceptCounter(counter, increment int64) bool {
	extraCount := counter - r.counter - increment
	isAllowed := extraCount >= 0 && extraCount <= r.unknownCount
	r.counter, r.unknownCount = counter, max(r.unknownCount-max(extraCount, 0), 0)
	return isAllowed
}

func (r *hotRow) incrementCounter(ctx context.Context) (counter int64, err error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), updateTimeout)
	defer cancel()
	if r.conn == nil || r.conn.IsClosed() {
		r.conn, err = pgx.Connect(ctx, r.dsn)
		if err != nil {
			return 0, err
		}
	}
	err = r.conn.QueryRow(ctx, `UPDATE hot_rows SET counter = counter + 1
		WHERE customer_id = $1 AND tenant_id = $2 AND account_id = 1 RETURNING counter`, r.customerID, r.tenantID).Scan(&counter)
	if err != nil {
		r.unknownCount++
	}
	return counter, err
}

func (b *benchmark) startHotRows(ctx context.Context) error {
	b.hotRows = &hotRows{}
	dsns := b.cluster.RouterDSNs
	for index := range b.hotRowCount {
		row := &hotRow{dsn: dsns[index%len(dsns)], customerID: b.cluster.Dataset.FindCustomer(0, 1), tenantID: int64(index)}
		if _, err := faults.QueryColumn[bool](ctx, dsns[:1], "INSERT INTO hot_rows VALUES ($1, $2, 1)",
			row.customerID, row.tenantID); err != nil {
			return err
		}
		b.hotRows.rows = append(b.hotRows.rows, row)
		b.monitors.Go(func() { b.updateHotRow(ctx, row) })
	}
	return nil
}

func (b *benchmark) updateHotRow(ctx context.Context, row *hotRow) {
	for dueTime := history.GetTime(); timeutil.Sleep(ctx, time.Duration(dueTime-history.GetTime())) == nil; {
		previous := row.counter
		if counter, err := row.incrementCounter(ctx); err == nil {
			if b.hotRows.updateCount.Add(1); !row.acceptCounter(counter, 1) {
				b.violations.addViolation("hot row value", "the counter of tenant %d went from %d to %d", row.tenantID, previous, counter)
			}
		}
		dueTime = max(dueTime+int64(time.Second/hotRowRate), history.GetTime()-int64(maxUpdateDelay))
	}
}

// measureRate returns the updates per second during the next duration.
func (h *hotRows) measureRate(ctx context.Context, duration time.Duration) (float64, error) {
	startTime, startCount := time.Now(), h.updateCount.Load()
	err := timeutil.Sleep(ctx, duration)
	return float64(h.updateCount.Load()-startCount) / time.Since(startTime).Seconds(), err
}

// measureHotSource measures the rate of the hot rows and the CPU use of their primary, without a move.
func (b *benchmark) measureHotSource(ctx context.Context) (err error) {
	sumCPUSeconds := func() (sum float64) {
		processes, _ := faults.ListProcesses(b.cluster.SelectInstance(b.cluster.ListInstances(b.hotShard)[0]))
		for _, process := range processes {
			stat, _ := process.Stat() // A process may exit at any time.
			sum += stat.CPUTime()
		}
		return sum
	}
	startSeconds := sumCPUSeconds()
	b.hotRows.baselineRate, err = b.hotRows.measureRate(ctx, baselineDuration)
	reportProgress("without a move, the hot rows take %.0f updates/s and their primary uses %.2f cores",
		b.hotRows.baselineRate, (sumCPUSeconds()-startSeconds)/baselineDuration.Seconds())
	return err
}

func (b *benchmark) watchHotRows(ctx context.Context) error {
	h, rateSum := b.hotRows, 0.0
	var rates []float64
	for {
		startTime := history.GetTime()
		rate, err := h.measureRate(ctx, time.Second)
		if err != nil {
			return err
		}
		if startTime < b.recoveryTime.Load() || b.isTransactionOpen.Load() {
			continue
		}
		rateSum, rates = rateSum+rate, append(rates, rate)
		if len(rates) < rateWindowLength {
			continue
		}
		rate = rateSum / rateWindowLength
		h.windowRates = append(h.windowRates, rate)
		if rate < minRateShare*h.baselineRate {
			b.violations.addViolation("hot rows", "%.0f updates/s, against %.0f without a move; by second: %.0f", rate, h.baselineRate, rates)
		}
		rateSum, rates = 0, nil
	}
}

func (h *hotRows) formatRates() string {
	if len(h.windowRates) == 0 {
		return fmt.Sprintf("not checked, because fewer than %d s were free of faults", rateWindowLength)
	}
	return fmt.Sprintf("%.0f updates/s without a move, and %.0f in the worst of %d windows", h.baselineRate, slices.Min(h.windowRates),
		len(h.windowRates))
}

func (h *hotRows) checkCounters(ctx context.Context, dsns []string) error {
	for _, row := range h.rows {
		expected := row.counter
		counters, err := faults.QueryColumn[int64](ctx, dsns, "SELECT counter FROM public.hot_rows WHERE tenant_id = $1", row.tenantID)
		if err != nil {
			return err
		}
		if len(counters) != 1 || !row.acceptCounter(counters[0], 0) {
			return fmt.Errorf("the stored counters of tenant %d are %v; expected %d", row.tenantID, counters, expected)
		}
	}
	return nil
}
