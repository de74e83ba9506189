package pool

// The size of the log shows only the exposed commits of sessions that log warnings. A router's own sessions ensure that before
// each commit, if they may; see pgrekey.require_logged_warnings. Any other session has the level of its server, database or role.
// So each answer waits for a heartbeat unless the server's level is the only one, and logs warnings.

// logLevelCheckSQL requires a session that has not changed its own level.
const logLevelCheckSQL = `SELECT pg_catalog.current_setting('log_min_messages') IN ('notice', 'warning') AND NOT EXISTS (
	SELECT FROM pg_catalog.pg_db_role_setting, pg_catalog.unnest(setconfig) AS entry WHERE pg_catalog.starts_with(entry, 'log_min_messages=')
) AS pgrekey_lease`

// checkLogLevels precedes each extension of the lease. It updates server.canHideWarnings, at most once in heartbeatInterval / 2.
func (c *Connection) checkLogLevels() {
	server, now := c.owner.server, readClock()
	if !server.hasSynchronousFailover || c.lacksPostmasterCheck || int64(now) < server.nextLogLevelCheckTime.Load() {
		return
	}
	values, err := c.queryWithTimeout(logLevelCheckSQL)
	if c.isClosed.Load() { // The connection extends no lease.
		return
	}
	canHideWarnings := err != nil || values[0] != "t"
	if couldHideWarnings := server.canHideWarnings.Swap(canHideWarnings); canHideWarnings {
		server.needsRowAge.Store(true)
	} else if couldHideWarnings {
		server.expireRoleDefinitions()
	}
	server.nextLogLevelCheckTime.Store(int64(now + heartbeatInterval/2))
}

// expireRoleDefinitions makes the pools replace the sessions that have a former default of their role.
func (s *server) expireRoleDefinitions() {
	s.pool.mutex.RLock()
	defer s.pool.mutex.RUnlock()
	for _, candidate := range s.pool.rolePools {
		if candidate.server == s {
			candidate.definition.expiryTime.Store(0)
		}
	}
}
