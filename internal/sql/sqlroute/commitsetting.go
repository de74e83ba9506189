package sqlroute

import (
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

const synchronousCommitSetting = "synchronous_commit"

// CanDeferCommitSetting reports whether the statement can queue a deferred trigger that changes synchronous_commit.
func (p *Plan) CanDeferCommitSetting() bool {
	effects := p.GetEffects()
	return (effects.HasUnknownCode || slices.Contains(effects.LocalSettings, AnySetting)) && p.schema.effects.hasDeferredCommitSetting
}

// findDeferredCommitSetting returns effectIndex.hasDeferredCommitSetting. The index must have all of codes.
// Running the triggers before the commit is slower. So unknown code,
// and code that writes, counts only if the schema names the setting.
func (s *schema) findDeferredCommitSetting(definitions *catalog.Definitions, codes []CodeEffects) bool {
	namesSetting := func(sql string) bool { return strings.Contains(strings.ToLower(sql), synchronousCommitSetting) }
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
		return slices.Contains(effects.LocalSettings, AnySetting) && (isNamed || len(reached) == 0)
	})
}
