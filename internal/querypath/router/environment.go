package router

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

const (
	maxCachedEnvironmentCount = 4096
	maxCachedSettingsBytes    = 8 << 10
	maxSettingsBytes          = 1 << 20
	// environmentLifetime bounds how long a login or a SET misses a changed default or privilege.
	environmentLifetime = time.Second
)

// environmentSQL ends with the values of catalog.FixedSettingNames.
// current_schemas omits the schemas that the role may not use, as the resolution of names does.
var environmentSQL = `SELECT (SELECT pg_catalog.string_agg(pg_catalog.quote_ident(name), ',')
		FROM pg_catalog.unnest(pg_catalog.current_schemas(false)) AS name), current_user,
	pg_catalog.has_database_privilege(session_user, pg_catalog.current_database(), 'CONNECT'),
	pg_catalog.current_setting('session_replication_role'), pg_catalog.current_setting('idle_session_timeout'),
	coalesce(pg_catalog.current_setting('transaction_timeout', true), '0'),
	pg_catalog.concat_ws(' ', pg_catalog.current_setting('timezone_abbreviations'), pg_catalog.current_setting('xmloption'),
		pg_catalog.current_setting('lc_monetary'), pg_catalog.current_setting('bytea_output')),
	pg_catalog.current_setting('` + strings.Join(catalog.FixedSettingNames, "'), pg_catalog.current_setting('") + "')"

type environmentKey struct{ user, settingsSQL string }

// sessionSettings runs SET and RESET, and reports their effect to the client.
type sessionSettings struct {
	router      *router
	client      *clientConn
	transaction *transaction
	shards      *shardConnector

	startupSettings []sqlroute.Setting
	// defaults has the values of catalog.FixedSettingNames at the login, and defaultsSQL applies them.
	defaults    []sqlroute.Setting
	defaultsSQL string
	// reportedEnvironment is the one that the client's ParameterStatus values came from.
	reportedEnvironment *txn.Environment
}

// resolveEnvironment returns the environment of settings, or the error with which a shard refuses them.
func (ss *sessionSettings) resolveEnvironment(settings []sqlroute.Setting) (_ *txn.Environment, err error) {
	defer func() {
		for index := 0; err == nil && index < len(settings); index++ {
			ss.shards.customSettings.defineNames(settings[index].Name)
		}
	}()
	var sql strings.Builder
	sql.WriteString(ss.defaultsSQL)
	for _, setting := range settings {
		sql.WriteString(txn.FormatSetting(setting, false))
	}
	if sql.Len() > maxSettingsBytes {
		return nil, pgwire.NewError(codeLimitExceeded, "the session's settings have %d bytes; the limit is %d", sql.Len(), maxSettingsBytes)
	}
	key := environmentKey{user: ss.shards.user, settingsSQL: sql.String()}
	if cached, isCached := ss.router.environments.Get(key); isCached && time.Since(cached.ReadTime) < environmentLifetime {
		return cached, nil
	}
	resolved := &txn.Environment{Settings: settings, SettingsSQL: key.settingsSQL, ReadTime: time.Now()}
	if err := ss.shards.runWithRetry(func(shardMap *shardmap.Map) error {
		return classifyPoolError(ss.readEnvironment(resolved, ss.shards.selectAnyShard(shardMap)))
	}); err != nil {
		return nil, err
	}
	if sql.Len() <= maxCachedSettingsBytes {
		ss.router.environments.Add(key, resolved)
	}
	return resolved, nil
}

func (ss *sessionSettings) readEnvironment(resolved *txn.Environment, shard string) error {
	connection, err := ss.shards.acquireConnection(pool.Request{Shard: shard, SettingsSQL: resolved.SettingsSQL, RepeatsSettings: true})
	if err != nil {
		return err
	}
	defer connection.Release()
	values, err := connection.Query(environmentSQL)
	if err != nil {
		return err
	}
	resolved.Parameters = maps.Clone(connection.Parameters)
	return parseEnvironment(resolved, values)
}

// parseEnvironment stores values, the result of environmentSQL, in resolved.
func parseEnvironment(resolved *txn.Environment, values []string) (err error) {
	fixed := map[string]string{}
	resolved.Values = nil
	for index, name := range catalog.FixedSettingNames {
		fixed[name] = values[len(values)-len(catalog.FixedSettingNames)+index]
		resolved.Values = append(resolved.Values, sqlroute.Setting{Name: name, Value: fixed[name]})
	}
	// A default of the role, the database or the server has the same effect as a SET.
	if err := cmp.Or(sqlroute.CheckSetting("array_nulls", fixed["array_nulls"]),
		sqlroute.CheckSetting("transform_null_equals", fixed["transform_null_equals"]),
		sqlroute.CheckSetting("session_replication_role", values[3])); err != nil {
		return err
	}
	resolved.SearchPath, resolved.CurrentUser = sqlroute.ParseSearchPath(values[0], values[1]), values[1]
	resolved.HasConnectPrivilege = values[2] == "t"
	resolved.IsolationLevel, resolved.IsReadOnly = fixed["default_transaction_isolation"], fixed["default_transaction_read_only"] == "on"
	for timeout, text := range map[*time.Duration]string{
		&resolved.LockTimeout: fixed["lock_timeout"], &resolved.StatementTimeout: fixed["statement_timeout"],
		&resolved.IdleInTransactionTimeout: fixed[idleInTransactionSetting], &resolved.IdleSessionTimeout: values[4],
		&resolved.TransactionTimeout: values[5],
	} {
		if *timeout, err = parseTimeout(text); err != nil {
			return err
		}
	}
	resolved.HasLockTimeout, resolved.HasStatementTimeout = resolved.LockTimeout > 0, resolved.StatementTimeout > 0
	resolved.ParserSettings = strings.Join([]string{string(resolved.SearchPath), fixed["timezone"], fixed["datestyle"],
		fixed["intervalstyle"], fixed["extra_float_digits"], values[6]}, "\x00")
	resolved.ExtraFloatDigits, err = strconv.Atoi(fixed["extra_float_digits"])
	return err
}

// resolveLoginEnvironment returns the first environment of the session, and records its defaults.
func (ss *sessionSettings) resolveLoginEnvironment() (*txn.Environment, error) {
	login, err := ss.resolveEnvironment(ss.startupSettings)
	if err != nil {
		return nil, err
	}
	if !login.HasConnectPrivilege {
		return nil, pgwire.NewError(codeInsufficientPrivilege, "permission denied for the database: role %q lacks the CONNECT privilege",
			ss.shards.user)
	}
	ss.defaults, ss.defaultsSQL = login.Values, txn.FormatSettings(login.Values, false)
	return ss.resolveEnvironment(ss.startupSettings)
}

// reportParameters sends a ParameterStatus for each value that has changed since the last call.
func (ss *sessionSettings) reportParameters() {
	current, reported := ss.transaction.Effective, ss.reportedEnvironment
	if current == reported {
		return
	}
	for name, value := range current.Parameters {
		if reported == nil || reported.Parameters[name] != value {
			ss.client.sendMessage(&pgproto3.ParameterStatus{Name: name, Value: value})
		}
	}
	ss.reportedEnvironment = current
}

// changeSettings runs one SET or RESET. A connection receives it as a local
// setting, so its session settings change only when the pool hands it out.
func (ss *sessionSettings) changeSettings(changes []sqlroute.Setting) error {
	hint, changes, err := txn.ExtractHint(ss.transaction.Effective.Hint, changes)
	if err != nil {
		return err
	}
	if changes, err = ss.completeChanges(changes); err != nil {
		return err
	}
	sessionChanges := slices.DeleteFunc(slices.Clone(changes), func(change sqlroute.Setting) bool { return change.IsLocal })
	tx := ss.transaction
	effective, err := ss.resolveEnvironment(txn.MergeSettings(tx.Effective.Settings, changes))
	if err != nil {
		return err
	}
	if len(sessionChanges) > 0 {
		afterCommit, err := ss.resolveEnvironment(txn.MergeSettings(tx.AfterCommit.Settings, sessionChanges))
		if err != nil {
			return err
		}
		tx.AfterCommit = afterCommit
	}
	tx.Effective = effective.WithHint(hint)
	for index, change := range changes {
		if value, isFixed := txn.FindSetting(ss.defaults, change.Name); isFixed && change.IsReset {
			changes[index] = sqlroute.Setting{Name: change.Name, Value: value}
		}
	}
	return tx.ApplySettings(pinnedShards{},
		slices.DeleteFunc(changes, func(change sqlroute.Setting) bool { return change.Name == idleInTransactionSetting }))
}

// completeChanges returns changes in a form in which each replaces the value of one setting, and has no other effect.
func (ss *sessionSettings) completeChanges(changes []sqlroute.Setting) (completed []sqlroute.Setting, err error) {
	for _, change := range changes {
		switch {
		case change.Name == "datestyle" && !change.IsReset: // A value can set only one of its two parts.
			combined, err := ss.resolveEnvironment(append(txn.MergeSettings(ss.transaction.Effective.Settings, completed), change))
			if err != nil {
				return nil, err
			}
			change.Value = combined.Parameters["DateStyle"]
		case change.Name == "session_authorization":
			completed = append(completed, ss.replaceReset(change))
			change.Name, change.Value = "role", "none"
		}
		completed = append(completed, ss.replaceReset(change))
	}
	return completed, nil
}

// replaceReset returns change, with the value of the start of the session if it resets a startup parameter.
func (ss *sessionSettings) replaceReset(change sqlroute.Setting) sqlroute.Setting {
	if value, isFound := txn.FindSetting(ss.startupSettings, change.Name); isFound && change.IsReset {
		if change.Value, change.IsReset = value, false; change.Name == "datestyle" {
			change.Value, _ = txn.FindSetting(ss.defaults, change.Name)
		}
	}
	return change
}

// resetSettings runs RESET ALL, which keeps the role unless includesRole.
func (ss *sessionSettings) resetSettings(includesRole bool) error {
	changes := []sqlroute.Setting{{Name: sqlroute.HintSetting, IsReset: true}}
	for _, setting := range txn.MergeSettings(txn.MergeSettings(ss.startupSettings, ss.transaction.AfterCommit.Settings),
		ss.transaction.Effective.Settings) {
		if includesRole || setting.Name != "role" && setting.Name != "session_authorization" {
			changes = append(changes, sqlroute.Setting{Name: setting.Name, IsReset: true})
		}
	}
	return ss.changeSettings(changes)
}
