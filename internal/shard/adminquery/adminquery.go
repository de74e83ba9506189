// Package adminquery has the queries for which a router needs a shard's administrator.
// A router with the cluster's credentials runs them itself, and any other asks a controller.
package adminquery

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/shard/lockprobe"
	"github.com/pgrekey/pgrekey/internal/shard/routerproof"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

const (
	// loginRolesSQL omits the roles $1 and $2.
	loginRolesSQL = ` FROM pg_catalog.pg_authid WHERE rolname <> ALL (ARRAY[$1, $2]::name[])
		AND rolcanlogin AND rolpassword IS NOT NULL AND coalesce(rolvaliduntil > now(), true)`
	verifierSQL  = "SELECT rolpassword" + loginRolesSQL + " AND rolname = $3"
	verifiersSQL = "SELECT json_object_agg(rolname, rolpassword) FROM (SELECT rolname, rolpassword" + loginRolesSQL + " ORDER BY oid LIMIT $3) AS role"
)

// MaxVerifierCount limits Result.Verifiers.
const MaxVerifierCount = 4096

// Kind selects a query, and the field of Result with the same name.
type Kind string

// The kinds of a Request.
const (
	KindDefinitions   Kind = "definitions"
	KindColumnNumbers Kind = "column_numbers"
	KindVerifier      Kind = "verifier"
	KindVerifiers     Kind = "verifiers"
	KindRouterSecret  Kind = "router_secret"
	KindLockProbe     Kind = "lock_probe"
)

// ErrNoController means that a query did not run because no controller answered.
var ErrNoController = errors.New("no controller answered")

// Request is one query on the primary of Shard.
type Request struct {
	Kind  Kind   `json:"kind"`
	Shard string `json:"shard"`
	// MinTerm keeps a controller with a stale view from reading a primary that the router knows to be deposed.
	MinTerm int64 `json:"min_term"`
	// KnownStamp is the Result.Stamp of the definitions that the caller has.
	KnownStamp string `json:"known_stamp,omitempty"`
	// User is the role of KindVerifier.
	User      string            `json:"user,omitempty"`
	LockProbe lockprobe.Request `json:"lock_probe,omitzero"`
}

// Result is the response to a Request.
type Result struct {
	// Shard and Stamp identify the state of the catalogs. Definitions is nil if Stamp is the Request.KnownStamp.
	Shard       string               `json:"shard,omitempty"`
	Stamp       string               `json:"stamp,omitempty"`
	Definitions *catalog.Definitions `json:"definitions,omitempty"`
	// SchemaVersion is the ID of a migration that Definitions include.
	SchemaVersion int64                   `json:"schema_version,omitempty"`
	ColumnNumbers []catalog.ColumnNumbers `json:"column_numbers,omitempty"`
	// Verifier is empty if the role cannot log in to the router.
	Verifier string `json:"verifier,omitempty"`
	// Verifiers is by role.
	Verifiers    map[string]string `json:"verifiers,omitempty"`
	RouterSecret string            `json:"router_secret,omitempty"`
	LockProbe    lockprobe.Result  `json:"lock_probe,omitzero"`
}

// RunFunc runs one query.
type RunFunc func(context.Context, Request) (Result, error)

// Runner runs queries with the cluster's credentials.
type Runner struct {
	View         *shardmap.View
	Connector    *postgres.Connector
	LockSessions *lockprobe.Sessions
	// HiddenUser is a role whose verifier is never returned, or empty.
	HiddenUser string
}

// RunQuery is a RunFunc.
func (r Runner) RunQuery(ctx context.Context, request Request) (Result, error) {
	state := r.View.GetState()
	group, err := state.FindGroup(request.Shard)
	if err != nil {
		return Result{}, err
	}
	if state.Map == nil || group.Term < request.MinTerm {
		return Result{}, fmt.Errorf("the view lacks term %d of shard %s", request.MinTerm, request.Shard)
	}
	ctx, cancel := r.View.BindToPrimary(ctx, group) // A silent primary must not delay logins beyond its failover.
	defer cancel()
	connect := func() (*pgx.Conn, error) { return shardconn.ConnectToPrimary(ctx, r.Connector, state, request.Shard) }
	if request.Kind == KindLockProbe {
		request.LockProbe.SessionID += fmt.Sprint("/", request.Shard, "/", group.Term)
		result, err := r.LockSessions.RunRequest(ctx, request.LockProbe, connect)
		return Result{LockProbe: result}, err
	}
	conn, err := connect()
	if err != nil {
		return Result{}, err
	}
	defer conn.Close(ctx)
	return r.readResult(ctx, conn, request)
}

func (r Runner) readResult(ctx context.Context, conn *pgx.Conn, request Request) (result Result, err error) {
	switch request.Kind {
	case KindDefinitions:
		return readChangedDefinitions(ctx, conn, request)
	case KindColumnNumbers:
		result.ColumnNumbers, err = introspect.ReadColumnNumbers(ctx, conn)
	case KindRouterSecret:
		result.RouterSecret, err = routerproof.RegisterSecret(ctx, conn, r.Connector.GetCredentials().Key, request.Shard)
	case KindVerifier:
		row := conn.QueryRow(ctx, verifierSQL, pgx.QueryExecModeExec, postgres.RestrictedRole, r.HiddenUser, request.User)
		if err = row.Scan(&result.Verifier); errors.Is(err, pgx.ErrNoRows) {
			err = nil
		}
	case KindVerifiers:
		err = conn.QueryRow(ctx, verifiersSQL, postgres.RestrictedRole, r.HiddenUser, MaxVerifierCount).Scan(&result.Verifiers)
	default:
		err = fmt.Errorf("query kind %q is unknown", request.Kind)
	}
	return result, err
}
