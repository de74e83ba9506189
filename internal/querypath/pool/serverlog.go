package pool

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A signal that ends a backend's wait for the standbys exposes a commit that a failover can lose. PostgreSQL logs a warning
// before that commit becomes visible. So each statement compares the size of the server's log with logSizeSetting, and reports
// a difference. Its answer then waits for a heartbeat that follows the first report of that size. See journal/decisions/terminated-commits.md.

const (
	// logSizeSetting is a size of the log that a committed heartbeat has followed. Without the setting, a session reports nothing.
	logSizeSetting = "pgrekey.log_size"
	// codeLogSize marks an INFO message with the size of the log, or with 0 if the log would not show the warning.
	codeLogSize = "PR041"
	// unknownLogSize differs from every size.
	unknownLogSize = -1
	// minLogSizeAge keeps the sessions of a server that logs continuously from updating logSizeSetting after each statement.
	minLogSizeAge = 100 * time.Millisecond
)

// logReport is a size of a server's log.
type logReport struct {
	size int64
	// firstTime is the readClock of a report of size. No later report of the same size shows a further exposed commit.
	firstTime time.Duration
}

// recordLogSize takes the text of a message with codeLogSize.
func (c *Connection) recordLogSize(text string) {
	size, _ := strconv.ParseInt(text, 10, 64) // 0 is always safe.
	if size <= 0 {
		c.owner.server.needsRowAge.Store(true)
	}
	shared := &c.owner.server.lastLogReport
	report := shared.Load()
	if report == nil || report.size != size || size <= 0 {
		report = &logReport{size: size, firstTime: readClock()}
		shared.Store(report)
	}
	c.logReport = report
}

// waitForLoggedCommits returns when the standbys have every commit whose warning precedes the connection's last report.
func (c *Connection) waitForLoggedCommits(ctx context.Context) error {
	if c.logReport == nil || c.isLogReportConfirmed() {
		return nil
	}
	c.owner.server.recordUse(readClock())
	c.owner.server.requestHeartbeat()
	return c.waitForLease(ctx, c.logReport.firstTime+shardmap.ReadLeaseDuration)
}

func (c *Connection) isLogReportConfirmed() bool {
	return int64(c.logReport.firstTime+shardmap.ReadLeaseDuration) < c.lease.expiry.Load()
}

// canStoreLogSize reports whether storeLogSize is safe and likely to end the session's reports.
func (c *Connection) canStoreLogSize() bool {
	return c.logReport != nil && c.logReport.size > 0 && readClock()-c.logReport.firstTime > minLogSizeAge && c.isLogReportConfirmed()
}

// storeLogSize requires an idle connection. After a failure, the session only keeps reporting.
func (c *Connection) storeLogSize() {
	c.logSizeSQL, c.logReport = fmt.Sprintf("SET %s = %d; ", logSizeSetting, c.logReport.size), nil
	_, _ = c.queryWithTimeout(c.logSizeSQL)
}
