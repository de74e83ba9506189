// Package shardmaptest supports tests that keep the map in memory.
package shardmaptest

import (
	"encoding/json"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// ApplyUpdate returns what etcdstore.Store.UpdateMap would store: a copy of current with the next epoch, changed by update.
func ApplyUpdate(current *shardmap.Map, update func(*shardmap.Map) error) (*shardmap.Map, error) {
	encoded, err := json.Marshal(current)
	if err != nil {
		return nil, err
	}
	next := &shardmap.Map{}
	if err := json.Unmarshal(encoded, next); err != nil {
		return nil, err
	}
	next.Epoch++
	if err := update(next); err != nil {
		return nil, err
	}
	return next, nil
}
