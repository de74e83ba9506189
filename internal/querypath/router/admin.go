package router

import (
	"context"
	"crypto/tls"
	"net/http"

	"github.com/pgrekey/pgrekey/internal/cluster/latency"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/model/regression"
	"github.com/pgrekey/pgrekey/internal/sql/shadow"
)

// serveAdmin serves AdminListener until ctx ends. Only clients with the cluster's certificate can connect.
func (r *router) serveAdmin(ctx context.Context) {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+shadow.Path, r.serveShadowReport)
	mux.Handle("GET "+shadow.SettingsPath, rpc.ServeJSON(r.recorder.ListSettingNames))
	mux.Handle("GET "+latency.Path, rpc.ServeJSON(r.metrics.durations.BuildReport))
	mux.Handle("GET "+regression.Path, rpc.ServeJSON(r.buildMeterReport))
	mux.HandleFunc("POST "+regression.MirrorPath, r.serveMirrorRequest)
	if err := rpc.ServeHTTP(ctx, tls.NewListener(r.AdminListener, r.Credentials.BuildServerTLSConfig()), mux, r.Logger); err != nil {
		r.Logger.Error("the admin listener has failed", "address", r.AdminListener.Addr(), "error", err)
	}
}
