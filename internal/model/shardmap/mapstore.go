package shardmap

import "context"

// MapStore changes the map by compare-and-set. update sees the new epoch, and an error from it writes nothing.
type MapStore interface {
	UpdateMap(ctx context.Context, update func(*Map) error) (*Map, error)
}
