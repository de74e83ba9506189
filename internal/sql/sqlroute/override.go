package sqlroute

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// A call of now(), transaction_timestamp(), statement_timestamp() or pg_notify() is overridable if the server resolves
// it by the statement's search_path, in which the router can put other functions first. See journal/decisions/function-overrides.md.

const searchPathSetting = "search_path"

var overridableCallPattern = regexp.MustCompile(`(?i)(\.\s*)?\b(now|transaction_timestamp|statement_timestamp|pg_notify)\s*\(`)

// maskOverridableCalls replaces each unqualified call in sql by one of a function without effects.
func maskOverridableCalls(sql string) string {
	return overridableCallPattern.ReplaceAllStringFunc(sql, func(call string) string {
		if call[0] == '.' {
			return call
		}
		return "clock_timestamp("
	})
}

// pathReadPattern matches the reads of search_path for which an override returns the client's value, unless they are qualified.
var pathReadPattern = regexp.MustCompile(
	`(?i)([."]\s*)?\b(current_setting\s*\(\s*'search_path'|current_schemas?\s*\(|pg_settings\b)`)

// maskPathReads removes those reads from sql, which must resolve its names when it runs. An update of pg_settings remains.
func maskPathReads(sql string) string {
	if strings.Contains(normalizeCode(sql), " update pg_settings ") {
		return sql
	}
	return pathReadPattern.ReplaceAllStringFunc(sql, func(read string) string {
		switch {
		case read[0] == '.', read[0] == '"':
			return read
		case strings.Contains(read, "("):
			return "concat("
		}
		return "pg_config"
	})
}

// readsPathFromView reports whether text, a result of normalizeCode, can read search_path from pg_settings.
func readsPathFromView(text string) bool {
	return (strings.Contains(text, " pg_settings") || strings.Contains(text, " pg_show_all_settings ")) &&
		!strings.Contains(text, " update pg_settings ") && (strings.Contains(text, searchPathSetting) || !strings.Contains(text, "name = '"))
}

// usesSearchPath reports whether the code would see or undo the search_path of the overrides.
func (e *Effects) usesSearchPath() bool {
	return slices.Contains(e.ReadSettings, searchPathSetting) || slices.Contains(e.LocalSettings, searchPathSetting) ||
		slices.Contains(e.LocalSettings, AnySetting)
}

// disableOverrides makes e describe the same code without overrides.
func (e *Effects) disableOverrides() {
	e.TransactionTimeRead = cmp.Or(e.TransactionTimeRead, e.OverridableTimeRead)
	e.HasDirectNotify = e.HasDirectNotify || e.HasOverridableNotify
	e.OverridableTimeRead, e.HasOverridableTime, e.HasOverridableNotify = "", false, false
}

// selectTimeEffects returns the effects of code with overrides, which are maskedEffects, unless the code has the right time without.
func selectTimeEffects(plainEffects, maskedEffects Effects) Effects {
	shardRead := cmp.Or(plainEffects.TransactionTimeRead, plainEffects.StatementTimeRead)
	if shardRead == "" {
		return plainEffects
	}
	maskedEffects.HasOverridableTime, maskedEffects.OverridableTimeRead = true, shardRead
	return maskedEffects
}

// scanFunction returns the direct effects of a function that a statement calls.
func scanFunction(function *catalog.Function) (effects Effects) {
	body := maskTimeWrappers(function.Body)
	isUnwrappable := hasUnwrappableIDRead(body)
	if function.ResolvesNamesLate {
		body = maskPathReads(body)
	}
	if masked := maskOverridableCalls(body); masked != body && function.ResolvesNamesLate && !function.HasOwnSearchPath {
		effects = selectTimeEffects(scanCode(body), scanCode(masked))
	} else {
		effects = scanCode(body)
	}
	effects.TransactionID.isUnwrappable = isUnwrappable
	return effects
}

// maskCode returns the code without its overridable calls, or c itself if it has none.
func (c *CodeEffects) maskCode() *CodeEffects {
	if c.hasOwnSearchPath || c.IsDeferrable {
		return c
	}
	masked, isChanged := *c, false
	masked.sources = slices.Clone(c.sources)
	for index, reached := range c.sources {
		if reached.resolvesNamesLate {
			masked.sources[index].sql = maskOverridableCalls(reached.sql)
			isChanged = isChanged || masked.sources[index].sql != reached.sql
		}
	}
	if !isChanged {
		return c
	}
	return &masked
}

// scanOverridableEffects returns the reads of the time and the notifications of code.
func (s *schema) scanOverridableEffects(code *CodeEffects) Effects {
	effects, masked := s.scanImplicitTimeReads(code), code.maskCode()
	if masked != code {
		effects = selectTimeEffects(effects, s.scanImplicitTimeReads(masked))
	}
	effects.HasDirectNotify = masked.explainUnpreparable() != "" || code.canNotifyDynamically()
	effects.HasOverridableNotify = masked != code && strings.Contains(code.Text, "pg_notify") ||
		strings.Contains(code.Text, notifyWrapperMarker)
	return effects
}

// propagateSearchPaths sets hasOwnSearchPath for code that uses search_path, for the other code
// of its table, and for the code that a write under another search_path, or after its statement, can fire.
func propagateSearchPaths(codes []CodeEffects, tables []catalog.Table, actions []catalog.ForeignKeyAction) {
	rootNames, isAffected := map[string]string{}, map[string]bool{}
	for index := range tables {
		rootNames[tables[index].FormatName()] = tables[index].GetRootName()
	}
	for index := range codes {
		if state := codes[index].scanState(); state.usesSearchPath() {
			isAffected[rootNames[codes[index].Table]] = true
		}
	}
	for tableCount := -1; tableCount < len(isAffected); {
		tableCount = len(isAffected)
		for index := range codes {
			code := &codes[index]
			code.hasOwnSearchPath = code.hasOwnSearchPath || isAffected[rootNames[code.Table]]
			for _, use := range code.Uses {
				if (code.hasOwnSearchPath || code.IsDeferrable) && use.IsWrite {
					isAffected[use.Table.GetRootName()] = true
				}
			}
		}
		for _, action := range actions {
			if isAffected[rootNames[action.ReferencedTable]] {
				isAffected[rootNames[action.Table]] = true
			}
		}
	}
}
