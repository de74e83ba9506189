package sqlroute_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

func TestCanConditionFail(t *testing.T) {
	for condition, expected := range map[string]bool{
		"true": false,
		"(tenant_id = (current_setting('app.tenant'::text))::bigint)": false,
		"((owner)::text = CURRENT_USER)":                              false,
		"(user_id = ( SELECT auth.uid() AS uid))":                     false,
		"((deleted_at IS NULL) AND (expiry > now()))":                 false,
		"((total / quantity) > 10)":                                   true,
		"(((details ->> 'level'::text))::integer > 1)":                true,
		"(((total / quantity))::text = '1'::text)":                    true,
		"is_visible(id)": true,
		"(EXISTS ( SELECT FROM rates WHERE ((rates.rate / lines.total) > 1)))": true,
		"( SELECT rates.is_open FROM rates WHERE (rates.kind = lines.kind))":   true,
	} {
		assert.Equal(t, expected, sqlroute.CanConditionFail(condition), condition)
	}
}
