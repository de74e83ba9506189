package reader

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// After a cut, the former owner would apply the delete of a parked row to its own follower row.
func TestDecoder_SkipsTheDeleteOfAParkedRow(t *testing.T) {
	t.Parallel()
	tables := []catalog.Table{{Schema: "public", Name: "items", Columns: []catalog.Column{{Name: "k", KeyType: keyspace.TypeText}}}}
	current, err := placement.CreateUniformLayout(1, 1, []string{"k"}, tables)
	require.NoError(t, err)
	target, err := placement.CreateUniformLayout(2, 1, []string{"k"}, tables)
	require.NoError(t, err)
	schema, err := change.NewSchema(&shardmap.Map{Tables: tables, Current: current, Move: &shardmap.Move{Target: target}}, current.Shards[0])
	require.NoError(t, err)
	var deletedKeys []string
	d := newDecoder(schema, "secret", func(_ int, _ uint32, next *change.Change) error {
		deletedKeys = append(deletedKeys, string(next.Values[0].Data))
		return nil
	}, func(change.Position) {})
	createDelete := func(key string) pglogrepl.Message {
		column := &pglogrepl.TupleDataColumn{DataType: pglogrepl.TupleDataTypeBinary, Data: []byte(key)}
		return &pglogrepl.DeleteMessage{OldTuple: &pglogrepl.TupleData{Columns: []*pglogrepl.TupleDataColumn{column}}}
	}
	createMarker := func(content string) pglogrepl.Message {
		content = change.ComputeMarkerProof("secret", 0) + content
		return &pglogrepl.LogicalDecodingMessage{Transactional: true, Prefix: change.ParkingMessagePrefix, Content: []byte(content)}
	}
	for _, message := range []pglogrepl.Message{
		&pglogrepl.BeginMessage{FinalLSN: 1},
		&pglogrepl.RelationMessage{
			Namespace: "public", RelationName: "items", Columns: []*pglogrepl.RelationMessageColumn{{Name: "k", Flags: relationKeyFlag}},
		},
		createDelete("before"), createMarker(change.ParkingBegin), createDelete("parked"), createMarker("end"), createDelete("after"),
	} {
		require.NoError(t, d.decodeMessage(message))
	}
	require.Equal(t, []string{"before", "after"}, deletedKeys)
}

// createTuple takes "" for NULL and "?" for an unchanged out-of-line value.
func createTuple(values ...string) *pglogrepl.TupleData {
	tuple := &pglogrepl.TupleData{}
	for _, value := range values {
		dataType := map[string]uint8{"": pglogrepl.TupleDataTypeNull, "?": pglogrepl.TupleDataTypeToast}[value]
		column := &pglogrepl.TupleDataColumn{DataType: cmp.Or(dataType, pglogrepl.TupleDataTypeBinary), Data: []byte(value)}
		tuple.Columns = append(tuple.Columns, column)
	}
	return tuple
}

func createIdentityMessage(values ...string) pglogrepl.Message {
	content := make([]byte, 4)
	for _, value := range append([]string{"\x00\x00\x00\x00"}, values...) {
		content = append(binary.BigEndian.AppendUint64(content, uint64(len(value))), value...)
	}
	return &pglogrepl.LogicalDecodingMessage{Transactional: true, Prefix: change.IdentityMessagePrefix, Content: content}
}

// decodeTransaction returns the changes of messages to a table with the primary key id, the shard key k and a body.
func decodeTransaction(t *testing.T, messages []pglogrepl.Message) (string, error) {
	columns := []catalog.Column{{Name: "id"}, {Name: "k", KeyType: keyspace.TypeText}, {Name: "body"}}
	tables := []catalog.Table{{Schema: "public", Name: "items", PrimaryKey: []string{"id"}, Columns: columns}}
	layout, err := placement.CreateUniformLayout(1, 1, []string{"k"}, tables)
	require.NoError(t, err)
	schema, err := change.NewSchema(&shardmap.Map{Tables: tables, Current: layout, Move: &shardmap.Move{Target: layout}}, layout.Shards[0])
	require.NoError(t, err)
	var words []string
	d := newDecoder(schema, "secret", func(_ int, _ uint32, next *change.Change) error {
		words = append(words, fmt.Sprintf("%d%c", next.Position.Ordinal, next.Kind))
		for _, value := range next.Values {
			words = append(words, map[bool]string{true: string(value.Data), false: "?"}[value.IsPresent])
		}
		return nil
	}, func(change.Position) {})
	relation := &pglogrepl.RelationMessage{
		Namespace: "public", RelationName: "items",
		Columns: []*pglogrepl.RelationMessageColumn{{Name: "id", Flags: relationKeyFlag}, {Name: "k"}, {Name: "body"}},
	}
	for _, message := range append([]pglogrepl.Message{&pglogrepl.BeginMessage{FinalLSN: 1}, relation}, messages...) {
		err = errors.Join(err, d.decodeMessage(message))
	}
	return strings.Join(words, " "), err
}

func TestDecoder_DecodeMessage(t *testing.T) {
	t.Parallel()
	type messages = []pglogrepl.Message
	oldIdentity, deletion := createIdentityMessage("7", "a"), &pglogrepl.DeleteMessage{OldTuple: createTuple("7", "", "")}
	update := &pglogrepl.UpdateMessage{NewTuple: createTuple("7", "a", "?")}
	for name, test := range map[string]struct {
		messages      messages
		expected      string
		expectedError error
	}{
		"insert":          {messages: messages{&pglogrepl.InsertMessage{Tuple: createTuple("7", "a", "x")}}, expected: "1I 7 a x"},
		"update, delete":  {messages: messages{oldIdentity, update, oldIdentity, deletion}, expected: "1U 7 a ? 2D 7 a ?"},
		"shard key":       {messages: messages{createIdentityMessage("7", "b"), update}, expected: "1D 7 b ? 2I 7 a ?"},
		"earlier message": {messages: messages{createIdentityMessage("7", "b"), oldIdentity, update}, expected: "1U 7 a ?"},
		"skipped row":     {messages: messages{oldIdentity, createIdentityMessage("8", "b"), deletion}, expected: "1D 7 a ?"},
		"primary key": {
			messages: messages{
				oldIdentity, &pglogrepl.UpdateMessage{OldTuple: createTuple("7", "", ""), NewTuple: createTuple("8", "?", "x")},
			},
			expected: "1D 7 a ? 2I 8 a x",
		},
		"applied":         {messages: messages{&pglogrepl.OriginMessage{Name: change.OriginPrefix + "tail"}, deletion}},
		"missing message": {messages: messages{update}, expectedError: errSchemaChanged},
		"other transaction": {
			messages:      messages{oldIdentity, &pglogrepl.CommitMessage{}, &pglogrepl.BeginMessage{}, deletion},
			expectedError: errSchemaChanged,
		},
		"truncate": {messages: messages{&pglogrepl.TruncateMessage{}}, expectedError: errGap},
	} {
		actual, err := decodeTransaction(t, test.messages)
		require.ErrorIs(t, err, test.expectedError, name)
		require.Equal(t, test.expected, actual, name)
	}
}
