package schemacopy

import (
	"fmt"
	"regexp"
	"strings"
)

// dumpedNamePattern matches a name as pg_dump writes it, with or without its schema.
const dumpedNamePattern = `((?:"[^"]*"|[^\s"(])+)`

var (
	// The statement for a partitioned table lacks ONLY. Before version 18, its foreign keys cannot be NOT VALID.
	foreignKeyPattern = regexp.MustCompile(`(?s)^ALTER TABLE ONLY ` + dumpedNamePattern + `\s+ADD CONSTRAINT ` + dumpedNamePattern +
		` FOREIGN KEY \((?:"[^"]*"|[^")])*\) REFERENCES ` + dumpedNamePattern + `\(.*;$`)
	partitionedTablePattern = regexp.MustCompile(`(?s)CREATE TABLE ` + dumpedNamePattern + ` .*\nPARTITION BY `)
)

// separateValidations returns postData with each foreign key added as NOT VALID, and then validated by an entry of its own.
// The first statement blocks writes to the referenced table, which can be a reference table; the scan of the second does not.
// A key that refers to a partitioned table stays whole, because some versions do not mark the partitions' constraints as validated.
func separateValidations(preData, postData []Entry) (separated []Entry) {
	isPartitioned := map[string]bool{}
	for _, entry := range preData {
		if table := partitionedTablePattern.FindStringSubmatch(entry.FormatSQL()); table != nil && entry.Type == "TABLE" {
			isPartitioned[table[1]] = true
		}
	}
	for _, entry := range postData {
		sql := entry.FormatSQL()
		names := foreignKeyPattern.FindStringSubmatch(sql)
		if entry.Type != "FK CONSTRAINT" || names == nil || isPartitioned[names[3]] ||
			strings.HasSuffix(sql, " NOT VALID;") || strings.HasSuffix(sql, " NOT ENFORCED;") {
			separated = append(separated, entry)
			continue
		}
		validation := entry
		entry.Lines = []string{strings.TrimSuffix(sql, ";") + " NOT VALID;"}
		validation.Lines = []string{fmt.Sprintf("ALTER TABLE ONLY %s VALIDATE CONSTRAINT %s;", names[1], names[2])}
		separated = append(separated, entry, validation)
	}
	return separated
}
