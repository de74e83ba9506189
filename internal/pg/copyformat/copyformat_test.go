package copyformat_test

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/pg/copyformat"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

const columnCount = 2

var testFormats = []struct {
	sql     string
	options copyformat.Options
}{
	{"", copyformat.GetDefaultOptions(copyformat.FormatText)},
	{"(DELIMITER ',', NULL '', HEADER)", copyformat.Options{Format: copyformat.FormatText, Delimiter: ',', HasHeader: true}},
	{"CSV", copyformat.GetDefaultOptions(copyformat.FormatCSV)},
	{`CSV HEADER NULL 'N' ESCAPE '\'`,
		copyformat.Options{Format: copyformat.FormatCSV, Delimiter: ',', Quote: '"', Escape: '\\', Null: "N", HasHeader: true}},
	{"BINARY", copyformat.GetDefaultOptions(copyformat.FormatBinary)},
}

func readRows(data []byte, options copyformat.Options) (rows [][][]byte, err error) {
	for reader := copyformat.NewReader(bytes.NewReader(data), options, columnCount); ; {
		row, err := reader.ReadRow()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
}

func writeRows(rows [][][]byte, options copyformat.Options) (data []byte) {
	writer := copyformat.Writer{Options: options}
	if options.HasHeader {
		data = writer.AppendHeader(data, [][]byte{[]byte("a"), []byte("b")})
	}
	for _, row := range rows {
		data = writer.AppendRow(data, row)
	}
	return writer.AppendTrailer(data)
}

// Whatever the reader accepts, PostgreSQL reads as the same rows, and writes as the writer does.
func TestReader_ReadRow_MatchesPostgreSQL(t *testing.T) {
	t.Parallel()
	conn, ctx := postgrestest.StartServer(t).Connect(t).PgConn(), t.Context()
	require.NoError(t, conn.Exec(ctx, "CREATE TEMPORARY TABLE pairs (a text, b text)").Close())
	fragments := rapid.SampledFrom([]string{
		"", "a", "é", "N", `\N`, `\\`, `\n`, `\101`, `\x4a`, `\xg`, `\b`, "\\\n", `\,`, `"x,y"`, `"x""y"`, `"\""`,
		`""`, "\"\r\n\"", `"`, "\r", " ",
	})
	for _, format := range testFormats {
		inputOptions, inputSQL, acceptedCount := format.options, format.sql, 0
		if inputOptions.Format == copyformat.FormatBinary {
			inputOptions, inputSQL = testFormats[0].options, ""
		}
		rapid.Check(t, func(t *rapid.T) {
			input, terminator := "", rapid.SampledFrom([]string{"\n", "\r\n"}).Draw(t, "terminator")
			if inputOptions.HasHeader {
				input = "header" + terminator
			}
			for range rapid.IntRange(0, 3).Draw(t, "line count") {
				parts := rapid.SliceOfN(fragments, 3, 3).Draw(t, "fragments")
				input += parts[0] + string(inputOptions.Delimiter) + parts[1] + parts[2] + terminator
			}
			require.NoError(t, conn.Exec(ctx, "TRUNCATE pairs").Close())
			_, expectedErr := conn.CopyFrom(ctx, strings.NewReader(input), "COPY pairs FROM STDIN "+inputSQL)
			rows, err := readRows([]byte(input), inputOptions)
			require.Equal(t, expectedErr == nil, err == nil, "%q: %v, %v", input, expectedErr, err)
			if err != nil {
				return
			}
			acceptedCount++
			var expected bytes.Buffer
			_, err = conn.CopyTo(ctx, &expected, "COPY pairs TO STDOUT "+format.sql)
			require.NoError(t, err)
			require.Equal(t, expected.String(), string(writeRows(rows, format.options)), "%q", input)
			rereadRows, err := readRows(expected.Bytes(), format.options)
			require.NoError(t, err)
			require.Equal(t, rows, rereadRows)
		})
		require.Greater(t, acceptedCount, 20)
	}
}

func TestReader_ReadRow_Limits(t *testing.T) {
	t.Parallel()
	_, err := readRows(make([]byte, copyformat.MaxRowBytes+1), testFormats[0].options)
	require.ErrorIs(t, err, copyformat.ErrRowTooLarge)
	_, err = readRows([]byte("PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x02\x7f\x00\x00\x00"), testFormats[4].options)
	require.ErrorIs(t, err, copyformat.ErrRowTooLarge)
	rows, err := readRows([]byte("a\tb\n\\.\n"), testFormats[0].options)
	require.NoError(t, err)
	require.Len(t, rows, 1)
	_, err = readRows([]byte("\\.\na,b\n"), testFormats[2].options)
	require.ErrorIs(t, err, copyformat.ErrMalformed)
}

// Any input is refused, or has rows that survive writing and reading.
func FuzzReader_ReadRow(f *testing.F) {
	for index, format := range testFormats {
		f.Add(uint8(index), writeRows([][][]byte{{nil, []byte("a\"\\\n,\t")}, {[]byte("1"), []byte("2")}}, format.options))
	}
	f.Fuzz(func(t *testing.T, formatIndex uint8, data []byte) {
		options := testFormats[int(formatIndex)%len(testFormats)].options
		rows, err := readRows(data, options)
		if err != nil {
			require.True(t, errors.Is(err, copyformat.ErrMalformed) || errors.Is(err, copyformat.ErrRowTooLarge), err)
			return
		}
		written := writeRows(rows, options)
		rereadRows, err := readRows(written, options)
		require.NoError(t, err)
		require.Equal(t, written, writeRows(rereadRows, options))
	})
}
