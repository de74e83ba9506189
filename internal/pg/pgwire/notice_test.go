package pgwire_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
)

func FuzzFindNoticeField(f *testing.F) {
	f.Add("PR030", "Changed rows", "")
	f.Add("", "", "SyncRepWaitForLSN")
	f.Fuzz(func(t *testing.T, code, text, routine string) {
		// An invalid body must not panic.
		pgwire.FindNoticeField(pgwire.AppendMessage(nil, pgwire.TypeNoticeResponse, []byte(text)...), pgwire.FieldCode)
		if strings.Contains(code+text+routine, "\x00") {
			return
		}
		notice := pgproto3.NoticeResponse{Severity: "INFO", Code: code, Message: text, Detail: "CMR", Routine: routine}
		for fieldType, expected := range map[byte]string{pgwire.FieldCode: code, pgwire.FieldMessage: text, pgwire.FieldRoutine: routine} {
			require.Equal(t, expected, pgwire.FindNoticeField(pgwire.AppendEncoded(nil, &notice), fieldType))
			require.Empty(t, pgwire.FindNoticeField(pgwire.AppendEncoded(nil, (*pgproto3.ErrorResponse)(&notice)), fieldType))
		}
	})
}
