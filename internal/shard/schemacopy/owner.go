package schemacopy

import (
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// The name of an object is part of its entry's header, and can imitate the other fields. So
// any field that looks like such a type counts. header.go finds the schema and the owner.
var (
	// restrictedTypePattern matches the header of an object whose definition can have an expression. Merely
	// parsing one can run its owner's code, for example the constraint of a domain in an array constant.
	// A sequence has none, but would interrupt an ownerBatch.
	restrictedTypePattern = regexp.MustCompile(
		`; Type: (TABLE|TABLE ATTACH|SEQUENCE|DEFAULT|DOMAIN|VIEW|MATERIALIZED VIEW|FUNCTION|PROCEDURE|AGGREGATE|` +
			`INDEX|INDEX ATTACH|CONSTRAINT|CHECK CONSTRAINT|FK CONSTRAINT|TRIGGER|RULE|POLICY|STATISTICS); Schema: `)
	// superuserFunctionPattern matches the attributes of a function that only a superuser can have defined.
	superuserFunctionPattern = regexp.MustCompile(`^    LANGUAGE ((c|internal|pl\w+u)\b|.* LEAKPROOF\b)`)
)

// ownerBatch has consecutive entries that one postgres.FormatOwnerDDL runs. One for
// each entry would take 3 ms, and about eight locks that last until the commit.
type ownerBatch struct {
	schema, owner string
	definitions   []string
	// resolution is that of each Entry.
	resolution nameResolution
	// trailers are the administrator's statements that follow, such as the changes of ownership.
	trailers []string
}

// formatAdministratorScript returns the statements of entries for the administrator, who must not run the code of the objects' owners.
func formatAdministratorScript(entries ...Entry) string {
	var statements []string
	var batch ownerBatch
	for _, entry := range entries {
		switch {
		case restrictedTypePattern.MatchString(entry.Header) && !entry.isSuperuserFunction():
			if entry.schema != batch.schema || entry.owner != batch.owner || !reflect.DeepEqual(entry.resolution, batch.resolution) {
				statements = batch.appendStatements(statements)
				batch = ownerBatch{schema: entry.schema, owner: entry.owner, resolution: entry.resolution}
			}
			batch.addDefinition(entry.Lines)
		case entry.Type == "COMMENT", entry.Type == "SEQUENCE OWNED BY": // No definition depends on these.
			batch.addTrailers(entry.Lines)
		default:
			statements, batch = append(batch.appendStatements(statements), entry.Lines...), ownerBatch{}
		}
	}
	return strings.Join(batch.appendStatements(statements), "\n")
}

func (b *ownerBatch) addDefinition(lines []string) {
	isTrailer := func(line string) bool {
		return strings.HasPrefix(line, accessMethodPrefix) || strings.HasPrefix(line, "ALTER ") &&
			(strings.HasSuffix(line, " OWNER TO "+b.owner+";") || strings.HasSuffix(line, " OWNER TO "+sqltext.QuoteIdentifier(b.owner)+";"))
	}
	definitionLength := len(lines)
	for definitionLength > 0 && isTrailer(lines[definitionLength-1]) {
		definitionLength--
	}
	b.definitions = append(b.definitions, lines[:definitionLength]...)
	b.addTrailers(lines[definitionLength:])
}

func (b *ownerBatch) addTrailers(lines []string) {
	b.trailers = append(b.trailers, lines...)
	for _, line := range lines {
		if strings.HasPrefix(line, accessMethodPrefix) { // It applies to the following tables, in the batch and after it.
			b.definitions = append(b.definitions, line)
		}
	}
}

func (b *ownerBatch) appendStatements(statements []string) []string {
	if len(b.definitions) > 0 {
		sql := strings.Join(b.definitions, "\n")
		statements = append(statements, postgres.FormatOwnerDDLWithOperators(b.owner, b.schema, sql, b.resolution.operatorSchemas)+";")
	}
	return append(statements, b.trailers...)
}

func (e Entry) isSuperuserFunction() bool {
	index := slices.IndexFunc(e.Lines, func(line string) bool { return strings.HasPrefix(line, "    LANGUAGE ") })
	return index >= 0 && superuserFunctionPattern.MatchString(e.Lines[index])
}
