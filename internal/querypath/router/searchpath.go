package router

import (
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// txn.Environment.SearchPath omits the schemas that did not exist, or that the role could not use, at its SET. A migration can change both.

const searchPathQuery = `SELECT pg_catalog.string_agg(pg_catalog.quote_ident(name), ',')
	FROM pg_catalog.unnest(pg_catalog.current_schemas(false)) AS name`

// schemaChange has a time at which the shards had a schema version.
type schemaChange struct {
	version int64
	time    time.Time
}

// resolvedSearchPath is the search path of some settings under one schema version.
type resolvedSearchPath struct {
	settingsSQL string
	version     int64
	value       sqlroute.SearchPath
}

// getSchemaChangeTime returns a time from which the shards have had the schema of version.
func (r *router) getSchemaChangeTime(version int64) time.Time {
	latest := r.schemaChange.Load()
	if latest == nil || latest.version < version {
		latest = &schemaChange{version, time.Now()}
		r.schemaChange.Store(latest)
	}
	return latest.time
}

// resolveSearchPath returns the schemas in which a shard with the schema of shardMap finds the session's names.
func (m *migrator) resolveSearchPath(shardMap *shardmap.Map) (sqlroute.SearchPath, error) {
	environment, version, isInMigration := m.transaction.Effective, shardMap.SchemaVersion, m.transaction.migration != nil
	switch {
	case m.transaction.IsFailed, !isInMigration && (version == 0 || environment.ReadTime.After(m.router.getSchemaChangeTime(version))):
		return environment.SearchPath, nil
	case !isInMigration && m.searchPath.version == version && m.searchPath.settingsSQL == environment.SettingsSQL:
		return m.searchPath.value, nil
	}
	text, err := m.shards.queryAnyShard(shardMap, searchPathQuery)
	if err != nil {
		return "", err
	}
	value := sqlroute.ParseSearchPath(text, environment.CurrentUser)
	if !isInMigration {
		m.searchPath = resolvedSearchPath{environment.SettingsSQL, version, value}
	}
	return value, nil
}
