package schemacopy

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

//go:embed refresh.sql
var refreshQuery string

// extensionPattern captures the statement without its semicolon, and the extension's name.
var extensionPattern = regexp.MustCompile(`^(CREATE EXTENSION IF NOT EXISTS "?([^\s"]+)"? WITH SCHEMA .*);$`)

// addOmittedState adds what pg_dump omits, from the source's conn.
func (s *Schema) addOmittedState(ctx context.Context, conn *pgx.Conn) (err error) {
	if s.settings, err = introspect.ReadSettings(ctx, conn); err != nil {
		return err
	}
	statements, err := introspect.QueryCatalog(ctx, conn, refreshQuery, pgx.RowTo[string])
	if err != nil {
		return err
	}
	for _, statement := range statements {
		s.PostData = append(s.PostData, Statement{Kind: KindOther, SQL: statement, object: "the rows of a materialized view"})
	}
	if err := s.addDroppedColumns(ctx, conn); err != nil {
		return err
	}
	if err := s.addImmutableFunctions(ctx, conn); err != nil {
		return err
	}
	var versions map[string]string
	err = conn.QueryRow(ctx, "SELECT json_object_agg(extname, extversion) FROM pg_extension").Scan(&versions)
	s.setExtensionVersions(versions)
	return err
}

// immutableFunctionsQuery returns the extension and the signature of each immutable member that an index or a table's definition calls.
const immutableFunctionsQuery = `SELECT extname::text, pg_proc.oid::regprocedure::text
	FROM pg_extension JOIN pg_depend AS member ON (refclassid, refobjid, deptype) = (pg_extension.tableoid, pg_extension.oid, 'e')
	JOIN pg_proc ON (pg_proc.tableoid, pg_proc.oid) = (classid, objid)
	WHERE provolatile = 'i' AND prokind = 'f' AND EXISTS (SELECT FROM pg_depend WHERE (refclassid, refobjid) = (member.classid, member.objid)
		AND classid = ANY ('{pg_class,pg_attrdef,pg_constraint}'::regclass[])) ORDER BY 2`

// addImmutableFunctions repeats ALTER FUNCTION ... IMMUTABLE on a target whose extension has declared such a function otherwise.
func (s *Schema) addImmutableFunctions(ctx context.Context, conn *pgx.Conn) error {
	functions, err := introspect.QueryCatalog(ctx, conn, immutableFunctionsQuery, pgx.RowToStructByPos[struct{ Extension, Signature string }])
	for _, function := range functions {
		index := slices.IndexFunc(s.preData, func(entry Entry) bool {
			return entry.Type == "EXTENSION" && strings.HasPrefix(entry.Header, "-- Name: "+function.Extension+"; ")
		})
		if index >= 0 {
			s.preData[index].Lines = append(s.preData[index].Lines, "DO "+sqltext.QuoteLiteral(fmt.Sprintf(
				"BEGIN IF (SELECT provolatile <> 'i' FROM pg_proc WHERE oid = to_regprocedure(%s)) THEN ALTER FUNCTION %s IMMUTABLE; END IF; END",
				sqltext.QuoteLiteral(function.Signature), function.Signature))+";")
		}
	}
	return err
}

// setExtensionVersions makes a target install each extension's element of versions instead of its default, if it has that version.
func (s *Schema) setExtensionVersions(versions map[string]string) {
	for _, entry := range s.preData {
		if entry.Type != "EXTENSION" || len(entry.Lines) == 0 {
			continue
		}
		if match := extensionPattern.FindStringSubmatch(entry.Lines[0]); match != nil {
			entry.Lines[0] = "DO " + sqltext.QuoteLiteral(fmt.Sprintf(
				"BEGIN IF (%s, %s) IN (SELECT name, version FROM pg_available_extension_versions) THEN %s VERSION %[2]s; ELSE %[3]s; END IF; END",
				sqltext.QuoteLiteral(match[2]), sqltext.QuoteLiteral(versions[match[2]]), match[1])) + ";"
		}
	}
}
