package pool

import (
	"crypto/md5" //nolint:gosec // The server chooses the method.
	"encoding/binary"
	"fmt"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
)

// authenticationRequest is a server's first authentication message, of any method.
type authenticationRequest struct {
	pgproto3.AuthenticationOk
	method uint32
	data   []byte
}

func (r *authenticationRequest) Decode(body []byte) error {
	if len(body) < 4 {
		return fmt.Errorf("%w: an authentication request of %d bytes", pgwire.ErrMalformed, len(body))
	}
	r.method, r.data = binary.BigEndian.Uint32(body), body[4:]
	return nil
}

// sendPassword answers the methods other than SCRAM, which an attached server may use.
func (c *Connection) sendPassword(request authenticationRequest, password string) error {
	switch request.method {
	case pgproto3.AuthTypeOk:
		return nil
	case pgproto3.AuthTypeCleartextPassword:
	case pgproto3.AuthTypeMD5Password:
		stored := fmt.Appendf(nil, "%x", md5.Sum([]byte(password+c.owner.user)))  //nolint:gosec // The server's method.
		password = fmt.Sprintf("md5%x", md5.Sum(append(stored, request.data...))) //nolint:gosec // The server's method.
	default:
		return pgwire.NewError("28000", "shard %s requests authentication method %d; use scram-sha-256 in its pg_hba.conf",
			c.owner.server.shard, request.method)
	}
	c.batch = pgwire.AppendEncoded(c.batch, &pgproto3.PasswordMessage{Password: password})
	return c.writeBatch()
}
