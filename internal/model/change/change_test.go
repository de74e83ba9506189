package change_test

import (
	"encoding/binary"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const columnCount = 3

// createSchema returns a schema with one table of an identity column and two others.
func createSchema(t require.TestingT) *change.Schema {
	table := catalog.Table{
		Schema: "public", Name: "t", PrimaryKey: []string{"id"}, Columns: []catalog.Column{{Name: "id"}, {Name: "a"}, {Name: "b"}},
	}
	createLayout := func(shard string) *shardmap.Layout {
		return &shardmap.Layout{
			Shards: []string{shard}, LowerBounds: []keyspace.ID{keyspace.FullInterval.First, 0}, RangeShards: []int{0, 0},
			TableKeys: map[string]keyspace.Key{table.FormatName(): {Length: 1, Columns: []keyspace.Column{{Name: "id", Type: keyspace.TypeText}}}},
		}
	}
	schema, err := change.NewSchema(&shardmap.Map{
		Tables: []catalog.Table{table}, Current: createLayout("old"), Move: &shardmap.Move{Target: createLayout("new")},
	}, "old")
	require.NoError(t, err)
	return schema
}

func drawValue(t *rapid.T, canBeAbsent bool) change.Value {
	switch rapid.IntRange(0, 3).Draw(t, "kind") {
	case 0:
		return change.Value{IsPresent: !canBeAbsent}
	case 1:
		return change.Value{IsPresent: true}
	}
	data := append([]byte{}, rapid.SliceOfN(rapid.Byte(), 0, 200).Draw(t, "data")...)
	return change.Value{IsPresent: true, Data: data, IsText: rapid.Bool().Draw(t, "isText")}
}

func TestSchema_Decode(t *testing.T) {
	t.Parallel()
	schema := createSchema(t)
	rapid.Check(t, func(t *rapid.T) {
		original := change.Change{
			Position: change.Position{LSN: walpos.LSN(rapid.Uint64().Draw(t, "lsn")), Ordinal: rapid.Uint64().Draw(t, "ordinal")},
			Kind:     rapid.SampledFrom([]change.Kind{change.KindInsert, change.KindUpdate, change.KindDelete}).Draw(t, "kind"),
			Range:    rapid.IntRange(0, 1).Draw(t, "range"),
			Values:   []change.Value{drawValue(t, true), drawValue(t, true), drawValue(t, true)},
		}
		encoded := original.Encode()
		decoded, err := schema.Decode(encoded)
		require.NoError(t, err)
		require.Equal(t, original, decoded)
		_, err = schema.Decode(encoded[:rapid.IntRange(0, len(encoded)-1).Draw(t, "length")])
		require.ErrorIs(t, err, change.ErrMalformed)
	})
}

func TestSchema_DecodeReadsFormatVersion1(t *testing.T) {
	t.Parallel()
	decoded, err := createSchema(t).Decode([]byte("\x07\x01U\x00\x01" + "\x04id" + "\x01" + "\x00"))
	require.NoError(t, err)
	require.Equal(t, change.Change{
		Position: change.Position{LSN: 7, Ordinal: 1}, Kind: change.KindUpdate, Range: 1,
		Values: []change.Value{{Data: []byte("id"), IsPresent: true}, {IsPresent: true}, {}},
	}, decoded)
}

func FuzzParseTextMessage(f *testing.F) {
	f.Add([]byte(`{"relation": 1, "new": [{"column": 0, "prefix": "\n<", "suffix": 3}, {"column": 1, "prefix": null, "suffix": null}]}`))
	f.Add([]byte(`{"new": [{"column": 3}, {"column": 2, "prefix": "a"}, {"suffix": 5}]}`))
	f.Add([]byte(`{"new": [{"column": -1}]}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		logged := []byte("<a/>")
		values := []change.Value{{Data: logged, IsPresent: true}, {IsPresent: true}, {}}
		change.ReplaceWithTexts(values, change.ParseTextMessage(content).NewTexts)
		require.Equal(t, "<a/>", string(logged))
		require.NotNil(t, values[0].Data)
		require.Equal(t, []change.Value{{IsPresent: true}, {}}, values[1:])
	})
}

// applyChange applies next to rows, which is by identity.
func applyChange(t *rapid.T, rows map[string][]change.Value, next change.Change, isReplacement bool) {
	id, values := string(next.Values[0].Data), slices.Clone(next.Values)
	switch next.Kind {
	case change.KindDelete:
		delete(rows, id)
		return
	case change.KindUpdate:
		require.Contains(t, rows, id)
		change.FillAbsentValues(values, rows[id])
	case change.KindInsert:
		require.True(t, isReplacement || rows[id] == nil, "an insert of the existing row %q is not marked as a replacement", id)
	}
	rows[id] = values
}

func TestCoalescer_AddChange(t *testing.T) {
	t.Parallel()
	schema := createSchema(t)
	rapid.Check(t, func(t *rapid.T) {
		expected, actual := map[string][]change.Value{}, map[string][]change.Value{}
		for range rapid.IntRange(1, 4).Draw(t, "batchCount") {
			coalescer := change.NewCoalescer(schema)
			for range rapid.IntRange(0, 12).Draw(t, "changeCount") {
				id, kind := rapid.SampledFrom([]string{"x", "y", "z"}).Draw(t, "id"), change.KindInsert
				if expected[id] != nil {
					kind = rapid.SampledFrom([]change.Kind{change.KindUpdate, change.KindDelete}).Draw(t, "kind")
				}
				canBeAbsent := kind != change.KindInsert
				next := change.Change{
					Kind: kind, Values: []change.Value{{IsPresent: true, Data: []byte(id)}, drawValue(t, canBeAbsent), drawValue(t, canBeAbsent)},
				}
				applyChange(t, expected, next, false)
				coalescer.AddChange("old", next)
			}
			require.LessOrEqual(t, len(coalescer.NetChanges), 3)
			for _, net := range coalescer.NetChanges {
				applyChange(t, actual, net.Change, net.IsReplacement)
			}
			require.Equal(t, expected, actual)
		}
	})
}

func FuzzSchema_Decode(f *testing.F) {
	schema := createSchema(f)
	f.Add((&change.Change{
		Kind: change.KindUpdate, Values: []change.Value{{IsPresent: true, Data: []byte("x")}, {IsPresent: true}, {}},
	}).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := schema.Decode(encoded)
		if err != nil {
			require.ErrorIs(t, err, change.ErrMalformed)
			return
		}
		repeated, err := schema.Decode(decoded.Encode())
		require.NoError(t, err)
		require.Equal(t, decoded, repeated)
	})
}

func FuzzParseCopyRow(f *testing.F) {
	f.Add([]byte("\x00\x03" + "\x00\x00\x00\x01x" + "\xff\xff\xff\xff" + "\x00\x00\x00\x00"))
	f.Add([]byte(change.CopyTrailer))
	f.Fuzz(func(t *testing.T, row []byte) {
		values := make([]change.Value, columnCount)
		if change.ParseCopyRow(row, values) != nil {
			return
		}
		rebuilt := binary.BigEndian.AppendUint16(nil, columnCount)
		for _, value := range values {
			length := uint32(len(value.Data))
			if value.Data == nil {
				length = ^uint32(0)
			}
			rebuilt = append(binary.BigEndian.AppendUint32(rebuilt, length), value.Data...)
		}
		require.Equal(t, row, rebuilt)
	})
}

func TestSchema_Weigh_CountsEachNull(t *testing.T) {
	t.Parallel()
	const columnCount = 200
	schema := &change.Schema{Tables: []*change.Table{{}, {Columns: make([]catalog.Column, columnCount)}}}
	sparse := &change.Change{Position: change.Position{LSN: 1 << 40}, TableIndex: 1, Values: make([]change.Value, columnCount)}
	require.GreaterOrEqual(t, schema.Weigh(sparse.Encode()), int64(columnCount*reflect.TypeFor[change.Value]().Size()))
	sparse.Values[0] = change.Value{IsPresent: true, Data: make([]byte, 1<<20)}
	require.EqualValues(t, 2*len(sparse.Encode()), schema.Weigh(sparse.Encode(), sparse.Encode()))
}
