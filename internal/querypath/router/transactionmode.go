package router

import (
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

var modeSettingNames = []string{"transaction_read_only", "transaction_isolation", "transaction_deferrable", sqlroute.AnySetting}

// readsTransactionModes reports whether the result of plan can show the modes of the transaction in which a shard runs it.
func readsTransactionModes(plan *sqlroute.Plan) bool {
	return plan.Kind == sqlroute.KindShow || plan.UsesCatalog && strings.Contains(strings.ToLower(plan.SQL), "pg_settings") ||
		slices.ContainsFunc(plan.GetEffects().ReadSettings, func(name string) bool { return slices.Contains(modeSettingNames, name) })
}
