package replica

import (
	"errors"
	"log/slog"
	"math/bits"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
)

const (
	// errorReportDelay keeps the errors of an ordinary failover out of the status.
	errorReportDelay = 3 * time.Second
	// readinessTimeout ends the readiness of a replica whose reconciliation is blocked, as by a frozen instance or disk.
	readinessTimeout = 15 * time.Second
	// electionErrorReportDelay lets an election finish without this replica, which is then rebuilt.
	electionErrorReportDelay = 10 * time.Second
)

// health is the result of the last reconciliations. Any goroutine may use it.
type health struct {
	logger *slog.Logger

	mutex   sync.Mutex
	isReady bool
	// resultTime is the end of the last reconciliation.
	resultTime time.Time
	// errorCount is the number of consecutive failed reconciliations, which began at errorSince.
	errorCount int
	errorSince time.Time
	// persistentError is the last error, once errors have repeated for errorReportDelay.
	persistentError error
}

func (h *health) clearReadiness() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isReady = false
}

func (h *health) recordResult(isReady, isElecting bool, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isReady, h.resultTime = isReady, time.Now()
	if err == nil {
		h.errorCount, h.persistentError = 0, nil
		return
	}
	h.errorCount++
	if h.errorCount == 1 {
		h.errorSince = time.Now()
	}
	if bits.OnesCount(uint(h.errorCount)) == 1 { //nolint:gosec // It is positive.
		h.logger.Warn("cannot reconcile the instance; retrying", "attempt", h.errorCount, "error", err)
	}
	delay := errorReportDelay
	if isElecting {
		delay = electionErrorReportDelay
	}
	if h.errorCount > 2*maxFailureCount && time.Since(h.errorSince) > delay {
		h.persistentError = err
	}
}

// completeReport requires that report has its PID.
func (h *health) completeReport(report clusterstatus.ReplicaReport) clusterstatus.ReplicaReport {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	report.IsReady = h.isReady && report.PID != 0 && time.Since(h.resultTime) < readinessTimeout
	if h.persistentError != nil {
		report.Error = h.persistentError.Error()
		_, report.IsWaitingForPeer = errors.AsType[*pgconn.ConnectError](h.persistentError)
	}
	return report
}
