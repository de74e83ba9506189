package etcdstore

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync/atomic"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// A cut writes the map while writes are paused, and every process decodes each version. So the fields that grow
// with the number of tables, which no cut changes, are stored compressed, and are encoded and decoded only when they change.

// storedMap is the value of mapKey.
type storedMap struct {
	// Map lacks the fields of mapSchema.
	shardmap.Map
	// Schema is the gzip of the JSON of a mapSchema. It is empty in a map that was never written.
	Schema []byte `json:"schema"`
}

type mapSchema struct {
	Tables    []catalog.Table     `json:"tables"`
	Sequences []shardmap.Sequence `json:"sequences"`
	// Layouts is for Current, Move.Target and LastMove.Target.
	Layouts [3]shardmap.LayoutKeys `json:"layouts"`
	// SequenceGrants is for Move and LastMove.
	SequenceGrants [2][]shardmap.SequenceGrant `json:"sequence_grants"`
}

// swapSchema exchanges the fields of schema with those of shardMap. It modifies no move or layout, but replaces them with copies.
func swapSchema(shardMap *shardmap.Map, schema *mapSchema) {
	shardMap.Tables, schema.Tables = schema.Tables, shardMap.Tables
	shardMap.Sequences, schema.Sequences = schema.Sequences, shardMap.Sequences
	shardMap.Current = swapLayoutKeys(shardMap.Current, &schema.Layouts[0])
	for index, field := range []**shardmap.Move{&shardMap.Move, &shardMap.LastMove} {
		if *field != nil {
			move := **field
			move.SequenceGrants, schema.SequenceGrants[index] = schema.SequenceGrants[index], move.SequenceGrants
			move.Target, *field = swapLayoutKeys(move.Target, &schema.Layouts[1+index]), &move
		}
	}
}

func swapLayoutKeys(layout *shardmap.Layout, keys *shardmap.LayoutKeys) *shardmap.Layout {
	if layout == nil {
		return nil
	}
	swapped := *layout
	swapped.TableKeys, swapped.Lookups, *keys = keys.TableKeys, keys.Lookups, shardmap.LayoutKeys{TableKeys: layout.TableKeys, Lookups: layout.Lookups}
	return &swapped
}

// cloneCollections copies the slices and maps of s, but not those inside their elements.
func (s mapSchema) cloneCollections() mapSchema {
	s.Tables, s.Sequences = slices.Clone(s.Tables), slices.Clone(s.Sequences)
	for index, keys := range s.Layouts {
		s.Layouts[index] = shardmap.LayoutKeys{TableKeys: maps.Clone(keys.TableKeys), Lookups: slices.Clone(keys.Lookups)}
	}
	for index, grants := range s.SequenceGrants {
		s.SequenceGrants[index] = slices.Clone(grants)
	}
	return s
}

// mapCodec remembers the schema that it decoded last. It is safe for concurrent use.
type mapCodec struct {
	latest atomic.Pointer[decodedSchema]
}

type decodedSchema struct {
	compressed []byte
	schema     mapSchema
}

// decodeSchema returns a schema whose collections are shared, and must not be modified.
func (c *mapCodec) decodeSchema(compressed []byte) (schema mapSchema, err error) {
	if len(compressed) == 0 {
		return schema, nil
	}
	if latest := c.latest.Load(); latest != nil && bytes.Equal(latest.compressed, compressed) {
		return latest.schema, nil
	}
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err == nil {
		err = json.NewDecoder(reader).Decode(&schema)
	}
	if err != nil {
		return schema, fmt.Errorf("decode the schema in etcd key %s: %w", mapKey, err)
	}
	c.latest.Store(&decodedSchema{compressed: compressed, schema: schema})
	return schema, nil
}

func encodeSchema(schema *mapSchema) ([]byte, error) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	if err := errors.Join(json.NewEncoder(writer).Encode(schema), writer.Close()); err != nil {
		return nil, fmt.Errorf("encode the schema in etcd key %s: %w", mapKey, err)
	}
	return compressed.Bytes(), nil
}

// decodeMap returns nil if the key does not exist.
func (c *mapCodec) decodeMap(value storedValue) (*shardmap.Map, error) {
	stored, err := decodeOptional[storedMap](mapKey, value)
	if stored == nil {
		return nil, err
	}
	schema, err := c.decodeSchema(stored.Schema)
	swapSchema(&stored.Map, &schema)
	return &stored.Map, err
}

// applyUpdate passes the complete map to update, writes the result back to stored, and returns it.
func (c *mapCodec) applyUpdate(stored *storedMap, update func(*shardmap.Map) error) (*shardmap.Map, error) {
	previous, err := c.decodeSchema(stored.Schema)
	if err != nil {
		return nil, err
	}
	shardMap := stored.Map
	swapSchema(&shardMap, new(previous.cloneCollections()))
	if err := update(&shardMap); err != nil {
		return nil, err
	}
	var next mapSchema
	stored.Map = shardMap
	swapSchema(&stored.Map, &next)
	if !reflect.DeepEqual(next, previous) { // It does not descend into the slices that both share.
		stored.Schema, err = encodeSchema(&next)
	}
	return &shardMap, err
}
