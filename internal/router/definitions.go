package router

import (
	"context"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/timeutil"
)

const (
	// definitionsInterval is how long a changed view, function or policy goes unnoticed.
	definitionsInterval    = 5 * time.Second
	definitionsReadTimeout = 5 * time.Second
	definitionsRetryDelay  = 100 * time.Millisecond
)

// runDefinitionsRefresh keeps the planner's views and functions current. Only the first read delays clients.
func (r *router) runDefinitionsRefresh(ctx context.Context) {
	markLoaded := sync.OnceFunc(func() { close(r.hasDefinitions) })
	for ctx.Err() == nil {
		delay := definitionsRetryDelay
		if r.View.GetState().Map != nil {
			if err := r.refreshDefinitions(ctx); err == nil {
				markLoaded()
				delay = definitionsInterval
			} else {
				r.Logger.Debug("cannot read the views and functions", "error", err)
			}
		}
		_ = timeutil.Sleep(ctx, delay)
	}
}

func (r *router) refreshDefinitions(ctx context.Context) error {
	groups := r.View.GetState().Groups
	for shard := range r.oidMaps.Range {
		if groups[shard.(string)] == nil {
			r.oidMaps.Delete(shard)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, definitionsReadTimeout)
	defer cancel()
	conn, err := r.connectToAnyShard(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx) //nolint:errcheck // The result has been read.
	definitions, err := catalog.ReadDefinitions(ctx, conn)
	if err == nil {
		r.planner.SetDefinitions(definitions)
	}
	return err
}

func (r *router) waitForDefinitions() error {
	select {
	case <-r.hasDefinitions:
		return nil
	case <-time.After(r.HoldTimeout):
		return pgwire.NewError(codeCannotConnectNow, "no shard is available to read the definitions of views and functions")
	}
}
