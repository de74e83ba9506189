package router

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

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
	// environmentLifetime bounds how long new sessions miss a changed default of the role or the server.
	environmentLifetime = 10 * time.Second

	// current_schemas omits the schemas that the role may not use, as the resolution of names does.
	environmentSQL = `SELECT (SELECT pg_catalog.string_agg(pg_catalog.quote_ident(name), ',')
		FROM pg_catalog.unnest(pg_catalog.current_schemas(false)) AS name),
		pg_catalog.current_setting('default_transaction_isolation'),
		pg_catalog.current_setting('default_transaction_read_only'), pg_catalog.current_setting('lock_timeout'), current_user,
		pg_catalog.current_setting('statement_timeout'),
		pg_catalog.current_setting('array_nulls'), pg_catalog.current_setting('transform_null_equals'),
			pg_catalog.current_setting('session_replication_role'),
		pg_catalog.current_setting('extra_float_digits')`
)

type environmentKey struct{ user, settingsSQL string }

// sessionSettings runs SET and RESET, and reports their effect to the client.
type sessionSettings struct {
	router      *router
	client      *clientConn
	transaction *transaction
	shards      *shardConnector

	startupSettings []sqlroute.Setting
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
	connection, err := ss.shards.acquireConnection(pool.Request{Shard: shard, SettingsSQL: resolved.SettingsSQL})
	if err != nil {
		return err
	}
	defer connection.Release()
	values, err := connection.Query(environmentSQL)
	if err != nil {
		return err
	}
	// A default of the role, the database or the server has the same effect as a SET.
	if err := cmp.Or(sqlroute.CheckSetting("array_nulls", values[6]), sqlroute.CheckSetting("transform_null_equals", values[7]),
		sqlroute.CheckSetting("session_replication_role", values[8])); err != nil {
		return err
	}
	parameters := maps.Clone(connection.Parameters)
	resolved.Parameters = parameters
	resolved.SearchPath, resolved.CurrentUser = sqlroute.ParseSearchPath(values[0], values[4]), values[4]
	resolved.IsolationLevel, resolved.IsReadOnly, resolved.HasLockTimeout = values[1], values[2] == "on", values[3] != "0"
	resolved.HasStatementTimeout = values[5] != "0"
	resolved.ParserSettings = strings.Join([]string{string(resolved.SearchPath), parameters["TimeZone"], parameters["DateStyle"],
		parameters["IntervalStyle"]}, "\x00")
	resolved.ExtraFloatDigits, err = strconv.Atoi(values[9])
	return err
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
	var sessionChanges []sqlroute.Setting
	for index := range changes {
		change := &changes[index]
		startupIndex := slices.IndexFunc(ss.startupSettings, func(setting sqlroute.Setting) bool { return setting.Name == change.Name })
		if change.IsReset && startupIndex >= 0 {
			change.Value, change.IsReset = ss.startupSettings[startupIndex].Value, false
		}
		if !change.IsLocal {
			sessionChanges = append(sessionChanges, *change)
		}
	}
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
	return tx.ApplySettings(pinnedShards{}, changes)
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
