package etcdstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"reflect"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A cut writes the map three times, and every process receives and decodes each version. So the map is stored as two keys:
// a mapHeader, whose size does not grow with the shard count, and a mapDefinition, which is written only when it changes.
//
// Invariants:
//   - A transaction that writes definitionKey also writes mapKey, so a compare-and-set of mapKey covers the whole map.
//   - A header is combined only with the definition whose ID it has, so no map mixes two versions.

var errDefinitionMismatch = errors.New("etcd key " + definitionKey + " does not have the version that " + mapKey + " refers to")

// mapHeader is the value of mapKey.
type mapHeader struct {
	// Map lacks the fields of mapDefinition and of storedRanges.
	shardmap.Map
	DefinitionID string `json:"definition_id"`
	// Ranges is in the order of listMoves.
	Ranges [2]storedRanges `json:"ranges"`
}

// UpdateMap applies update to a private copy of the map, whose Epoch is already
// incremented, and writes the result by compare-and-set. update runs again after
// a conflict. If it fails on the current map, nothing is written and its error is returned.
// If ctx ends, the write may or may not have happened.
//
// The slices and maps inside a table, a key or a lookup index are shared with other versions. Replace them instead of modifying them.
func (s *Store) UpdateMap(ctx context.Context, update func(*shardmap.Map) error) (*shardmap.Map, error) {
	return updateKey(ctx, s, mapKey, func(base storedValue) (*shardmap.Map, encodedValues, error) {
		shardMap, definition, err := s.loadPrivateMap(ctx, base)
		if err != nil {
			return nil, nil, err
		}
		shardMap.FormatVersion = cmp.Or(shardMap.FormatVersion, shardmap.FormatVersion)
		shardMap.Epoch++
		wasUnconfirmed := shardMap.IsUnconfirmed
		if err := update(shardMap); err != nil {
			return nil, nil, err
		}
		if wasUnconfirmed && shardMap.IsUnconfirmed {
			return nil, nil, shardmap.ErrUnconfirmed
		}
		values, err := encodeMap(shardMap, definition)
		return shardMap, values, err
	})
}

// loadPrivateMap returns a modifiable copy of the map whose header is base, and its definition. It reads from etcd
// only if the cache has another definition, and returns errDefinitionMismatch if etcd has another one too.
func (s *Store) loadPrivateMap(ctx context.Context, base storedValue) (*shardmap.Map, mapDefinition, error) {
	header, err := decodeOptional[mapHeader](mapKey, base)
	if header == nil {
		return &shardmap.Map{}, mapDefinition{}, err
	}
	if s.cache.getDefinition().ID != header.DefinitionID {
		if _, err := s.LoadState(ctx); err != nil {
			return nil, mapDefinition{}, err
		}
	}
	definition := s.cache.getDefinition()
	shardMap, err := header.restoreMap(definition.cloneCollections())
	return shardMap, definition, err
}

// restoreMap completes h.Map and returns it. It shares the layouts and collections of definition.
func (h *mapHeader) restoreMap(definition mapDefinition) (*shardmap.Map, error) {
	if h.DefinitionID != definition.ID || definition.ID == "" {
		return nil, errDefinitionMismatch
	}
	swapDefinition(&h.Map, &definition)
	for index, move := range listMoves(&h.Map) {
		if move != nil {
			newRangeOrder(move.Target).restoreRanges(move, h.Ranges[index])
		}
	}
	return &h.Map, nil
}

// decodeMap returns nil if mapKey, whose version is value, does not exist.
func decodeMap(value storedValue, definition mapDefinition) (*shardmap.Map, error) {
	header, err := decodeOptional[mapHeader](mapKey, value)
	if header == nil {
		return nil, err
	}
	return header.restoreMap(definition)
}

// encodeMap returns the header of shardMap, and its definition unless that equals previous.
func encodeMap(shardMap *shardmap.Map, previous mapDefinition) (values encodedValues, err error) {
	header, definition := mapHeader{Map: *shardMap}, mapDefinition{ID: previous.ID}
	swapDefinition(&header.Map, &definition)
	for index, move := range listMoves(&header.Map) {
		if move != nil {
			header.Ranges[index] = newRangeOrder(definition.Moves[index].Target).extractRanges(move)
		}
	}
	values = encodedValues{}
	if previous.ID == "" || !reflect.DeepEqual(definition, previous) { // It does not descend into the slices that both share.
		definition.ID = rand.Text()
		if values[definitionKey], err = encodeDefinition(&definition); err != nil {
			return nil, err
		}
	}
	header.DefinitionID = definition.ID
	values[mapKey], err = encodeValue(mapKey, &header)
	return values, err
}
