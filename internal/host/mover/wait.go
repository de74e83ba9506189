package mover

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// connectWhen connects to the shard's primary once condition holds.
func (w *shardWorkers) connectWhen(ctx context.Context, condition func(*shardmap.State) bool) (*pgx.Conn, error) {
	if _, err := w.mover.Shuffle.View.WaitUntil(ctx, condition); err != nil {
		return nil, err
	}
	return pgx.ConnectConfig(ctx, w.config)
}
