package router

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/scram"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// protocolOptionPrefix marks the startup parameters that request a protocol extension.
const protocolOptionPrefix = "_pq_."

var (
	// optionWordPattern matches one word of the startup parameter "options", in which a backslash escapes.
	optionWordPattern   = regexp.MustCompile(`(?s)(?:\\.|[^\s\\])+`)
	optionEscapePattern = regexp.MustCompile(`(?s)\\(.)`)
)

// serveClient runs one client connection to its end.
func (r *router) serveClient(ctx context.Context, client net.Conn, isOverLimit bool) {
	defer client.Close()
	defer context.AfterFunc(ctx, func() { _ = client.Close() })() // The session reports the failed read.

	defer func() {
		// A defect that one client triggers must not end the sessions of all others.
		if cause := recover(); cause != nil {
			r.Logger.Error("client session panicked", "client", client.RemoteAddr(), "cause", cause, "stack", string(debug.Stack()))
		}
	}()

	s := newSession(ctx, r, pgwire.WrapSocket(client))
	defer s.close()
	err := s.start(isOverLimit)
	if err == nil {
		err = s.serve()
	}
	if errors.Is(err, pgwire.ErrMalformed) || errors.Is(err, scram.ErrMalformed) {
		err = pgwire.NewError(codeProtocolViolation, "%v", err)
	}
	if errors.Is(err, errDrained) || s.idleSince.Load() == sessionDrained {
		err = newDrainedError()
	}
	if fatalError := convertError(err, pgwire.SeverityFatal); fatalError != nil {
		s.send(fatalError)
		_ = s.flush() // The connection is closed in any case.
	}
	if !errors.Is(err, io.EOF) {
		r.Logger.Debug("client session ended", "client", client.RemoteAddr(), "error", err)
	}
}

// start runs the startup phase, up to the first ReadyForQuery.
func (s *session) start(isOverLimit bool) error {
	if err := s.client.SetDeadline(time.Now().Add(startupTimeout)); err != nil {
		return err
	}
	startup, err := s.readStartupMessage()
	if err != nil {
		return err
	}
	s.negotiateProtocol(startup)
	s.user = startup.Parameters["user"]
	shardMap := s.router.View.GetState().Map
	switch {
	case isOverLimit:
		return pgwire.NewError(codeTooManyConnections, "sorry, too many clients already: the router's limit is %d", s.router.MaxClientCount)
	case shardMap == nil:
		return pgwire.NewError(codeCannotConnectNow, "the cluster has not been initialized yet")
	case shardMap.IsDetached:
		return pgwire.NewError(codeCannotConnectNow, "the cluster's shards are detached").AddHint("Connect to the shards directly.")
	case s.user == "" || !utf8.ValidString(s.user):
		return pgwire.NewError(codeInvalidAuthorization, "no valid PostgreSQL user name specified in startup packet")
	}
	if err := s.authenticate(); err != nil {
		return err
	}
	if database := cmp.Or(startup.Parameters["database"], s.user); database != shardMap.Database {
		return pgwire.NewError(codeUndefinedDatabase, "database %q does not exist", database).
			AddHint(fmt.Sprintf("The router serves only database %q.", shardMap.Database))
	}
	if s.startupSettings, err = parseStartupSettings(startup.Parameters); err != nil {
		return err
	}
	if s.environment, err = s.resolveEnvironment(s.startupSettings); err != nil {
		return err
	}
	if err := s.router.waitForDefinitions(); err != nil {
		return err
	}
	s.resetTransaction()
	s.reader.MaxMessageBytes = maxMessageBytes
	_, _ = rand.Read(s.cancelKey[:]) // It never fails.
	s.router.registerSession(s)
	s.reportParameters()
	s.send(&pgproto3.BackendKeyData{ProcessID: s.processID, SecretKey: s.cancelKey[:]})
	return errors.Join(s.sendReady(), s.client.SetDeadline(time.Time{}))
}

// readStartupMessage answers the requests that can precede the StartupMessage. After a CancelRequest it returns io.EOF.
func (s *session) readStartupMessage() (*pgproto3.StartupMessage, error) {
	for {
		// A new Backend discards any plaintext that followed an SSLRequest.
		message, err := pgproto3.NewBackend(s.client, s.client).ReceiveStartupMessage()
		if errors.Is(err, io.EOF) {
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", pgwire.ErrMalformed, err)
		}
		_, isEncrypted := s.client.(*tls.Conn)
		switch message := message.(type) {
		case *pgproto3.StartupMessage:
			s.reader = pgwire.NewReader(s.client, maxStartupMessageBytes)
			return message, nil
		case *pgproto3.CancelRequest:
			if canceled := s.router.findSession(message.ProcessID); canceled != nil {
				canceled.cancelRequest(message.SecretKey)
			}
			return nil, io.EOF
		case *pgproto3.SSLRequest:
			if isEncrypted {
				return nil, fmt.Errorf("%w: a second SSLRequest", pgwire.ErrMalformed)
			}
			_, err = s.client.Write([]byte{'S'})
			s.client = tls.Server(s.client, s.router.tlsConfig)
		default: // GSSENCRequest
			_, err = s.client.Write([]byte{'N'})
		}
		if err != nil {
			return nil, err
		}
	}
}

// negotiateProtocol declines everything beyond protocol 3.0.
func (s *session) negotiateProtocol(startup *pgproto3.StartupMessage) {
	var declined []string
	for name := range startup.Parameters {
		if strings.HasPrefix(name, protocolOptionPrefix) {
			declined = append(declined, name)
			delete(startup.Parameters, name)
		}
	}
	if startup.ProtocolVersion != pgproto3.ProtocolVersion30 || declined != nil {
		s.send(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: declined})
	}
}

func (s *session) authenticate() error {
	verifier, err := s.router.verifiers.getVerifier(s.ctx, s.user)
	if err != nil {
		return err
	}
	var first pgproto3.SASLInitialResponse
	if err := s.exchangeSASL(&pgproto3.AuthenticationSASL{AuthMechanisms: []string{scram.Mechanism}}, &first); err != nil {
		return err
	}
	exchange, err := scram.StartServerExchange(verifier, string(first.Data))
	if err != nil {
		return err
	}
	var final pgproto3.SASLResponse
	if err := s.exchangeSASL(&pgproto3.AuthenticationSASLContinue{Data: []byte(exchange.Challenge)}, &final); err != nil {
		return err
	}
	keys, signature, err := exchange.VerifyProof(string(final.Data))
	if errors.Is(err, scram.ErrWrongPassword) {
		s.router.verifiers.invalidate(s.user)
		return pgwire.NewError(codeInvalidPassword, "password authentication failed for user %q", s.user)
	} else if err != nil {
		return err
	}
	s.router.pool.SetKeys(s.user, keys)
	s.send(&pgproto3.AuthenticationSASLFinal{Data: []byte(signature)})
	s.send(&pgproto3.AuthenticationOk{})
	return nil
}

func (s *session) exchangeSASL(request, response pgproto3.Message) error {
	s.send(request)
	if err := s.flush(); err != nil {
		return err
	}
	message, err := s.reader.ReadMessage()
	if err != nil {
		return err
	}
	if message.GetType() != pgwire.TypePassword || response.Decode(message.GetBody()) != nil {
		return fmt.Errorf("%w: expected a SASL response, but received a message of type %q", pgwire.ErrMalformed, message.GetType())
	}
	return nil
}

// parseStartupSettings returns the settings of a StartupMessage, in an order that depends only on its content.
func parseStartupSettings(parameters map[string]string) ([]sqlroute.Setting, error) {
	values, err := parseOptions(parameters["options"])
	if err != nil {
		return nil, err
	}
	for name, value := range parameters {
		switch name {
		case "user", "database", "options":
		case "replication":
			if !slices.Contains([]string{"false", "off", "no", "0"}, value) {
				return nil, pgwire.NewError(codeNotSupported, "the router does not serve replication connections").AddHint("Connect to a shard directly.")
			}
		default:
			values[strings.ToLower(name)] = value
		}
	}
	var settings []sqlroute.Setting
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if err := sqlroute.CheckSetting(name, values[name]); err != nil {
			return nil, err
		}
		settings = append(settings, sqlroute.Setting{Name: name, Value: values[name]})
	}
	return settings, nil
}

// parseOptions parses "-c name=value" and "--name=value" words.
func parseOptions(options string) (map[string]string, error) {
	values := map[string]string{}
	words := optionWordPattern.FindAllString(options, -1)
	for index := 0; index < len(words); index++ {
		word := words[index]
		if word == "-c" && index+1 < len(words) {
			index++
			word += words[index]
		}
		name, value, hasValue := strings.Cut(optionEscapePattern.ReplaceAllString(word, "$1"), "=")
		if !hasValue || !strings.HasPrefix(name, "-c") && !strings.HasPrefix(name, "--") {
			return nil, pgwire.NewError(codeSyntaxError, "invalid word %q in the startup parameter \"options\"", word).AddHint("Use -c name=value.")
		}
		values[strings.ToLower(strings.ReplaceAll(name[len("-c"):], "-", "_"))] = value
	}
	return values, nil
}
