package router

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/pg/scram"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
)

// handshake negotiates the protocol and TLS with a new client, and authenticates it.
type handshake struct {
	router *router
	client *clientConn
	// login is the result of authenticateUser.
	login pool.Login
}

// readStartupMessage answers the requests that can precede the StartupMessage. After a CancelRequest it returns io.EOF.
func (h *handshake) readStartupMessage() (*pgproto3.StartupMessage, error) {
	for {
		// A new Backend discards any plaintext that followed an SSLRequest.
		message, err := pgproto3.NewBackend(h.client.conn, h.client.conn).ReceiveStartupMessage()
		if errors.Is(err, io.EOF) {
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", pgwire.ErrMalformed, err)
		}
		_, isEncrypted := h.client.conn.(*tls.Conn)
		switch message := message.(type) {
		case *pgproto3.StartupMessage:
			if !isEncrypted {
				err = h.router.checkPlaintextAllowed()
			}
			h.client.reader = pgwire.NewReader(h.client.conn, maxStartupMessageBytes)
			return message, err
		case *pgproto3.CancelRequest:
			if canceled := h.router.findSession(message.ProcessID); canceled != nil {
				canceled.cancelRequest(message.SecretKey)
			}
			return nil, io.EOF
		case *pgproto3.SSLRequest:
			if isEncrypted {
				return nil, fmt.Errorf("%w: a second SSLRequest", pgwire.ErrMalformed)
			}
			_, err = h.client.conn.Write([]byte{'S'})
			h.client.conn = tls.Server(h.client.conn, h.router.tlsConfig)
		default: // GSSENCRequest
			_, err = h.client.conn.Write([]byte{'N'})
		}
		if err != nil {
			return nil, err
		}
	}
}

// negotiateProtocol declines everything beyond protocol 3.0.
func (h *handshake) negotiateProtocol(startup *pgproto3.StartupMessage) {
	var declined []string
	for name := range startup.Parameters {
		if strings.HasPrefix(name, protocolOptionPrefix) {
			declined = append(declined, name)
			delete(startup.Parameters, name)
		}
	}
	if startup.ProtocolVersion != pgproto3.ProtocolVersion30 || declined != nil {
		h.client.sendMessage(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: declined})
	}
}

func (h *handshake) authenticateUser(ctx context.Context, user string) error {
	verifier, err := h.router.verifiers.getVerifier(ctx, user)
	if err != nil {
		return err
	}
	var first pgproto3.SASLInitialResponse
	if err := h.exchangeSASL(&pgproto3.AuthenticationSASL{AuthMechanisms: []string{scram.Mechanism}}, &first); err != nil {
		return err
	}
	exchange, err := scram.StartServerExchange(verifier, string(first.Data))
	if err != nil {
		return err
	}
	var final pgproto3.SASLResponse
	if err := h.exchangeSASL(&pgproto3.AuthenticationSASLContinue{Data: []byte(exchange.Challenge)}, &final); err != nil {
		return err
	}
	keys, signature, err := exchange.VerifyProof(string(final.Data))
	if errors.Is(err, scram.ErrWrongPassword) {
		h.router.verifiers.invalidateEntry(user)
		return pgwire.NewError(codeInvalidPassword, "password authentication failed for user %q", user)
	} else if err != nil {
		return err
	}
	h.login = h.router.pool.SetKeys(user, keys)
	h.client.sendMessage(&pgproto3.AuthenticationSASLFinal{Data: []byte(signature)})
	h.client.sendMessage(&pgproto3.AuthenticationOk{})
	return nil
}

func (h *handshake) exchangeSASL(request, response pgproto3.Message) error {
	h.client.sendMessage(request)
	if err := h.client.flushOutput(); err != nil {
		return err
	}
	message, err := h.client.reader.ReadMessage()
	if err != nil {
		return err
	}
	if message.GetType() != pgwire.TypePassword || response.Decode(message.GetBody()) != nil {
		return fmt.Errorf("%w: expected a SASL response, but received a message of type %q", pgwire.ErrMalformed, message.GetType())
	}
	return nil
}
