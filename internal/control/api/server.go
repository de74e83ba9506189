// Package api is the admin API of a move: JSON over HTTPS with mutual TLS, served by every controller.
package api

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/cluster/eventlog"
	"github.com/pgrekey/pgrekey/internal/cluster/health"
	"github.com/pgrekey/pgrekey/internal/cluster/latency"
	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/datapath/conflict"
	"github.com/pgrekey/pgrekey/internal/model/regression"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

const (
	pathPrefix    = "/v1/reshard/"
	statusPath    = pathPrefix + "status"
	planPath      = pathPrefix + "plan"
	startPath     = pathPrefix + "start"
	requestPath   = pathPrefix + "request"
	pausePath     = pathPrefix + "pause"
	throttlePath  = pathPrefix + "throttle"
	resyncPath    = pathPrefix + "resync"
	conflictsPath = pathPrefix + "conflicts"
	tenantPath    = pathPrefix + "tenant"
	resolvePath   = pathPrefix + "resolve"
	explainPath   = pathPrefix + "explain"
	mirrorPath    = pathPrefix + "mirror"
	cleanupPath   = pathPrefix + "cleanup"

	jsonMediaType   = "application/json"
	maxRequestBytes = 1 << 20
)

// command is the body of every request.
type command[Arguments any] struct {
	// SeenEpoch is the epoch of the status that the client read before it sent the command.
	SeenEpoch int64     `json:"seen_epoch"`
	Arguments Arguments `json:"arguments"`
}

// RegisterHandlers adds the API to mux. Status 409 is a refusal (see writeRefusal);
// after status 503 the request can be repeated, on any controller.
func RegisterHandlers(mux *http.ServeMux, w *workflow.Workflow, history *latency.History) {
	handleCommand(mux, statusPath, func(ctx context.Context, _ int64, _ struct{}) (*workflow.Status, error) { return w.GetStatus(ctx) })
	handleCommand(mux, planPath, func(ctx context.Context, _ int64, request preflight.Request) (*preflight.Plan, error) {
		return w.CreatePlan(ctx, request)
	})
	handleCommand(mux, startPath, auditCommand(w, describeStart, w.StartMove))
	handleCommand(mux, requestPath, auditCommand(w, describeRequest, w.SubmitRequest))
	handleCommand(mux, pausePath, auditCommand(w, describePause, func(ctx context.Context, seenEpoch int64, isPaused bool) (struct{}, error) {
		return struct{}{}, w.SetPaused(ctx, seenEpoch, isPaused)
	}))
	handleCommand(mux, throttlePath, auditCommand(w, describeThrottle, w.SetThrottle))
	handleCommand(mux, resyncPath,
		auditCommand(w, describeResync, func(ctx context.Context, seenEpoch int64, request workflow.ResyncRequest) (struct{}, error) {
			return struct{}{}, w.ResynchronizeRows(ctx, seenEpoch, request)
		}))
	handleCommand(mux, conflictsPath, func(ctx context.Context, _ int64, _ struct{}) ([]conflict.Conflict, error) {
		return w.ListConflicts(ctx)
	})
	handleCommand(mux, tenantPath, func(ctx context.Context, _ int64, value string) (*workflow.TenantLocation, error) {
		return w.LocateTenant(ctx, value)
	})
	handleCommand(mux, explainPath, func(ctx context.Context, _ int64, request workflow.ExplainRequest) ([]workflow.ExplainedRoute, error) {
		return w.ExplainStatement(ctx, request)
	})
	handleCommand(mux, mirrorPath, func(ctx context.Context, _ int64, request regression.MirrorRequest) (*regression.MirrorReport, error) {
		return w.MirrorReads(ctx, request)
	})
	handleCommand(mux, resolvePath, auditCommand(w, describeResolve, func(ctx context.Context, _ int64, rowID string) (*conflict.Row, error) {
		return w.ResolveConflict(ctx, rowID)
	}))
	handleCommand(mux, cleanupPath, auditCommand(w, describeCleanup,
		func(ctx context.Context, _ int64, request workflow.CleanupRequest) ([]string, error) {
			return w.DeleteRetiredShards(ctx, request)
		}))
	handleCommand(mux, auditPath, func(ctx context.Context, _ int64, maxCount int) ([]eventlog.Action, error) {
		return eventlog.ListActions(ctx, w.Store, maxCount)
	})
	handleCommand(mux, healthPath, func(ctx context.Context, _ int64, _ struct{}) (*health.Report, error) { return w.GetHealth(ctx) })
	handleCommand(mux, usagePath, func(ctx context.Context, _ int64, _ struct{}) (*preflight.Usage, error) { return w.MeasureUsage(ctx) })
	handleCommand(mux, overviewPath, (&overviewBuilder{workflow: w, history: history}).buildOverview)
}

type commandFunc[Arguments, Result any] = func(ctx context.Context, seenEpoch int64, arguments Arguments) (Result, error)

func handleCommand[Arguments, Result any](mux *http.ServeMux, path string, run commandFunc[Arguments, Result]) {
	mux.HandleFunc("POST "+path, func(writer http.ResponseWriter, request *http.Request) {
		var body command[Arguments]
		decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxRequestBytes))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&body); err != nil {
			http.Error(writer, "the request is invalid: "+err.Error(), http.StatusBadRequest)
			return
		}
		result, err := run(addCaller(request), body.SeenEpoch, body.Arguments)
		if _, isRefused := errors.AsType[workflow.RefusedError](err); isRefused {
			writeRefusal(writer, request, err)
			return
		} else if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		writer.Header().Set("Content-Type", jsonMediaType)
		_ = json.NewEncoder(writer).Encode(result) // An error means that the client has disconnected.
	})
}

// writeRefusal sends err as text or, if it lists problems and the client asks for that, as the JSON form of a refusal.Error.
func writeRefusal(writer http.ResponseWriter, request *http.Request, err error) {
	refused, hasProblems := errors.AsType[*refusal.Error](err)
	if !hasProblems || request.Header.Get("Accept") != jsonMediaType {
		http.Error(writer, err.Error(), http.StatusConflict)
		return
	}
	writer.Header().Set("Content-Type", jsonMediaType)
	writer.WriteHeader(http.StatusConflict)
	_ = json.NewEncoder(writer).Encode(refused) // An error means that the client has disconnected.
}
