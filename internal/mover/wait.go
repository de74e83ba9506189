package mover

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// waitWithTimeout reports whether condition held within timeout.
func waitWithTimeout(ctx context.Context, view *shardmap.View, timeout time.Duration, condition func(*shardmap.State) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := view.WaitUntil(ctx, condition)
	return err == nil
}

// connectWhen connects to the shard's primary once condition holds.
func (w *shardWorkers) connectWhen(ctx context.Context, condition func(*shardmap.State) bool) (*pgx.Conn, error) {
	if _, err := w.mover.Shuffle.View.WaitUntil(ctx, condition); err != nil {
		return nil, err
	}
	return pgx.ConnectConfig(ctx, w.config)
}
