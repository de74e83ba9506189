package bootstrap

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/schema/storedtime"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// grantsQuery returns the statements that give the role $1 the application's tables and sequences, and let it create schemas.
const grantsQuery = `
SELECT format('GRANT CREATE ON DATABASE %I TO %I;', current_database(), $1::text)
    || string_agg(format('GRANT USAGE, CREATE ON SCHEMA %1$I TO %2$I;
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
    || coalesce(string_agg(format('ALTER %s %s OWNER TO %I;', kind, name, CASE WHEN is_protected THEN 'pgrekey_owner' ELSE $1::text END), ''), '')
FROM (SELECT 'TABLE', oid::regclass::text, relrowsecurity OR relkind = 'm', 'pg_class'::regclass, oid, relowner, relnamespace FROM pg_class
    WHERE relkind IN ('r', 'p', 'm')
      UNION ALL SELECT 'TYPE', oid::regtype::text, false, 'pg_type'::regclass, oid, typowner, typnamespace FROM pg_type WHERE typtype = 'e'
      UNION ALL SELECT 'ROUTINE', oid::regprocedure::text, true, 'pg_proc'::regclass, oid, proowner, pronamespace FROM pg_proc
                WHERE prolang IN (SELECT oid FROM pg_language WHERE lanpltrusted)
) AS owned (kind, name, is_protected, class_oid, object_oid, owner_oid, schema_oid)
WHERE pg_get_userbyid(owner_oid) = current_user AND schema_oid::regnamespace::text !~ '^(pg_|information_schema$)'
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (class_oid, object_oid, 'e'))`

// viewOwnersQuery is ownersQuery for views, which read their tables with the privileges and policies of their owner.
//
// A view of a table with row-level security needs the rights of the table's owner. If that security is forced, the view
// must also lack BYPASSRLS, which role pgrekey_view_owner does not inherit from pgrekey_owner. So must a materialized view
// of such a table, and every SECURITY DEFINER function of a schema that has one, because the catalogs omit the tables of a body.
const viewOwnersQuery = `
WITH view (name, relkind, new_owner) AS (
    SELECT oid::regclass::text, relkind, (
        SELECT CASE WHEN bool_or(relforcerowsecurity) THEN 'pgrekey_view_owner' WHEN count(*) > 0 THEN 'pgrekey_owner' ELSE $1::text END
        FROM pg_rewrite JOIN pg_depend ON (classid, objid, refclassid) = ('pg_rewrite'::regclass, pg_rewrite.oid, 'pg_class'::regclass)
            JOIN pg_class ON pg_class.oid = refobjid WHERE ev_class = owned.oid AND relrowsecurity)
    FROM pg_class AS owned
    WHERE (relkind, pg_get_userbyid(relowner)) IN (('v', current_user), ('m', 'pgrekey_owner'))
        AND relnamespace::regnamespace::text !~ '^(pg_|information_schema$)'
        AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, owned.oid, 'e'))
), owned (kind, name, new_owner) AS (
    SELECT 'TABLE', name, new_owner FROM view WHERE relkind = 'v' OR new_owner = 'pgrekey_view_owner'
    UNION ALL
    SELECT 'ROUTINE', oid::regprocedure::text, 'pgrekey_view_owner' FROM pg_proc
    WHERE prosecdef AND proowner = 'pgrekey_owner'::regrole AND EXISTS (SELECT FROM pg_class WHERE relrowsecurity AND relforcerowsecurity)
)
SELECT concat(
    CASE WHEN to_regrole('pgrekey_view_owner') IS NOT NULL THEN 'GRANT pgrekey_owner TO pgrekey_view_owner;'
         WHEN bool_or(new_owner = 'pgrekey_view_owner') THEN 'CREATE ROLE pgrekey_view_owner IN ROLE pgrekey_owner;' END,
    string_agg(format('ALTER %s %s OWNER TO %I;', kind, name, new_owner), ''))
FROM owned`

// rolesQuery returns the statements that create the missing roles of $1.
const rolesQuery = `
SELECT string_agg(format('CREATE ROLE %I;', role_name), '')
FROM unnest($1::text[]) AS role_name WHERE NOT EXISTS (SELECT FROM pg_roles WHERE rolname = role_name)`

func (s *Session) applySchema(ctx context.Context, conn *pgx.Conn, address string, script *Script) error {
	if err := executeGenerated(ctx, conn, rolesQuery, script.Roles); err != nil {
		return fmt.Errorf("create the roles that the schema names: %w", err)
	}
	command := s.installation.CreateClientCommand(ctx, s.Connector, address, Database, "psql",
		"--no-psqlrc", "--quiet", "--set=ON_ERROR_STOP=1", `--command=SET search_path = "$user", public`,
		"--command=SET log_min_error_statement = panic; SET log_min_messages = panic", // An error can quote a password.
		"--file=-")
	var standardError bytes.Buffer
	command.Stdin, command.Stderr = strings.NewReader(script.SQL), &standardError
	if err := command.Run(); ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err != nil {
		return fmt.Errorf("the schema failed (%w); correct it and run the command again: %s", err, script.formatFailure(standardError.String()))
	}
	if err := removeDumpedFence(ctx, conn); err != nil {
		return err
	}
	for _, query := range []string{grantsQuery, ownersQuery, viewOwnersQuery} {
		if err := executeGenerated(ctx, conn, query, s.node.Credentials.ApplicationUser); err != nil {
			return fmt.Errorf("give the tables to the application role: %w", err)
		}
	}
	return nil
}

// removeDumpedFence removes the schema pgrekey that the dump of a shard contains, whose epoch and ranges are another map's.
func removeDumpedFence(ctx context.Context, conn *pgx.Conn) error {
	epoch, hasRanges, err := fence.ReadEpoch(ctx, conn)
	switch {
	case errors.Is(err, pgx.ErrNoRows): // The dump has no data.
	case err != nil:
		return fmt.Errorf("the schema is refused, because the name of its schema pgrekey is reserved: %w", err)
	case hasRanges:
		return errors.New("the schema is refused: its schema pgrekey is that of a retired shard or of one in a move, " +
			"whose rows can be stale; dump a serving shard while no move is running")
	case epoch == 0:
		return nil
	}
	if err := storedtime.RemoveWrappers(ctx, conn); err != nil {
		return err
	}
	return fence.UninstallSchema(ctx, conn)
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
