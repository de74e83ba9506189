package sqlroute

import (
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// commitSettings decide whether a commit waits for the standbys, and whether a router learns that a signal has ended that wait.
var commitSettings = []string{"synchronous_commit", "client_min_messages", "log_min_messages"}

func isCommitSetting(name string) bool { return slices.Contains(commitSettings, name) }

// CanDeferCommitSetting reports whether the statement can queue a deferred trigger that changes one of commitSettings.
func (p *Plan) CanDeferCommitSetting() bool {
	effects := p.GetEffects()
	return (effects.HasUnknownCode || slices.Contains(effects.LocalSettings, AnySetting) ||
		slices.ContainsFunc(effects.LocalSettings, isCommitSetting)) && p.schema.effects.hasDeferredCommitSetting
}

// findDeferredCommitSetting returns effectIndex.hasDeferredCommitSetting. The index must have all of codes.
// Running the triggers before the commit is slower. So unknown code,
// and code that writes, counts only if the schema names such a setting.
func (s *schema) findDeferredCommitSetting(definitions *catalog.Definitions, codes []CodeEffects) bool {
	namesSetting := func(sql string) bool {
		sql = strings.ToLower(sql)
		return slices.ContainsFunc(commitSettings, func(name string) bool { return strings.Contains(sql, name) })
	}
	isNamed := slices.ContainsFunc(definitions.Functions, func(function catalog.Function) bool { return namesSetting(function.Body) }) ||
		slices.ContainsFunc(codes, func(code CodeEffects) bool { return namesSetting(code.SQL) })
	return slices.ContainsFunc(codes, func(code CodeEffects) bool {
		if !code.IsDeferrable {
			return false
		}
		effects, reached := s.effects.collectFiredEffects(s.scanImplicitCode(&code))
		if effects.HasUnknownCode {
			return isNamed
		}
		return slices.ContainsFunc(effects.LocalSettings, isCommitSetting) ||
			slices.Contains(effects.LocalSettings, AnySetting) && (isNamed || len(reached) == 0)
	})
}
