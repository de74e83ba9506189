package pool

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/pg/scram"
)

// Connections are pooled by the name of their role, which can pass to another role while a session is open. So before a session
// uses a connection that can have later keys or a later OID than its own, it checks that the name still has its OID on one shard.

// roleOIDSQL needs no privilege on a catalog.
const roleOIDSQL = "SELECT pg_catalog.to_regrole(pg_catalog.quote_ident(%s))::pg_catalog.oid"

// roleIdentity is the OID of a role on one shard.
type roleIdentity struct{ shard, oid string }

// userKeys is what new connections of one user authenticate with.
type userKeys struct {
	// keys requires Pool.mutex. version increases with each change of it or of oids.
	keys    scram.Keys
	version atomic.Int64
	// identity is the latest roleDefinition.identity of any shard.
	identity atomic.Pointer[roleIdentity]
	// oids has the last OID that each shard has reported, by the shard's name. Unlike a roleDefinition, it outlasts a failover.
	oids sync.Map
	// replacementCount increases whenever a shard reports another OID than before.
	replacementCount atomic.Int64
}

// setIdentity requires the mutex of d.
func (d *roleDefinition) setIdentity(identity *roleIdentity) {
	if previous, isKnown := d.user.oids.Swap(identity.shard, identity.oid); isKnown && previous != identity.oid {
		d.user.replacementCount.Add(1)
		d.user.version.Add(1) // It must precede the identity, which acquireForLogin reads first.
	}
	d.identity.Store(identity)
	d.user.identity.Store(identity)
}

// readIdentity notices that a new connection has logged in as another role of the name, which can have the same password.
func (c *Connection) readIdentity() {
	values, err := c.queryWithTimeout(fmt.Sprintf(roleOIDSQL, sqltext.QuoteLiteral(c.owner.user)))
	if identity := c.owner.definition.identity.Load(); err == nil && (identity == nil || identity.oid != values[0]) {
		c.readRoleDefinition()
	}
}

// rereadIdentity reads the OID of user on the shard that has reported it last, if that answers.
func (p *Pool) rereadIdentity(user string, stored *userKeys) {
	last := stored.identity.Load()
	if last == nil || p.IsUnresponsive(last.shard) {
		return
	}
	if other, err := p.findRolePool(Key{shard: last.shard, user: user}); err == nil {
		if connection, err := other.dialServer(internalSessionSettings); err == nil {
			connection.readIdentity()
			connection.close()
		}
	}
}

// Login identifies the role of one client session. It is not safe for concurrent use.
type Login struct {
	user *userKeys
	// keys is nil after Complete.
	keys *scram.Keys
	// keysVersion is the latest userKeys.version that is known to belong to the role.
	keysVersion int64
	identity    *roleIdentity
	// replacementCount is that of user when identity was set.
	replacementCount int64
}

// GetKeysVersion returns the highest Connection.GetKeysVersion that the session may use without Request.Login.
func (l *Login) GetKeysVersion() int64 { return l.keysVersion }

// GetKeysVersion returns the version of the latest keys that the connection can have authenticated with.
func (c *Connection) GetKeysVersion() int64 { return c.owner.definition.user.version.Load() }

// Complete follows a login, which can have used the results of other sessions instead of a connection.
func (l *Login) Complete() {
	l.keys = nil
	if l.identity == nil {
		l.identity, l.replacementCount = l.user.identity.Load(), l.user.replacementCount.Load()
	}
}

// SetKeys follows each login of a client. It sets the keys that new connections of user authenticate with.
func (p *Pool) SetKeys(user string, keys scram.Keys) Login {
	p.mutex.Lock()
	stored := p.getUserKeys(user)
	previousKeys := stored.keys
	stored.setKeys(keys.AddPassword(p.getPassword(user)))
	p.getLoginTime(user).Store(int64(readClock()))
	login := Login{user: stored, keys: new(stored.keys), keysVersion: stored.version.Load()}
	p.mutex.Unlock()
	if *login.keys != previousKeys { // Complete must not give the session the OID of a former role.
		p.rereadIdentity(user, stored)
	}
	return login
}

// getUserKeys requires mutex.
func (p *Pool) getUserKeys(user string) *userKeys {
	if p.keys[user] == nil {
		p.keys[user] = &userKeys{}
	}
	return p.keys[user]
}

func (u *userKeys) setKeys(keys scram.Keys) {
	if keys != u.keys {
		u.keys = keys
		u.version.Add(1)
	}
}

// getPassword returns the password of user in the map, which only attached shards need, or "".
func (p *Pool) getPassword(user string) string {
	if role := p.options.View.GetState().Map.FindRole(user); role != nil {
		return role.Password
	}
	return ""
}

// getKeys precedes each authentication. A new password in the map changes the keys without a login.
func (p *Pool) getKeys(user string) scram.Keys {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stored := p.getUserKeys(user)
	stored.setKeys(stored.keys.AddPassword(p.getPassword(user)))
	return stored.keys
}

// acquireForLogin is acquireConnection for a request with a Login.
func (r *rolePool) acquireForLogin(ctx context.Context, request Request) (*Connection, error) {
	for login := request.Login; ; {
		connection, err := r.acquireConnection(ctx, request)
		if err != nil {
			return nil, err
		}
		identity := r.definition.identity.Load()
		keysVersion := connection.GetKeysVersion()
		if keysVersion <= login.keysVersion {
			if identity != nil {
				login.identity, login.replacementCount = identity, login.user.replacementCount.Load()
			}
			return connection, nil
		}
		connection.Release()
		if err := r.server.pool.checkIdentity(ctx, request); err != nil {
			return nil, err
		}
		login.keysVersion = keysVersion
	}
}

// checkIdentity returns a FATAL error unless request.User still names the role of request.Login.
func (p *Pool) checkIdentity(ctx context.Context, request Request) error {
	login := request.Login
	if identity := login.identity; identity != nil && p.options.View.GetState().Map.FindLayout(identity.shard) != nil {
		connection, err := p.Acquire(ctx, Request{
			Shard: identity.shard, User: request.User, IsInTransaction: request.IsInTransaction, IsHolder: request.IsHolder,
		})
		if err != nil {
			return err
		}
		defer connection.Release()
		values, err := connection.queryWithTimeout(fmt.Sprintf(roleOIDSQL, sqltext.QuoteLiteral(request.User)))
		if err != nil && pgwire.GetCode(err) == "" || err == nil && values[0] == identity.oid {
			return err
		}
	} else if login.replacementCount == login.user.replacementCount.Load() { // The session was idle until its shard was retired.
		return nil
	} else if login.keys != nil && *login.keys == p.getKeys(request.User) { // This login is the first of a new role.
		return nil
	}
	refusal := pgwire.NewError("28000", "role %q may no longer be the role with which this session logged in", request.User)
	refusal.SetSeverity(pgwire.SeverityFatal)
	return refusal.AddHint("Connect again.")
}
