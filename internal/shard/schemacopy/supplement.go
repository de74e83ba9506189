package schemacopy

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"regexp"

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
	var versions map[string]string
	err = conn.QueryRow(ctx, "SELECT json_object_agg(extname, extversion) FROM pg_extension").Scan(&versions)
	s.setExtensionVersions(versions)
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
