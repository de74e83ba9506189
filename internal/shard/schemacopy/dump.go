// Package schemacopy copies the roles, the schema and the reference tables of a source shard to target shards.
//
// The source is dumped once. Each target then receives plain SQL over a
// connection, so the cost per target includes no process.
package schemacopy

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// Kind is the class of a post-data statement.
type Kind string

// The kinds of post-data statements, in the order in which they must run.
const (
	// KindIndex is an index, or a primary key, unique or exclusion constraint.
	KindIndex Kind = "index"
	// KindOther is a foreign key, a trigger or any other object.
	KindOther Kind = "other"
)

// Statement creates one object. SQL is one or more commands that can run in a
// transaction, with search_path = pg_catalog, and that change no session setting.
type Statement struct {
	Kind Kind   `json:"kind"`
	SQL  string `json:"sql"`
	// object describes the first object of SQL.
	object string
}

// Schema is the dump of one source shard.
type Schema struct {
	// PostData is what to run after the rows are loaded, in dependency order, with every KindIndex first.
	PostData []Statement

	// roleNames has SQL identifiers.
	roleNames []string
	// roleStatements alter the roles and grant their memberships. They contain password verifiers.
	roleStatements []string
	// preData alters the database and creates the objects that loading needs.
	preData  []Entry
	settings *introspect.Settings
}

// ownObjectPattern matches the SQL of an object that pgrekey created outside its own schema.
var ownObjectPattern = regexp.MustCompile(`^(CREATE|ALTER|COMMENT ON) (UNIQUE |CONSTRAINT |EVENT )?(INDEX|TRIGGER|PUBLICATION) ` +
	`((\w+|("[^"]*")+)\.)?"?[!~]?pgrekey_`)

// namePattern matches a possibly qualified and quoted name.
const namePattern = `(?:[^\s"]|"[^"]*")+`

// These patterns capture the name of the view and of the indexed relation. pg_dump
// postpones a materialized view that depends on a primary key, so its indexes cannot come first.
var (
	materializedViewPattern = regexp.MustCompile(`^CREATE MATERIALIZED VIEW (` + namePattern + `)`)
	indexPattern            = regexp.MustCompile(`^CREATE (?:UNIQUE )?INDEX ` + namePattern + ` ON (` + namePattern + `)`)
)

// rowSecurityPattern matches a statement that pg_dump postpones. Until it runs, a table's grants give access to all rows.
var rowSecurityPattern = regexp.MustCompile(`^ALTER TABLE ` + namePattern + ` ENABLE ROW LEVEL SECURITY;$`)

// grantorPattern captures a whole GRANT without its grantor. Such a statement has quoted names, but no string.
var grantorPattern = regexp.MustCompile(`^(GRANT (?:[^"]|"[^"]*")*) GRANTED BY ` + namePattern + `;$`)

var connectionValueEscaper = strings.NewReplacer(`\`, `\\`, `'`, `\'`)

// DumpSchema returns the roles and the schema of database on the server at sourceAddress, without the objects of pgrekey.
func DumpSchema(ctx context.Context, installation *postgres.Installation, connector *postgres.Connector, sourceAddress, database string,
) (*Schema, error) {
	schema, err := runDumpPrograms(ctx, installation, connector, sourceAddress, database)
	if err != nil {
		return nil, err
	}
	conn, err := connector.Connect(ctx, sourceAddress, database)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	return schema, schema.addOmittedState(ctx, conn)
}

func runDumpPrograms(ctx context.Context, installation *postgres.Installation, connector *postgres.Connector,
	sourceAddress, database string,
) (*Schema, error) {
	tasks, ctx := errgroup.WithContext(ctx)
	runProgram := func(input []byte, program string, arguments ...string) ([]byte, error) {
		command := installation.CreateClientCommand(ctx, connector, sourceAddress, database, program, arguments...)
		var standardError bytes.Buffer
		command.Stdin, command.Stderr = bytes.NewReader(input), &standardError
		output, err := command.Output()
		if err != nil {
			return nil, fmt.Errorf("%s: %w: %s", program, err, bytes.TrimSpace(standardError.Bytes()))
		}
		return output, nil
	}
	schema := &Schema{}
	tasks.Go(func() error {
		// libpq would parse a bare name that has an equals sign as a connection string.
		arguments := []string{"--roles-only", "--encoding=UTF8", "--database=dbname='" + connectionValueEscaper.Replace(database) + "'"}
		if connector.IsAttached() {
			arguments = append(arguments, "--no-role-passwords") // Only a superuser can read them.
		}
		script, err := runProgram(nil, "pg_dumpall", arguments...)
		if err != nil {
			return err
		}
		return parseInto(script, nil, schema.setRoles)
	})
	tasks.Go(func() error {
		// One archive gives both sections the same snapshot.
		archive, err := runProgram(nil, "pg_dump", "--format=custom", "--schema-only", "--encoding=UTF8",
			"--exclude-schema=pgrekey|pgrekey_override", "--no-subscriptions", "--lock-wait-timeout=10s")
		if err != nil {
			return err
		}
		names, err := readCatalogNames(ctx, connector, sourceAddress, database)
		if err != nil {
			return err
		}
		script, err := runProgram(archive, "pg_restore", "--file=-", "--no-tablespaces", "--section=pre-data", "--create")
		if err != nil {
			return err
		}
		if err := parseInto(script, names, schema.setPreData); err != nil {
			return err
		}
		script, err = runProgram(archive, "pg_restore", "--file=-", "--no-tablespaces", "--section=post-data")
		if err != nil {
			return err
		}
		return parseInto(script, names, schema.setPostData)
	})
	if err := tasks.Wait(); err != nil {
		return nil, fmt.Errorf("dump the schema of %s: %w", sourceAddress, err)
	}
	return schema, nil
}

// parseInto needs names unless the script has only roles.
func parseInto(script []byte, names *catalogNames, setEntries func([]Entry)) error {
	entries, err := ParseScript(string(script))
	for index := 0; err == nil && names != nil && index < len(entries); index++ {
		err = names.resolveHeader(&entries[index])
	}
	if err == nil {
		setEntries(entries)
	}
	return err
}

func (s *Schema) setRoles(entries []Entry) {
	for _, line := range entries[0].Lines {
		if name, isCreation := strings.CutPrefix(line, "CREATE ROLE "); isCreation {
			s.roleNames = append(s.roleNames, strings.TrimSuffix(name, ";"))
		} else {
			s.roleStatements = append(s.roleStatements, line)
		}
	}
}

// SetPasswords prepares the roles of an attached source for managed targets. It gives each of
// roles its password, keeps the attributes of the targets' administrator, and omits
// the grantors of memberships, because the targets have another bootstrap superuser.
func (s *Schema) SetPasswords(credentials *auth.Credentials, roles []auth.Role) error {
	s.roleStatements = slices.DeleteFunc(s.roleStatements, func(statement string) bool {
		return strings.HasPrefix(statement, "ALTER ROLE "+credentials.AdministratorUser+" WITH ") ||
			strings.HasPrefix(statement, "ALTER ROLE "+sqltext.QuoteIdentifier(credentials.AdministratorUser)+" WITH ")
	})
	for index, statement := range s.roleStatements {
		s.roleStatements[index] = grantorPattern.ReplaceAllString(statement, "$1;")
	}
	for _, role := range roles {
		verifier, err := postgres.BuildVerifier(credentials, role.Name, role.Password)
		if err != nil {
			return err
		}
		s.roleStatements = append(s.roleStatements,
			fmt.Sprintf("ALTER ROLE %s PASSWORD %s;", sqltext.QuoteIdentifier(role.Name), sqltext.QuoteLiteral(verifier)))
	}
	return nil
}

func (s *Schema) setPreData(entries []Entry) {
	for _, entry := range entries {
		entry.Lines = slices.DeleteFunc(entry.Lines, func(line string) bool { return strings.HasPrefix(line, "CREATE DATABASE ") })
		s.preData = append(s.preData, entry)
	}
}

func (s *Schema) setPostData(entries []Entry) {
	var others [][]Entry
	postponedViews := map[string]bool{}
	for index, entry := range entries {
		entries[index].Lines = slices.DeleteFunc(entry.Lines, func(line string) bool { return strings.HasPrefix(line, "SET default_") })
	}
	for _, entry := range separateValidations(s.preData, entries) {
		sql := entry.FormatSQL()
		if view := materializedViewPattern.FindStringSubmatch(sql); view != nil {
			postponedViews[view[1]] = true
		}
		switch index := indexPattern.FindStringSubmatch(sql); {
		case sql == "", ownObjectPattern.MatchString(sql):
		case rowSecurityPattern.MatchString(sql):
			s.preData = append(s.preData, entry)
		case entry.Type == "INDEX" && (index == nil || !postponedViews[index[1]]), entry.Type == "CONSTRAINT":
			s.PostData = append(s.PostData, Statement{Kind: KindIndex, SQL: formatAdministratorScript(entry), object: entry.describeObject()})
		default:
			others = appendToGroups(others, entry)
		}
	}
	for _, group := range others {
		s.PostData = append(s.PostData, Statement{Kind: KindOther, SQL: formatAdministratorScript(group...), object: group[0].describeObject()})
	}
}

// maxAttachmentCount bounds the locks of one Statement.
const maxAttachmentCount = 64

// appendToGroups starts a new group, unless entry continues the attachments of partitions' indexes.
// Those read no rows, so a transaction for each would cost far more than they do.
func appendToGroups(groups [][]Entry, entry Entry) [][]Entry {
	last := len(groups) - 1
	if last < 0 || entry.Type != "INDEX ATTACH" || groups[last][0].Type != entry.Type || len(groups[last]) == maxAttachmentCount {
		return append(groups, []Entry{entry})
	}
	groups[last] = append(groups[last], entry)
	return groups
}
