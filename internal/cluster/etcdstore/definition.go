package etcdstore

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// mapDefinition has the fields of a map that grow with the cluster or its schema, and that no cut changes.
type mapDefinition struct {
	// ID is unique to one write of definitionKey. It is empty if the map was never written.
	ID        string              `json:"id"`
	Roles     []auth.Role         `json:"roles,omitempty"`
	Tables    []catalog.Table     `json:"tables"`
	Sequences []shardmap.Sequence `json:"sequences"`
	Current   *shardmap.Layout    `json:"current"`
	// Moves is in the order of listMoves.
	Moves [2]moveDefinition `json:"moves"`
}

type moveDefinition struct {
	Target                  *shardmap.Layout `json:"target"`
	Result                  *shardmap.Layout `json:"result,omitempty"`
	VerifiedCatalogVersions []int32          `json:"verified_catalog_versions,omitempty"`
	MinGenerations          map[string]int64 `json:"min_generations,omitempty"`
}

func listMoves(shardMap *shardmap.Map) [2]*shardmap.Move {
	return [2]*shardmap.Move{shardMap.Move, shardMap.LastMove}
}

func swapValues[T any](left, right *T) { *left, *right = *right, *left }

// clonePointee returns a pointer to a shallow copy of *pointer, or nil if pointer is nil.
func clonePointee[T any](pointer *T) *T {
	if pointer == nil {
		return nil
	}
	return new(*pointer)
}

// swapDefinition exchanges the fields of definition with those of shardMap. It modifies no move, but replaces each with a copy.
func swapDefinition(shardMap *shardmap.Map, definition *mapDefinition) {
	swapValues(&shardMap.Roles, &definition.Roles)
	swapValues(&shardMap.Tables, &definition.Tables)
	swapValues(&shardMap.Sequences, &definition.Sequences)
	swapValues(&shardMap.Current, &definition.Current)
	shardMap.Move, shardMap.LastMove = clonePointee(shardMap.Move), clonePointee(shardMap.LastMove)
	for index, move := range listMoves(shardMap) {
		if fields := &definition.Moves[index]; move != nil {
			swapValues(&move.Target, &fields.Target)
			swapValues(&move.Result, &fields.Result)
			swapValues(&move.VerifiedCatalogVersions, &fields.VerifiedCatalogVersions)
			swapValues(&move.MinGenerations, &fields.MinGenerations)
		}
	}
}

// cloneCollections copies the layouts, slices and maps of d, but not those inside a table, a key or a lookup index.
func (d mapDefinition) cloneCollections() mapDefinition {
	d.Roles, d.Tables, d.Sequences, d.Current =
		slices.Clone(d.Roles), slices.Clone(d.Tables), slices.Clone(d.Sequences), cloneLayout(d.Current)
	for index, move := range d.Moves {
		d.Moves[index] = moveDefinition{
			Target: cloneLayout(move.Target), Result: cloneLayout(move.Result),
			VerifiedCatalogVersions: slices.Clone(move.VerifiedCatalogVersions), MinGenerations: maps.Clone(move.MinGenerations),
		}
	}
	return d
}

func cloneLayout(layout *shardmap.Layout) *shardmap.Layout {
	if layout = clonePointee(layout); layout != nil {
		layout.KeyColumns, layout.TableKeys, layout.Lookups =
			slices.Clone(layout.KeyColumns), maps.Clone(layout.TableKeys), slices.Clone(layout.Lookups)
		layout.Shards, layout.LowerBounds, layout.RangeShards =
			slices.Clone(layout.Shards), slices.Clone(layout.LowerBounds), slices.Clone(layout.RangeShards)
	}
	return layout
}

// encodeDefinition returns the value of definitionKey, which holds the gzip of the JSON of definition.
func encodeDefinition(definition *mapDefinition) (string, error) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	if err := errors.Join(json.NewEncoder(writer).Encode(definition), writer.Close()); err != nil {
		return "", fmt.Errorf("encode etcd key %s: %w", definitionKey, err)
	}
	return encodeValue(definitionKey, new(compressed.Bytes()))
}

// decodeDefinition returns the zero value if the key does not exist.
func decodeDefinition(value storedValue) (definition mapDefinition, err error) {
	compressed, err := decodeOptional[[]byte](definitionKey, value)
	if compressed == nil {
		return definition, err
	}
	reader, err := gzip.NewReader(bytes.NewReader(*compressed))
	if err == nil {
		err = json.NewDecoder(reader).Decode(&definition)
	}
	if err != nil {
		return definition, fmt.Errorf("decode etcd key %s: %w", definitionKey, err)
	}
	return definition, nil
}
