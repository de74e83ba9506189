package router

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/base/recovery"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/pg/scram"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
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
	recovery.Run(r.Logger, "client session", func() { r.runSession(ctx, client, isOverLimit) })
}

func (r *router) runSession(ctx context.Context, client net.Conn, isOverLimit bool) {
	s := newSession(ctx, r, pgwire.WrapSocket(client))
	defer s.close()
	err := s.runStartup(isOverLimit)
	if err == nil {
		err = s.serveClient()
	}
	if errors.Is(err, pgwire.ErrMalformed) || errors.Is(err, scram.ErrMalformed) {
		err = pgwire.NewError(codeProtocolViolation, "%v", err)
	}
	if errors.Is(err, errDrained) || s.idleSince.Load() == sessionDrained {
		err = newDrainedError()
	}
	if fatalError := s.request.convertFatalError(err); fatalError != nil {
		s.client.sendMessage(fatalError)
		_ = s.client.flushOutput() // The connection is closed in any case.
	}
	if !errors.Is(err, io.EOF) {
		r.Logger.Debug("client session ended", "client", client.RemoteAddr(), "error", err)
	}
}

// runStartup runs the startup phase, up to the first ReadyForQuery.
func (s *session) runStartup(isOverLimit bool) error {
	if err := s.client.conn.SetDeadline(time.Now().Add(startupTimeout)); err != nil {
		return err
	}
	h := handshake{router: s.router, client: s.client}
	startup, err := h.readStartupMessage()
	if err != nil {
		return err
	}
	h.negotiateProtocol(startup)
	s.shards.user = startup.Parameters["user"]
	shardMap := s.router.View.GetState().Map
	switch {
	case isOverLimit:
		return pgwire.NewError(codeTooManyConnections, "sorry, too many clients already: the router's limit is %d", s.router.MaxClientCount)
	case shardMap == nil:
		return pgwire.NewError(codeCannotConnectNow, "the cluster has not been initialized yet")
	case shardMap.IsDetached:
		return pgwire.NewError(codeCannotConnectNow, "the cluster's shards are detached").AddHint("Connect to the shards directly.")
	case s.shards.user == "" || !utf8.ValidString(s.shards.user):
		return pgwire.NewError(codeInvalidAuthorization, "no valid PostgreSQL user name specified in startup packet")
	}
	if err := h.authenticateUser(s.request.routerCtx, s.shards.user); err != nil {
		return err
	}
	s.shards.login = h.login
	if database := cmp.Or(startup.Parameters["database"], s.shards.user); database != shardMap.Database {
		return pgwire.NewError(codeUndefinedDatabase, "database %q does not exist", database).
			AddHint(fmt.Sprintf("The router serves only database %q.", shardMap.Database))
	}
	if s.settings.startupSettings, err = parseStartupSettings(startup.Parameters); err != nil {
		return err
	}
	if s.transaction.Initial, err = s.settings.resolveLoginEnvironment(); err != nil {
		return err
	}
	if err := s.router.waitForDefinitions(); err != nil {
		return err
	}
	s.shards.login.Complete()
	s.control.resetTransaction()
	s.client.reader.MaxMessageBytes, s.client.reader.Admitter = maxMessageBytes, s.client
	_, _ = rand.Read(s.cancelKey[:]) // It never fails.
	s.router.registerSession(s)
	s.settings.reportParameters()
	s.client.sendMessage(&pgproto3.BackendKeyData{ProcessID: s.processID, SecretKey: s.cancelKey[:]})
	return errors.Join(s.sendReady(), s.client.conn.SetDeadline(time.Time{}))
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
				return nil, pgwire.NewError(codeNotSupported, "the router does not serve replication connections").
					AddHint("Connect to a shard directly.")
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
			return nil, pgwire.NewError(codeSyntaxError, "invalid word %q in the startup parameter \"options\"", word).
				AddHint("Use -c name=value.")
		}
		values[strings.ToLower(strings.ReplaceAll(name[len("-c"):], "-", "_"))] = value
	}
	return values, nil
}
