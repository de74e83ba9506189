package pool

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// resetSessionSQL is DISCARD ALL without the loss of the cached statements. Its result is the number of statements that SQL has prepared,
// other than those of fence/objectdigest.sql.
const resetSessionSQL = resetSettingsSQL + "%sCLOSE ALL; UNLISTEN *; DISCARD TEMP; DISCARD SEQUENCES; " +
	"SELECT pg_catalog.count(*), pg_catalog.pg_advisory_unlock_all(), pg_catalog.setseed(%v) " +
	"FROM pg_catalog.pg_prepared_statements WHERE from_sql AND NOT pg_catalog.starts_with(name, 'pgrekey_objects_')"

// CustomSettings says which custom settings, such as app.tenant, a session must have defined. PostgreSQL defines one at its
// first change, and nothing undefines it: from then on current_setting returns an empty string instead of NULL or an error.
type CustomSettings struct {
	// ReadNames has the settings that the holder can read. Each must be defined if, and only if, it is in DefinedNames.
	ReadNames, DefinedNames []string
}

func (r *Request) getCustomSettings() CustomSettings {
	if r.CustomSettings == nil {
		return CustomSettings{}
	}
	return *r.CustomSettings
}

// RequireReset makes Release restore the state of a new session, after code whose effects are unknown.
func (c *Connection) RequireReset() { c.needsReset = true }

// resetSession closes the connection if it cannot restore its state.
func (c *Connection) resetSession() {
	values, err := c.queryWithTimeout(fmt.Sprintf(resetSessionSQL, c.logSizeSQL, rand.Float64()))
	if err != nil || values[0] != "0" {
		c.Interrupt()
	}
	c.settingsSQL, c.needsReset = "", false
	c.ForgetUndefinedSettings(func(string) bool { return true })
}

// ForgetUndefinedSettings must follow a statement that can define the custom settings that isAffected accepts.
func (c *Connection) ForgetUndefinedSettings(isAffected func(name string) bool) {
	maps.DeleteFunc(c.isSettingDefined, func(name string, isDefined bool) bool { return !isDefined && isAffected(name) })
}

// MatchCustomSettings defines the settings that the session lacks. It returns false if the session has one that must be undefined.
func (c *Connection) MatchCustomSettings(expected CustomSettings) (isMatch bool, err error) {
	for _, name := range expected.ReadNames {
		isDefined, isKnown := c.isSettingDefined[name]
		isExpected := slices.Contains(expected.DefinedNames, name)
		if !isKnown || isExpected && !isDefined {
			if isDefined, err = c.probeSetting(name, isExpected); err != nil {
				return false, err
			}
		}
		if isDefined != isExpected && !c.owner.isPredefined(name) {
			return false, nil
		}
	}
	return true, nil
}

// probeSetting records whether the setting called name is defined. With mustDefine, it first defines it.
func (c *Connection) probeSetting(name string, mustDefine bool) (isDefined bool, err error) {
	values, err := c.queryWithTimeout(fmt.Sprintf("SELECT coalesce(pg_catalog.current_setting(%s, true), "+
		"CASE WHEN %t THEN pg_catalog.set_config(%[1]s, '', true) END) IS NOT NULL", sqltext.QuoteLiteral(name), mustDefine))
	if err != nil {
		return false, err
	}
	if c.isSettingDefined == nil || len(c.isSettingDefined) > MaxCustomSettingCount {
		c.isSettingDefined = map[string]bool{}
	}
	c.isSettingDefined[name] = values[0] == "t"
	return c.isSettingDefined[name], nil
}

// MaxCustomSettingCount bounds each list of names of custom settings.
const MaxCustomSettingCount = 1000

// rankConnection returns 0 if c fits request, and a higher number the more it costs to use.
// A session that defines a setting keeps to the connections that have it, so that the others stay usable for sessions that do not.
func (c *Connection) rankConnection(request *Request) (rank int) {
	if c.settingsSQL != request.SettingsSQL {
		rank = 1
	}
	for name, isDefined := range c.isSettingDefined {
		switch {
		case isDefined == slices.Contains(request.getCustomSettings().DefinedNames, name), c.owner.isPredefined(name):
		case !isDefined:
			rank |= 2
		case slices.Contains(request.getCustomSettings().ReadNames, name):
			rank |= 4
		}
	}
	return rank
}

// isPredefined reports whether a new connection had the setting called name, from a default or an extension.
func (r *rolePool) isPredefined(name string) bool {
	_, isFound := r.predefinedSettings.Load(name)
	return isFound
}

// prepareSession gives connection the settings of request, or replaces it with a new one. After an error the caller holds neither.
func (r *rolePool) prepareSession(connection *Connection, request *Request) (*Connection, error) {
	isMatch, err := connection.MatchCustomSettings(request.getCustomSettings())
	if err == nil && !isMatch {
		r.keepSpareConnection(connection)
		if connection, err = r.openConnection(request.IsInTransaction); err != nil {
			return nil, err
		}
		err = r.findPredefinedSettings(connection, request.getCustomSettings())
	}
	if request.RepeatsSettings {
		connection.ForgetSettings()
	}
	if err == nil {
		err = connection.applySettings(request.SettingsSQL)
	}
	if err != nil {
		r.pushIdle(connection)
		return nil, err
	}
	return connection, nil
}

// keepSpareConnection makes connection idle, unless its replacement would exceed the pool's limit by more than a quarter, or the budget.
// Without spare connections, a full pool would reconnect for most requests of a client that lacks the others' settings.
func (r *rolePool) keepSpareConnection(connection *Connection) {
	if limit := r.server.pool.options.MaxConnectionCount; r.countConnections() >= limit+max(1, limit/4) || r.isBudgetUsedUp(false) {
		connection.Interrupt()
	}
	r.pushIdle(connection)
}

// findPredefinedSettings is MatchCustomSettings for a new connection.
func (r *rolePool) findPredefinedSettings(connection *Connection, expected CustomSettings) error {
	for _, name := range expected.ReadNames {
		isExpected := slices.Contains(expected.DefinedNames, name)
		if isDefined, err := connection.probeSetting(name, isExpected); err != nil {
			return err
		} else if isDefined && !isExpected {
			r.predefinedSettings.Store(name, true)
		}
	}
	return nil
}

// ReplaceSettings gives a held connection the settings of another Request.SettingsSQL. Its transaction may roll them back.
func (c *Connection) ReplaceSettings(settingsSQL string) error {
	c.ForgetSettings()
	defer c.ForgetSettings()
	return c.applySettings(settingsSQL)
}

func (c *Connection) applySettings(settingsSQL string) error {
	if c.settingsSQL != settingsSQL {
		c.ForgetUndefinedSettings(func(name string) bool { return strings.Contains(settingsSQL, name) })
		// The statements form one transaction, so a failure changes no value.
		if _, err := c.queryWithTimeout(resetSettingsSQL + c.logSizeSQL + settingsSQL); err != nil {
			return err
		}
		c.settingsSQL = settingsSQL
	}
	return nil
}
