package router

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/pool"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

const (
	maxCachedEnvironmentCount = 4096
	// environmentLifetime bounds how long new sessions miss a changed default of the role or the server.
	environmentLifetime = 10 * time.Second

	// current_schemas omits the schemas that the role may not use, as the resolution of names does.
	environmentSQL = `SELECT (SELECT pg_catalog.string_agg(pg_catalog.quote_ident(name), ',') FROM pg_catalog.unnest(pg_catalog.current_schemas(false)) AS name),
		pg_catalog.current_setting('default_transaction_isolation'),
		pg_catalog.current_setting('default_transaction_read_only'), pg_catalog.current_setting('lock_timeout'), current_user,
		pg_catalog.current_setting('statement_timeout'),
		pg_catalog.current_setting('array_nulls'), pg_catalog.current_setting('transform_null_equals'), pg_catalog.current_setting('session_replication_role'),
		pg_catalog.current_setting('extra_float_digits')`
)

type environmentKey struct{ user, settingsSQL string }

// environment is a list of settings that a shard has accepted, with their effect. It is immutable.
type environment struct {
	// settings has at most one element for each name, in the order of their last change.
	settings    []sqlroute.Setting
	settingsSQL string
	readTime    time.Time

	// parameters has the values of ParameterStatus.
	parameters map[string]string
	// parserSettings is pool.Statement.ParserSettings.
	parserSettings      string
	searchPath          sqlroute.SearchPath
	isolationLevel      string
	isReadOnly          bool
	hasLockTimeout      bool
	hasStatementTimeout bool
	extraFloatDigits    int
	// hint is set only in a transaction's own copy.
	hint sqlroute.Hint
}

// formatSetting returns the statement that applies setting to the session, or until the end of the transaction.
func formatSetting(setting sqlroute.Setting, isLocal bool) string {
	value := "NULL"
	if !setting.IsReset {
		value = postgres.QuoteLiteral(setting.Value)
	}
	return fmt.Sprintf("SELECT pg_catalog.set_config(%s, %s, %t);", postgres.QuoteLiteral(setting.Name), value, isLocal)
}

// resolveEnvironment returns the environment of settings, or the error with which a shard refuses them.
func (s *session) resolveEnvironment(settings []sqlroute.Setting) (*environment, error) {
	var sql strings.Builder
	for _, setting := range settings {
		sql.WriteString(formatSetting(setting, false))
	}
	key := environmentKey{user: s.user, settingsSQL: sql.String()}
	if cached, isCached := s.router.environments.Get(key); isCached && time.Since(cached.readTime) < environmentLifetime {
		return cached, nil
	}
	resolved := &environment{settings: settings, settingsSQL: key.settingsSQL, readTime: time.Now()}
	if err := s.retry(func(shardMap *shardmap.Map) error {
		return classifyPoolError(s.readEnvironment(resolved, s.selectAnyShard(shardMap)))
	}); err != nil {
		return nil, err
	}
	s.router.environments.Add(key, resolved)
	return resolved, nil
}

func (s *session) readEnvironment(resolved *environment, shard string) error {
	connection, err := s.acquireConnection(pool.Request{Shard: shard, SettingsSQL: resolved.settingsSQL})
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
	resolved.parameters = parameters
	resolved.searchPath = sqlroute.ParseSearchPath(values[0], values[4])
	resolved.isolationLevel, resolved.isReadOnly, resolved.hasLockTimeout = values[1], values[2] == "on", values[3] != "0"
	resolved.hasStatementTimeout = values[5] != "0"
	resolved.parserSettings = strings.Join([]string{string(resolved.searchPath), parameters["TimeZone"], parameters["DateStyle"], parameters["IntervalStyle"]}, "\x00")
	resolved.extraFloatDigits, err = strconv.Atoi(values[9])
	return err
}

// reportParameters sends a ParameterStatus for each value that has changed since the last call.
func (s *session) reportParameters() {
	current, reported := s.transaction.effective, s.reportedEnvironment
	if current == reported {
		return
	}
	for name, value := range current.parameters {
		if reported == nil || reported.parameters[name] != value {
			s.send(&pgproto3.ParameterStatus{Name: name, Value: value})
		}
	}
	s.reportedEnvironment = current
}

// mergeSettings returns a copy of settings with changes applied.
func mergeSettings(settings, changes []sqlroute.Setting) []sqlroute.Setting {
	merged := slices.Clone(settings)
	for _, change := range changes {
		merged = slices.DeleteFunc(merged, func(setting sqlroute.Setting) bool { return setting.Name == change.Name })
		if !change.IsReset {
			merged = append(merged, sqlroute.Setting{Name: change.Name, Value: change.Value})
		}
	}
	return merged
}

// changeSettings runs one SET or RESET. A connection receives it as a local
// setting, so its session settings change only when the pool hands it out.
func (s *session) changeSettings(changes []sqlroute.Setting) error {
	hint, changes, err := extractHint(s.transaction.effective.hint, changes)
	if err != nil {
		return err
	}
	var sessionChanges []sqlroute.Setting
	for index := range changes {
		change := &changes[index]
		if startupIndex := slices.IndexFunc(s.startupSettings, func(setting sqlroute.Setting) bool { return setting.Name == change.Name }); change.IsReset && startupIndex >= 0 {
			change.Value, change.IsReset = s.startupSettings[startupIndex].Value, false
		}
		if !change.IsLocal {
			sessionChanges = append(sessionChanges, *change)
		}
	}
	tx := &s.transaction
	effective, err := s.resolveEnvironment(mergeSettings(tx.effective.settings, changes))
	if err != nil {
		return err
	}
	if len(sessionChanges) > 0 {
		afterCommit, err := s.resolveEnvironment(mergeSettings(tx.afterCommit.settings, sessionChanges))
		if err != nil {
			return err
		}
		tx.afterCommit = afterCommit
	}
	tx.effective = effective.withHint(hint)
	for _, change := range changes {
		next := command{sql: formatSetting(change, true), key: change.Name}
		if strings.EqualFold(change.Name, "datestyle") { // A value can set only one of its two parts.
			next.key = next.sql
		}
		if err := s.runTransactionCommand(next); err != nil {
			return err
		}
	}
	return nil
}

// executeSetConfig runs a SELECT of set_config calls.
func (s *session) executeSetConfig(e *execution) error {
	changes, err := e.portal.statement.plan.ListSettings(new(e.portal.buildRequest()))
	if err == nil {
		err = s.changeSettings(changes)
	}
	if err != nil {
		return err
	}
	return s.executeOnShards(e)
}

// resetSettings runs RESET ALL, which keeps the role unless includesRole.
func (s *session) resetSettings(includesRole bool) error {
	changes := []sqlroute.Setting{{Name: sqlroute.HintSetting, IsReset: true}}
	for _, setting := range mergeSettings(mergeSettings(s.startupSettings, s.transaction.afterCommit.settings), s.transaction.effective.settings) {
		if includesRole || setting.Name != "role" && setting.Name != "session_authorization" {
			changes = append(changes, sqlroute.Setting{Name: setting.Name, IsReset: true})
		}
	}
	return s.changeSettings(changes)
}
