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
type catalogNames struct{ schemas, roles map[string][]string }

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
	return &catalogNames{indexByHeaderForm(schemas), indexByHeaderForm(roles)}, err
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
	return nil
}
