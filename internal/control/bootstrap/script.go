package bootstrap

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const identifierPattern = `("(?:[^"\n]|"")+"|[\pL_][\pL\d_$]*)`

var (
	// roleUsePattern matches the one-line statements in which pg_dump names a role.
	roleUsePattern = regexp.MustCompile(`(?m)^(?:ALTER .* OWNER TO|GRANT .* TO|REVOKE .* FROM|ALTER DEFAULT PRIVILEGES .* (?:TO|FROM)) ` +
		identifierPattern + `(?: WITH GRANT OPTION)?;$`)
	defaultPrivilegesPattern = regexp.MustCompile(`(?m)^ALTER DEFAULT PRIVILEGES FOR ROLE ` + identifierPattern)
	roleCreationPattern      = regexp.MustCompile(`(?i)\bCREATE\s+(?:ROLE|USER|GROUP)\s+` + identifierPattern)
	connectPattern           = regexp.MustCompile(`(?m)^\\c(?:onnect)? .*`)
	commentPattern           = regexp.MustCompile(`--[^\r\n]*|(?s:/\*.*?\*/)`)
	// passwordPattern also matches a misspelled keyword and a password without quotes.
	passwordPattern = regexp.MustCompile(`(?i)\b(?:CREATE|ALTER)\s+(?:ROLE|USER|GROUP)\b|\bPASSWORD\s*(?:=|E?')`)
	// excerptPattern matches the parts of an error that quote the statement.
	excerptPattern = regexp.MustCompile(`(?s)(?: at or near "|\n(?:LINE \d+|QUERY|CONTEXT): ).*|(role option) ".*`)

	roleKeywords = []string{"public", "current_user", "current_role", "session_user"}
)

// Script is a schema file in the form that psql runs.
type Script struct {
	SQL string
	// Roles are those that the script uses as owners or grantees but does not create. A dump of one database has no roles.
	Roles []string
}

// ParseScript accepts UTF-8 or, after a byte-order mark, UTF-16, with LF or CRLF line ends.
func ParseScript(content []byte) (*Script, error) {
	if bytes.HasPrefix(content, []byte("PGDMP")) {
		return nil, errors.New("it is a pg_dump archive; convert it to SQL with `pg_restore --file`")
	}
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, fmt.Errorf("decode it: %w", err)
	}
	if bytes.IndexByte(content, 0) >= 0 {
		return nil, errors.New("it contains NUL bytes; pass an uncompressed SQL script in UTF-8")
	}
	normalized := strings.ReplaceAll(string(content), "\r\n", "\n")
	script := &Script{SQL: normalized}
	if bytes.Count(content, []byte("\r\n")) < bytes.Count(content, []byte("\n")) { // The line ends are LF, so a CR can be part of a value.
		script.SQL = string(content)
	} else if err := checkLineBreaks(normalized); err != nil {
		return nil, err
	}
	if strings.Trim(commentPattern.ReplaceAllString(normalized, ""), " \t\r\n;") == "" {
		return nil, errors.New("it has no statement; pass a SQL script that creates the tables")
	}
	if line := connectPattern.FindString(normalized); line != "" {
		return nil, fmt.Errorf("it switches to another database with `%s`; dump one database without --create", line)
	}
	createdRoles := listRoles(roleCreationPattern, normalized)
	usedRoles := append(listRoles(roleUsePattern, normalized), listRoles(defaultPrivilegesPattern, normalized)...)
	slices.Sort(usedRoles)
	script.Roles = slices.DeleteFunc(slices.Compact(usedRoles), func(role string) bool {
		return slices.Contains(createdRoles, role) || slices.Contains(roleKeywords, role)
	})
	return script, nil
}

// formatFailure returns the standard error of psql without the passwords of the script.
func (s *Script) formatFailure(standardError string) string {
	message := strings.ReplaceAll(strings.TrimSpace(standardError), "psql:<stdin>:", "line ")
	if passwordPattern.MatchString(s.SQL) {
		message = excerptPattern.ReplaceAllString(message, "$1")
	}
	return message
}

// listRoles returns the role name in each match of pattern.
func listRoles(pattern *regexp.Regexp, sql string) []string {
	var roles []string
	for _, match := range pattern.FindAllStringSubmatch(sql, -1) {
		if identifier := match[1]; identifier[0] == '"' {
			roles = append(roles, strings.ReplaceAll(identifier[1:len(identifier)-1], `""`, `"`))
		} else {
			roles = append(roles, strings.ToLower(identifier))
		}
	}
	return roles
}
