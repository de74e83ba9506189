package pool

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// A server looks up a role and its defaults only when a connection logs in. So after a client's login each pool of
// its role reads that definition again, and replaces its connections if it has changed. The password is no part of it.

const (
	// roleDefinitionLifetime bounds the age at a client's login of a change that its connections can lack.
	roleDefinitionLifetime = time.Second
	roleDefinitionSQL      = `SELECT (SELECT ROW(r.oid, r.rolcanlogin, r.rolconnlimit = 0, d.datallowconn, ARRAY(
			SELECT entry FROM pg_catalog.pg_db_role_setting AS s, pg_catalog.unnest(s.setconfig) AS entry
			WHERE s.setrole IN (0, r.oid) AND s.setdatabase IN (0, d.oid) AND entry <> '` + postgres.DenialEntry + `'
			ORDER BY s.setrole, s.setdatabase, entry))::pg_catalog.text
		FROM pg_catalog.pg_roles AS r, pg_catalog.pg_database AS d WHERE r.rolname = %s AND d.datname = pg_catalog.current_database())`
	// minimalDefinitionSQL has only the OID, in the format of roleDefinitionSQL.
	minimalDefinitionSQL = `SELECT (SELECT pg_catalog.concat('(', oid, ',)') FROM (` + roleOIDSQL + `) AS role (oid) WHERE oid IS NOT NULL)`
	codeInvalidPassword  = "28P01"
	codeQueryCanceled    = "57014"
)

// roleDefinition is what one server has last reported about a role.
type roleDefinition struct {
	// loginTime is shared by the pools of the role. It and expiryTime are values of readClock.
	loginTime  *atomic.Int64
	expiryTime atomic.Int64
	// version increases with each change of text. Only a connection that was dialed at the current version is used.
	version atomic.Int64
	// identity is nil until text has had an OID.
	identity atomic.Pointer[roleIdentity]
	user     *userKeys

	mutex   sync.Mutex
	text    string
	isKnown bool
}

// checkRole reports whether c has the definition of its role that the latest login needs.
func (c *Connection) checkRole() bool {
	definition := &c.owner.definition
	if definition.loginTime.Load() >= definition.expiryTime.Load() {
		c.readRoleDefinition()
	}
	return c.roleVersion == definition.version.Load() && !c.isClosed.Load()
}

// readRoleDefinition leaves the definition expired if the connection is lost or its statement_timeout expires.
func (c *Connection) readRoleDefinition() {
	readTime := readClock()
	values, err := c.queryWithTimeout(fmt.Sprintf(roleDefinitionSQL, sqltext.QuoteLiteral(c.owner.user)))
	if code := pgwire.GetCode(err); code != "" && code != codeQueryCanceled { // The role may lack access to the catalogs.
		values, err = c.queryWithTimeout(fmt.Sprintf(minimalDefinitionSQL, sqltext.QuoteLiteral(c.owner.user)))
	}
	text := pgwire.GetCode(err)
	if err == nil {
		text = values[0]
	} else if text == "" || text == codeQueryCanceled {
		return
	}
	definition := &c.owner.definition
	definition.mutex.Lock()
	defer definition.mutex.Unlock()
	if definition.isKnown && definition.text != text {
		definition.version.Add(1)
	}
	definition.text, definition.isKnown = text, true
	if oid, _, isFound := strings.Cut(strings.TrimPrefix(text, "("), ","); isFound {
		definition.setIdentity(&roleIdentity{shard: c.owner.server.shard, oid: oid})
	}
	definition.expiryTime.Store(int64(readTime + roleDefinitionLifetime))
}

// getLoginTime returns roleDefinition.loginTime of user. It requires mutex.
func (p *Pool) getLoginTime(user string) *atomic.Int64 {
	if p.loginTimes[user] == nil {
		p.loginTimes[user] = &atomic.Int64{}
	}
	return p.loginTimes[user]
}

// openWithCurrentKeys is openConnection for a waiter. After a change of the password no dial succeeds until a client logs in
// with the new one. So it delays that error for as long as the connections in use are released and serve the waiters.
func (r *rolePool) openWithCurrentKeys(hasPriority bool) (*Connection, error) {
	startTime := readClock()
	for {
		dialTime := readClock()
		connection, err := r.openConnection(hasPriority)
		for pgwire.GetCode(err) == codeInvalidPassword && r.definition.loginTime.Load() < int64(dialTime) && r.expectsRelease(startTime) {
			time.Sleep(heartbeatRetryDelay)
		}
		if pgwire.GetCode(err) != codeInvalidPassword || r.definition.loginTime.Load() < int64(dialTime) {
			return connection, err
		}
	}
}

// expectsRelease reports whether the waiters can get a connection that is in use. The wait for one began at startTime.
func (r *rolePool) expectsRelease(startTime time.Duration) bool {
	slotCount, _ := r.admission.countSlots(0)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.waiters) > 0 && slotCount > len(r.waiters) &&
		readClock()-max(startTime, r.growth.releaseTime) < r.server.pool.options.WaitTimeout
}
