package router

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/pgrekey/pgrekey/internal/base/monitoring"
	"github.com/pgrekey/pgrekey/internal/cluster/latency"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

var (
	requestDurationMetric = monitoring.NewHistogram("router_request_duration_seconds",
		"Time from the first message of a request until its reply is complete.", "kind")
	errorMetric       = monitoring.NewCounter("router_errors_total", "Errors that requests returned, by SQLSTATE.", "sqlstate")
	clientMetric      = monitoring.NewGauge("router_clients", "Open client connections.")
	maxClientMetric   = monitoring.NewGauge("router_max_clients", "The limit of client connections.")
	heldRequestMetric = monitoring.NewGauge("router_held_requests", "Requests that wait for a cut or a failover.")
)

// countedCodes has the label values of errorMetric. Applications can raise any SQLSTATE, so the rest shares the last one.
var countedCodes = [...]string{codeOutcomeUnknown, codeNotSupported, codeSerializationFailure, codeTooManyConnections, codeQueryCanceled,
	"other"}

// requestMetrics is updated by all sessions.
type requestMetrics struct {
	durations   latency.Recorder
	errorCounts [len(countedCodes)]atomic.Uint64
}

func (m *requestMetrics) recordError(code string) {
	index := slices.Index(countedCodes[:], code)
	if index < 0 {
		index = len(countedCodes) - 1
	}
	m.errorCounts[index].Add(1)
}

// classifyRequest returns the kind of a request whose last statement has lastKind, which is zero if it has none.
func classifyRequest(lastKind sqlroute.Kind) latency.Kind {
	switch lastKind {
	case sqlroute.KindRead, sqlroute.KindLockingRead:
		return latency.KindRead
	case sqlroute.KindWrite, sqlroute.KindCommit:
		return latency.KindWrite
	default:
		return latency.KindOther
	}
}

// registerMonitoring reports the router as ready until acceptCtx ends, so a load balancer sees the start of the drain.
func (r *router) registerMonitoring(acceptCtx context.Context) {
	r.Monitoring.SetReadinessCheck(func(context.Context) error {
		if acceptCtx.Err() != nil {
			return errors.New("the router is draining")
		}
		select {
		case <-r.hasDefinitions:
			return nil
		default:
			return errors.New("the router has not read the schema from any shard yet")
		}
	})
	r.Monitoring.AddCollector(func(_ context.Context, scrape monitoring.Scrape) {
		for kind, histogram := range r.metrics.durations.BuildReport() {
			scrape.AddHistogram(requestDurationMetric, latency.UpperBounds[:], histogram.Counts[:], histogram.Sum.Seconds(),
				latency.Kind(kind).String())
		}
		for index, code := range countedCodes {
			scrape.Add(errorMetric, float64(r.metrics.errorCounts[index].Load()), code)
		}
		scrape.Add(clientMetric, float64(r.clientCount.Load()))
		scrape.Add(maxClientMetric, float64(r.MaxClientCount))
		scrape.Add(heldRequestMetric, float64(r.heldRequestCount.Load()))
		scrape.Add(monitoring.EpochMetric, float64(r.View.GetState().Map.Epoch))
	})
}
