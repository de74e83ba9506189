package schemacopy

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// A header of pg_dump has names without quotes, and with a space for each line break. So its fields are matched against the catalogs.

const schemaFieldPrefix, ownerFieldPrefix = "; Schema: ", "; Owner: "

// nameResolution decides the search_path under which an entry's text resolves to its original operators and functions.
type nameResolution struct {
	// operatorSchemas is nil if the text determines its operators under any search_path that has them.
	operatorSchemas []string
	// overloadedCalls has the elements of catalogNames.overloadedCalls in the text. Each keeps a schema out of search_path.
	overloadedCalls []string
}

// catalogNames has the names of the source's schemas and roles, by their form in a header.
type catalogNames struct {
	schemas, roles map[string][]string
	// operatorSchemas has the result of operatorSchemasQuery, and overloadedCalls each call_text of postgres.OverloadsQuery.
	operatorSchemas map[string][]string
	overloadedCalls []string
}

// operatorSchemasQuery returns the header's fields before the owner, and the schemas of the implicit operators, for each object that
// compares columns by USING or IN. Its text does not show their casts, so a further schema in search_path could change its operators.
// pg_dump can write a view as a rule.
var operatorSchemasQuery = "WITH " + introspect.ImplicitOperatorViews + `
	SELECT translate(format('Name: %s; Type: %s; Schema: %s', name, type_name, nspname), E'\n\r', '  '), ARRAY(
		SELECT DISTINCT nspname::text FROM implicit_operator JOIN pg_namespace ON pg_namespace.oid = schema_oid
		WHERE (classid, objid) = (class_oid, object_oid) ORDER BY 1)
	FROM (SELECT pg_rewrite.tableoid, pg_rewrite.oid, nspname, name, type_name, concat(ev_qual, ev_action)
		FROM pg_rewrite JOIN application_relation ON application_relation.oid = ev_class, LATERAL (
			SELECT relname || ' ' || rulename, 'RULE'
			UNION ALL SELECT relname, CASE relkind WHEN 'v' THEN 'VIEW' ELSE 'MATERIALIZED VIEW' END WHERE ev_type = '1') AS form (name, type_name)
		UNION ALL SELECT pg_policy.tableoid, pg_policy.oid, nspname, relname || ' ' || polname, 'POLICY', concat(polqual, polwithcheck)
		FROM pg_policy JOIN application_relation ON application_relation.oid = polrelid
		UNION ALL SELECT pg_proc.tableoid, pg_proc.oid, nspname, format('%s(%s)', proname, oidvectortypes(proargtypes)), 'FUNCTION',
			prosqlbody::text
		FROM pg_proc JOIN application_schema ON application_schema.oid = pronamespace
	) AS definition (class_oid, object_oid, nspname, name, type_name, tree)
	WHERE EXISTS (SELECT FROM pg_operator WHERE oid >= 16384) AND tree ~ ':usingClause [(]|:testexpr [{]'`

func readCatalogNames(ctx context.Context, connector *postgres.Connector, address, database string) (*catalogNames, error) {
	conn, err := connector.Connect(ctx, address, database)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	var schemas, roles []string
	// A header has a hyphen or nothing for a field that its object lacks.
	err = conn.QueryRow(ctx, `SELECT ARRAY(SELECT nspname::text FROM pg_catalog.pg_namespace UNION VALUES ('-'), ('')),
		ARRAY(SELECT rolname::text FROM pg_catalog.pg_roles UNION VALUES ('-'), (''))`).Scan(&schemas, &roles)
	if err != nil {
		return nil, err
	}
	names := &catalogNames{schemas: indexByHeaderForm(schemas), roles: indexByHeaderForm(roles), operatorSchemas: map[string][]string{}}
	objects, err := introspect.QueryCatalog(ctx, conn, operatorSchemasQuery, pgx.RowToStructByPos[struct {
		Fields  string
		Schemas []string
	}])
	if err != nil {
		return nil, err
	}
	for _, object := range objects {
		names.operatorSchemas[object.Fields] = object.Schemas
	}
	names.overloadedCalls, err = introspect.QueryCatalog(ctx, conn,
		"SELECT DISTINCT call_text FROM ("+postgres.OverloadsQuery+") AS overload", pgx.RowTo[string])
	return names, err
}

func indexByHeaderForm(names []string) map[string][]string {
	index, sanitizer := map[string][]string{}, strings.NewReplacer("\n", " ", "\r", " ")
	for _, name := range names {
		index[sanitizer.Replace(name)] = append(index[sanitizer.Replace(name)], name)
	}
	return index
}

// resolveHeader sets the schema and the owner of entry if it needs them. It fails unless the header has exactly one reading.
func (c *catalogNames) resolveHeader(entry *Entry) error {
	if !restrictedTypePattern.MatchString(entry.Header) {
		return nil
	}
	readingCount := 0
	for schemaStart := range entry.Header {
		fields, isField := strings.CutPrefix(entry.Header[schemaStart:], schemaFieldPrefix)
		for schemaLength := 0; isField && schemaLength < len(fields); schemaLength++ {
			owner, isOwner := strings.CutPrefix(fields[schemaLength:], ownerFieldPrefix)
			if schemas, owners := c.schemas[fields[:schemaLength]], c.roles[owner]; isOwner && schemas != nil && owners != nil {
				entry.schema, entry.owner, readingCount = schemas[0], owners[0], readingCount+len(schemas)*len(owners)
			}
		}
	}
	if readingCount != 1 {
		return fmt.Errorf("%d pairs of a schema and a role match the dump's entry %q; rename its schema or its owner", readingCount, entry.Header)
	}
	fields := strings.TrimPrefix(entry.Header[:strings.LastIndex(entry.Header, ownerFieldPrefix)], "-- ")
	entry.resolution.operatorSchemas = c.operatorSchemas[fields]
	for _, call := range c.overloadedCalls {
		if strings.Contains(entry.FormatSQL(), call) {
			entry.resolution.overloadedCalls = append(entry.resolution.overloadedCalls, call)
		}
	}
	return nil
}
