package txn

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// Environment is a list of settings that a shard has accepted, with their effect. It is immutable.
type Environment struct {
	// Settings has at most one element for each name, in the order of their last change.
	Settings    []sqlroute.Setting
	SettingsSQL string
	ReadTime    time.Time

	// Parameters has the values of ParameterStatus.
	Parameters map[string]string
	// ParserSettings is pool.Statement.ParserSettings.
	ParserSettings      string
	SearchPath          sqlroute.SearchPath
	CurrentUser         string
	IsolationLevel      string
	IsReadOnly          bool
	HasLockTimeout      bool
	HasStatementTimeout bool
	ExtraFloatDigits    int
	Timeouts
	// HasConnectPrivilege is true if the role of the login may connect to the database.
	HasConnectPrivilege bool
	// Values has the values of the settings that the router depends on, whether or not Settings has them.
	Values []sqlroute.Setting
	// Hint is set only in a transaction's own copy.
	Hint sqlroute.Hint
}

// Timeouts has the settings with the same names. Zero disables one.
type Timeouts struct {
	LockTimeout, StatementTimeout, TransactionTimeout, IdleInTransactionTimeout, IdleSessionTimeout time.Duration
}

// FormatSetting returns the statement that applies setting to the session, or until the end of the transaction.
func FormatSetting(setting sqlroute.Setting, isLocal bool) string {
	return FormatSettings([]sqlroute.Setting{setting}, isLocal)
}

// FormatSettings is FormatSetting for several settings, in one statement.
func FormatSettings(settings []sqlroute.Setting, isLocal bool) string {
	calls := make([]string, len(settings))
	for index, setting := range settings {
		value := "NULL"
		if !setting.IsReset {
			value = sqltext.QuoteLiteral(setting.Value)
		}
		calls[index] = fmt.Sprintf("pg_catalog.set_config(%s, %s, %t)", sqltext.QuoteLiteral(setting.Name), value, isLocal)
	}
	return "SELECT " + strings.Join(calls, ", ") + ";"
}

// FindSetting returns the value of the setting called name.
func FindSetting(settings []sqlroute.Setting, name string) (value string, isFound bool) {
	for _, setting := range settings {
		if setting.Name == name {
			return setting.Value, true
		}
	}
	return "", false
}

// MergeSettings returns a copy of settings with changes applied.
func MergeSettings(settings, changes []sqlroute.Setting) []sqlroute.Setting {
	merged := slices.Clone(settings)
	for _, change := range changes {
		merged = slices.DeleteFunc(merged, func(setting sqlroute.Setting) bool { return setting.Name == change.Name })
		if !change.IsReset {
			merged = append(merged, sqlroute.Setting{Name: change.Name, Value: change.Value})
		}
	}
	return merged
}

// ExtractHint returns the hint after changes, and the other changes. No shard receives the
// hint as a setting: its many values would fill the cache of environments and divide the pool.
func ExtractHint(current sqlroute.Hint, changes []sqlroute.Setting) (hint sqlroute.Hint, otherChanges []sqlroute.Setting, err error) {
	isHint := func(change sqlroute.Setting) bool { return change.Name == sqlroute.HintSetting }
	hint = current
	for _, change := range changes {
		if isHint(change) && err == nil {
			hint, err = sqlroute.ParseHint(change.Value)
		}
	}
	return hint, slices.DeleteFunc(slices.Clone(changes), isHint), err
}

// WithHint returns a copy of a shared environment that has hint.
func (e *Environment) WithHint(hint sqlroute.Hint) *Environment {
	if len(hint) == 0 {
		return e
	}
	hinted := *e
	hinted.Hint = hint
	return &hinted
}

// NeedsOwnConnection reports whether effects rule out a connection that is selected by the values of the settings alone.
func (e *Environment) NeedsOwnConnection(effects *sqlroute.Effects) bool {
	return effects.HasUnknownCode || effects.ReadsSequenceState || effects.ReadsBackendIdentity() || effects.LocalSettings != nil ||
		slices.ContainsFunc(effects.ReadSettings, func(name string) bool {
			return !slices.ContainsFunc(e.Settings, func(setting sqlroute.Setting) bool { return setting.Name == name })
		})
}

// implicitlyReadSettings can change the result of a statement that does not name them. "time" is SET TIME ZONE.
var implicitlyReadSettings = strings.Fields("search_path role time timezone datestyle intervalstyle")

// AdmitStatement refuses a statement that would miss a setting of another shard, and records the settings that it sets.
func (tx *State[P]) AdmitStatement(effects *sqlroute.Effects, targets []sqlroute.Target) error {
	shard := targets[0].Shard
	if len(targets) > 1 {
		shard = ""
	}
	for name, settingShard := range tx.settingShards {
		isRead := slices.Contains(effects.ReadSettings, name) || slices.Contains(effects.ReadSettings, sqlroute.AnySetting) ||
			name == sqlroute.AnySetting && len(effects.ReadSettings) > 0 || slices.Contains(implicitlyReadSettings, name)
		isRead = isRead && !slices.Contains(effects.LocalSettings, name) || slices.Contains(effects.CarriedSettings, name)
		if isRead && (shard == "" || shard != settingShard) {
			return newError(codeNotSupported,
				"Set it with SET LOCAL in the application, or keep the transaction on one shard.",
				"the statement can read setting %s, which a trigger may have set on another shard", name)
		}
	}
	for _, name := range effects.LocalSettings {
		if tx.settingShards == nil {
			tx.settingShards = map[string]string{}
		}
		tx.settingShards[name] = shard
	}
	return nil
}
