package schemacopy

import (
	"context"
	"fmt"
	"strings"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// A header of pg_dump has names without quotes, and with a space for each line break. So its fields are matched against the catalogs.

const schemaFieldPrefix, ownerFieldPrefix = "; Schema: ", "; Owner: "

// catalogNames has the names of the source's schemas and roles, by their form in a header.
type catalogNames struct {
	schemas, roles map[string][]string
	// builtInJoins has the result of builtInJoinsQuery.
	builtInJoins map[string][]string
}

// builtInJoinsQuery returns the header's fields before the owner, for each view and policy that has a join with USING
// and depends on no comparison operator outside pg_catalog. It is empty if the database has no such operator.
const builtInJoinsQuery = `SELECT format('Name: %s%s; Type: %s; Schema: %s', relname, suffix,
		coalesce(type_name, CASE relkind WHEN 'v' THEN 'VIEW' ELSE 'MATERIALIZED VIEW' END), nspname)
	FROM (SELECT tableoid, oid, ev_class, '', NULL, ev_action::text FROM pg_catalog.pg_rewrite WHERE rulename = '_RETURN' AND oid >= 16384
		UNION ALL SELECT tableoid, oid, polrelid, ' ' || polname, 'POLICY', concat(polqual, polwithcheck) FROM pg_catalog.pg_policy
	) AS definition (class_oid, object_oid, relation_oid, suffix, type_name, tree)
	JOIN pg_catalog.pg_class ON pg_class.oid = relation_oid JOIN pg_catalog.pg_namespace ON pg_namespace.oid = relnamespace
	WHERE strpos(tree, ':usingClause (') > 0
	AND EXISTS (SELECT FROM pg_catalog.pg_operator WHERE oprname = '=' AND oprnamespace <> 'pg_catalog'::regnamespace) AND NOT EXISTS (
		SELECT FROM pg_catalog.pg_depend JOIN pg_catalog.pg_operator ON (pg_operator.tableoid, pg_operator.oid) = (refclassid, refobjid)
		WHERE (classid, objid) = (class_oid, object_oid) AND oprname IN ('=', '<', '<=', '>', '>=')
			AND oprnamespace <> 'pg_catalog'::regnamespace)`

func readCatalogNames(ctx context.Context, connector *postgres.Connector, address, database string) (*catalogNames, error) {
	conn, err := connector.Connect(ctx, address, database)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	var schemas, roles, builtInJoins []string
	// A header has a hyphen or nothing for a field that its object lacks.
	err = conn.QueryRow(ctx, `SELECT ARRAY(SELECT nspname::text FROM pg_catalog.pg_namespace UNION VALUES ('-'), ('')),
		ARRAY(SELECT rolname::text FROM pg_catalog.pg_roles UNION VALUES ('-'), ('')), ARRAY(`+builtInJoinsQuery+")",
	).Scan(&schemas, &roles, &builtInJoins)
	return &catalogNames{indexByHeaderForm(schemas), indexByHeaderForm(roles), indexByHeaderForm(builtInJoins)}, err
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
	entry.hasBuiltInOperators = c.builtInJoins[fields] != nil
	return nil
}
