package router

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/pgrekey/pgrekey/internal/shadow"
)

const adminHeaderTimeout = 10 * time.Second

// serveAdmin serves AdminListener until ctx ends. Only clients with the cluster's certificate can connect.
func (r *router) serveAdmin(ctx context.Context) {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+shadow.Path, r.serveShadowReport)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: adminHeaderTimeout, ErrorLog: slog.NewLogLogger(r.Logger.Handler(), slog.LevelDebug)}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })() // Serve reports the result.
	if err := server.Serve(tls.NewListener(r.AdminListener, r.Credentials.BuildServerTLSConfig())); !errors.Is(err, http.ErrServerClosed) {
		r.Logger.Error("the admin listener has failed", "address", r.AdminListener.Addr(), "error", err)
	}
}
