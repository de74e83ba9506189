package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/sql/shadow"
)

func TestRecorder_ListSettingNames(t *testing.T) {
	t.Parallel()
	recorder := shadow.NewRecorder()
	recorder.RecordStatement(newStatement(`SELECT pg_catalog.CURRENT_SETTING ( 'App.Region', true), current_setting('TimeZone')`))
	recorder.Rotate()
	recorder.RecordStatement(newStatement(`SHOW "app.currency"`))
	recorder.RecordStatement(newStatement("SELECT current_setting($1), $2", []byte("app.tax.rate"), []byte("no name")))
	recorder.RecordStatement(newStatement("SELECT 'other.constant', $1", []byte("other.parameter")))
	require.Equal(t, []string{"app.currency", "app.region", "app.tax.rate"}, recorder.ListSettingNames())
}
