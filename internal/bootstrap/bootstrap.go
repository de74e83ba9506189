// Package bootstrap creates the first layout of a cluster whose controllers and agents are running.
package bootstrap

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"strings"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/config"
	"github.com/pgrekey/pgrekey/internal/etcdstore"
	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/placement"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/sequence"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// Database is the name of the application's database.
const Database = "app"

// MaxReplicaCount limits the replicas of one shard.
const MaxReplicaCount = 7

// ErrAlreadyInitialized means that the cluster has a map.
var ErrAlreadyInitialized = errors.New("the cluster is already initialized; change its layout with `pgrekey reshard`")

// grantsQuery returns the statements that give the role $1 the application's tables and sequences.
const grantsQuery = `
SELECT string_agg(format('GRANT USAGE, CREATE ON SCHEMA %1$I TO %2$I;
    GRANT SELECT, INSERT, UPDATE, DELETE, TRUNCATE ON ALL TABLES IN SCHEMA %1$I TO %2$I;
    GRANT USAGE, SELECT ON ALL SEQUENCES IN SCHEMA %1$I TO %2$I;', nspname, $1::text), '')
FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname <> 'information_schema'`

// ownersQuery returns the statements that let the role $1 migrate what the schema has left to the administrator.
//
// Role pgrekey_owner, which cannot log in, gets a table with row-level security, because its policies would not apply to its owner.
// It also gets the functions and materialized views, which could otherwise run the application's triggers and casts as a superuser.
const ownersQuery = `
SELECT CASE WHEN to_regrole('pgrekey_owner') IS NULL THEN 'CREATE ROLE pgrekey_owner;' ELSE '' END
    || format('ALTER ROLE pgrekey_owner BYPASSRLS; GRANT %I TO pgrekey_owner;', $1::text)
    || string_agg(format('ALTER %s %s OWNER TO %I;', kind, name, CASE WHEN is_protected THEN 'pgrekey_owner' ELSE $1::text END), '')
FROM (SELECT 'TABLE', oid::regclass::text, relrowsecurity OR relkind = 'm', 'pg_class'::regclass, oid, relowner, relnamespace FROM pg_class WHERE relkind IN ('r', 'p', 'm')
      UNION ALL SELECT 'TYPE', oid::regtype::text, false, 'pg_type'::regclass, oid, typowner, typnamespace FROM pg_type WHERE typtype = 'e'
      UNION ALL SELECT 'ROUTINE', oid::regprocedure::text, true, 'pg_proc'::regclass, oid, proowner, pronamespace FROM pg_proc
                WHERE prolang IN (SELECT oid FROM pg_language WHERE lanpltrusted)
) AS owned (kind, name, is_protected, class_oid, object_oid, owner_oid, schema_oid)
WHERE pg_get_userbyid(owner_oid) = current_user AND schema_oid::regnamespace::text !~ '^(pg_|information_schema$)'
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (class_oid, object_oid, 'e'))`

// rolesQuery returns the statements that create the missing roles of $1.
const rolesQuery = `
SELECT string_agg(format('CREATE ROLE %I;', role_name), '')
FROM unnest($1::text[]) AS role_name WHERE NOT EXISTS (SELECT FROM pg_roles WHERE rolname = role_name)`

// Request describes the first layout.
type Request struct {
	ShardCount      int
	ReplicaCount    int
	KeyColumns      []string
	TableKeys       []catalog.TableKey
	Schema          *Script
	ReferenceTables []string
}

// ValidateReplicaCount checks the value of --replicas.
func ValidateReplicaCount(replicaCount int) error {
	if replicaCount < 1 || replicaCount > MaxReplicaCount {
		return fmt.Errorf("--replicas is %d; use 1 to %d", replicaCount, MaxReplicaCount)
	}
	return nil
}

// Validate checks what can be checked without a server.
func (r *Request) Validate() error {
	if err := ValidateReplicaCount(r.ReplicaCount); err != nil {
		return err
	}
	if r.ShardCount == 0 || len(r.KeyColumns) == 0 {
		return errors.New("a new cluster needs --shards (at least 1) and --key")
	}
	return placement.ValidateShardCount(r.ShardCount)
}

// Session is a connection to a cluster's state and shards.
type Session struct {
	View         *shardmap.View
	Connector    *postgres.Connector
	node         *config.Node
	store        *etcdstore.Store
	installation *postgres.Installation
}

// GetStore returns the store, which the end of the session closes.
func (s *Session) GetStore() *etcdstore.Store { return s.store }

// GetCredentials returns the cluster's credentials.
func (s *Session) GetCredentials() *config.Credentials { return s.node.Credentials }

// OpenSession waits for a majority of the controllers. The session is usable until ctx ends.
func OpenSession(ctx context.Context, node *config.Node) (session *Session, err error) {
	session = &Session{node: node}
	if session.installation, err = postgres.OpenInstallation(node.Postgres.BinDirectory); err != nil {
		return nil, err
	}
	if session.Connector, err = postgres.NewConnector(node.Credentials); err != nil {
		return nil, err
	}
	if session.store, err = etcdstore.Open(node, slog.Default()); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, session.store.Close)
	session.View, err = session.store.Watch(ctx)
	return session, err
}

// Initialize creates the shards and their schema, and writes the map last. After a failure it can be called again.
func (s *Session) Initialize(ctx context.Context, request *Request) error {
	layout, err := s.createShards(ctx, request)
	if err != nil {
		return err
	}
	err = s.runOnShards(ctx, layout.Shards, func(ctx context.Context, conn *pgx.Conn, address string, _ int) error {
		return s.applySchema(ctx, conn, address, request.Schema)
	})
	if err != nil {
		return err
	}
	shardMap := &shardmap.Map{FormatVersion: shardmap.FormatVersion, Epoch: 1, Database: Database, LastLayoutID: layout.ID}
	var grants []shardmap.SequenceGrant
	err = s.runOnShards(ctx, layout.Shards[:1], func(ctx context.Context, conn *pgx.Conn, _ string, _ int) (err error) {
		grants, err = completeMap(ctx, conn, shardMap, request)
		return err
	})
	if err != nil {
		return err
	}
	err = s.runOnShards(ctx, layout.Shards, func(ctx context.Context, conn *pgx.Conn, _ string, shardIndex int) error {
		if err := sequence.ApplyGrants(ctx, conn, grants, shardIndex); err != nil {
			return err
		}
		if err := fence.Install(ctx, conn, shardMap, layout.Shards[shardIndex]); err != nil {
			return err
		}
		return fence.DeleteMisplacedRows(ctx, conn, shardMap, layout.Shards[shardIndex])
	})
	if err != nil {
		return err
	}
	_, err = s.store.UpdateMap(ctx, func(stored *shardmap.Map) error {
		if stored.Current != nil {
			return ErrAlreadyInitialized
		}
		*stored = *shardMap
		return nil
	})
	return err
}

// createShards returns a layout that has only its ID and its running, empty shards. It replaces those of a failed attempt.
func (s *Session) createShards(ctx context.Context, request *Request) (*shardmap.Layout, error) {
	state := s.View.GetState()
	if state.Map != nil {
		return nil, ErrAlreadyInitialized
	}
	for _, host := range s.node.Hosts {
		if err := s.store.PutHost(ctx, host); err != nil {
			return nil, err
		}
	}
	if err := s.store.PutSettings(ctx, shardmap.Settings{ReplicaCount: request.ReplicaCount, Database: Database}); err != nil {
		return nil, err
	}
	layout := &shardmap.Layout{ID: 1}
	for _, group := range state.Groups {
		layout.ID = max(layout.ID, group.LayoutID+1)
	}
	for shardIndex := range request.ShardCount {
		layout.Shards = append(layout.Shards, shardmap.FormatShardName(layout.ID, shardIndex))
	}
	if err := s.store.CreateGroups(ctx, layout); err != nil {
		return nil, err
	}
	for name := range state.Groups {
		if err := s.store.DeleteGroup(ctx, name); err != nil {
			return nil, err
		}
	}
	return layout, WaitUntilReady(ctx, s.View, s.Connector, layout.Shards)
}

// runOnShards calls run with a connection to the primary of each shard.
func (s *Session) runOnShards(ctx context.Context, shards []string, run func(ctx context.Context, conn *pgx.Conn, address string, shardIndex int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.NumCPU())
	for shardIndex, shard := range shards {
		group.Go(func() error {
			address, err := s.View.GetState().FindPrimaryAddress(shard)
			if err != nil {
				return err
			}
			conn, err := s.Connector.Connect(ctx, address, Database)
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			return postgres.ExecuteDurably(conn.PgConn(), func() error { return run(ctx, conn, address, shardIndex) })
		})
	}
	return group.Wait()
}

func (s *Session) applySchema(ctx context.Context, conn *pgx.Conn, address string, script *Script) error {
	if err := executeGenerated(ctx, conn, rolesQuery, script.Roles); err != nil {
		return fmt.Errorf("create the roles that the schema names: %w", err)
	}
	command := s.installation.CreateClientCommand(ctx, s.Connector, address, Database, "psql",
		"--no-psqlrc", "--quiet", "--set=ON_ERROR_STOP=1", `--command=SET search_path = "$user", public`, "--file=-")
	var standardError bytes.Buffer
	command.Stdin, command.Stderr = strings.NewReader(script.SQL), &standardError
	if err := command.Run(); ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err != nil {
		message := strings.ReplaceAll(strings.TrimSpace(standardError.String()), "psql:<stdin>:", "line ")
		return fmt.Errorf("the schema failed (%w); correct it and run the command again: %s", err, message)
	}
	for _, query := range []string{grantsQuery, ownersQuery} {
		if err := executeGenerated(ctx, conn, query, s.node.Credentials.ApplicationUser); err != nil {
			return fmt.Errorf("give the tables to the application role: %w", err)
		}
	}
	return nil
}

// executeGenerated runs the statements that query returns, if any.
func executeGenerated(ctx context.Context, conn *pgx.Conn, query string, argument any) error {
	var statements *string
	if err := conn.QueryRow(ctx, query, argument).Scan(&statements); err != nil || statements == nil {
		return err
	}
	_, err := conn.Exec(ctx, *statements)
	return err
}

// completeMap sets the tables, the layout and the sequences of shardMap from one shard's catalogs.
func completeMap(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, request *Request) (grants []shardmap.SequenceGrant, err error) {
	if shardMap.Tables, err = catalog.ReadTables(ctx, conn, request.ReferenceTables); err != nil {
		return nil, err
	}
	if shardMap.Current, err = placement.CreateUniformLayout(shardMap.LastLayoutID, request.ShardCount, request.KeyColumns, shardMap.Tables, request.TableKeys...); err != nil {
		return nil, err
	}
	sequences, err := sequence.Read(ctx, conn)
	if err != nil {
		return nil, err
	}
	shardMap.Sequences, grants, err = sequence.Allocate(sequences, request.ShardCount)
	return grants, err
}
