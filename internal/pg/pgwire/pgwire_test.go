package pgwire_test

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
)

func encodeBody(message pgproto3.Message) []byte {
	return pgwire.Message(pgwire.AppendEncoded(nil, message)).GetBody()
}

func TestReader_ReadMessage(t *testing.T) {
	t.Parallel()
	const limit = 20000
	for _, bodyBytes := range []int{0, 1, 8186, 8187, 8188, limit - 4} {
		expected := pgwire.AppendMessage(nil, pgwire.TypeCopyData, bytes.Repeat([]byte{'x'}, bodyBytes)...)
		reader := pgwire.NewReader(iotest.HalfReader(bytes.NewReader(bytes.Repeat(expected, 2))), limit)
		for range 2 {
			message, err := reader.ReadMessage()
			require.NoError(t, err)
			require.Equal(t, expected, []byte(message))
		}
		_, err := reader.ReadMessage()
		require.ErrorIs(t, err, io.EOF)
	}
	for _, header := range [][]byte{{'Q', 0, 0, 0, 3}, {'Q', 0, 0, 0x4e, 0x21}, {'Q', 0xff, 0xff, 0xff, 0xff}} {
		_, err := pgwire.NewReader(bytes.NewReader(header), limit).ReadMessage()
		require.ErrorIs(t, err, pgwire.ErrMalformed)
	}
}

// FuzzReader checks that the messages are exactly a prefix of the stream.
func FuzzReader(f *testing.F) {
	f.Add(pgwire.AppendMessage(pgwire.AppendStringMessage(nil, pgwire.TypeQuery, "SELECT 1"), pgwire.TypeSync))
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader := pgwire.NewReader(bytes.NewReader(stream), 1<<20)
		for message, err := reader.ReadMessage(); err == nil; message, err = reader.ReadMessage() {
			var expected pgwire.Message
			expected, stream = pgwire.SplitMessage(stream)
			require.Equal(t, expected, message)
		}
	})
}

// FuzzDecode checks each body that a decoder accepts against pgproto3, or by encoding it again.
func FuzzDecode(f *testing.F) {
	for _, message := range []pgproto3.Message{
		&pgproto3.Bind{
			DestinationPortal: "p", PreparedStatement: "s", ParameterFormatCodes: []int16{1}, Parameters: [][]byte{nil, {}, {1}},
			ResultFormatCodes: []int16{0, 1},
		},
		&pgproto3.Parse{Name: "s", Query: "SELECT $1", ParameterOIDs: []uint32{20}},
		&pgproto3.Execute{Portal: "p", MaxRows: 5},
		&pgproto3.Describe{ObjectType: 'S', Name: "s"},
		&pgproto3.Query{String: "SELECT 1"},
	} {
		f.Add(encodeBody(message))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		requireBody := func(encoded pgwire.Message) { require.Equal(t, body, encoded.GetBody()) }
		var arguments pgwire.Arguments
		if portalName, statementName, err := pgwire.DecodeBind(body, &arguments); err == nil {
			var expected, actual pgproto3.Bind
			require.NoError(t, expected.Decode(body))
			require.NoError(t,
				actual.Decode(pgwire.Message(pgwire.AppendBind(nil, string(portalName), string(statementName), &arguments)).GetBody()))
			for index := range expected.Parameters {
				require.Equal(t, pgwire.GetFormat(expected.ParameterFormatCodes, index), actual.ParameterFormatCodes[index])
			}
			expected.ParameterFormatCodes = actual.ParameterFormatCodes
			require.Equal(t, expected, actual)
		}
		if name, sql, parameterTypes, err := pgwire.DecodeParse(body); err == nil {
			requireBody(pgwire.AppendParse(nil, string(name), string(sql), string(parameterTypes)))
		}
		if name, rowLimit, err := pgwire.DecodeExecute(body); err == nil && rowLimit > 0 {
			requireBody(pgwire.AppendExecute(nil, string(name), rowLimit))
		}
		if objectType, name, err := pgwire.DecodeObject(body); err == nil {
			requireBody(pgwire.AppendObjectMessage(nil, pgwire.TypeClose, objectType, string(name)))
		}
		if value, err := pgwire.DecodeString(body); err == nil {
			requireBody(pgwire.AppendStringMessage(nil, pgwire.TypeQuery, string(value)))
		}
	})
}
