// Package monitoring serves the metrics and the health of one process.
//
// The listener is plain HTTP without authentication, because Prometheus and load balancers
// must not hold the cluster's certificate, which grants every admin command. So it is
// read-only, and no response may contain a user's identifiers, values or SQL.
package monitoring

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const (
	// checkTimeout bounds one readiness check, and one call of a collect function.
	checkTimeout             = 3 * time.Second
	maxConcurrentScrapeCount = 8
)

var readyMetric = NewGauge("ready", "1 if /readyz of the process answers 200.", "role")

// Endpoint has the metrics and the readiness of one process. It is safe for concurrent use.
type Endpoint struct {
	registry       *prometheus.Registry
	checkReadiness atomic.Pointer[func(context.Context) error]
}

// NewEndpoint returns the endpoint of a process that is not ready yet.
func NewEndpoint(role string) *Endpoint {
	e := &Endpoint{registry: prometheus.NewRegistry()}
	e.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	e.SetReadinessCheck(func(context.Context) error { return errors.New("the process is waiting for the cluster's state") })
	e.AddCollector(func(ctx context.Context, scrape Scrape) {
		scrape.AddBool(readyMetric, e.runReadinessCheck(ctx) == nil, role)
	})
	return e
}

// SetReadinessCheck replaces the check of /readyz. Its error becomes the body of the response.
func (e *Endpoint) SetReadinessCheck(check func(context.Context) error) {
	e.checkReadiness.Store(&check)
}

func (e *Endpoint) runReadinessCheck(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	return (*e.checkReadiness.Load())(ctx)
}

// AddCollector makes every scrape call collect. Reading the state at that time costs
// nothing between scrapes, and leaves no series of a shard that is gone.
func (e *Endpoint) AddCollector(collect func(context.Context, Scrape)) {
	e.registry.MustRegister(functionCollector(collect))
}

// BuildHandler returns the handler of /metrics, /healthz and /readyz.
func (e *Endpoint) BuildHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(e.registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapeCount}))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, request *http.Request) {
		if err := e.runReadinessCheck(request.Context()); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ready")
	})
	return mux
}
