package schemacopy

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// Entry is the SQL of one object in a script from pg_restore or pg_dumpall.
type Entry struct {
	// Type is the type in the entry's header comment, such as "INDEX". It is empty before the first header.
	Type string
	// Header is that comment.
	Header string
	// Lines has no comment, psql meta-command or session setting. A line contains
	// a newline only inside a quoted string or identifier.
	Lines []string
	// The remaining fields are set by catalogNames.resolveHeader, if the object's definition can have an expression.
	schema, owner string
	resolution    nameResolution
}

// FormatSQL returns the statements of the entry.
func (e Entry) FormatSQL() string { return strings.Join(e.Lines, "\n") }

// describeObject returns the type and the name in the entry's header, for an error.
func (e Entry) describeObject() string {
	name, _, _ := strings.Cut(strings.TrimPrefix(e.Header, "-- Name: "), "; Type: ")
	return fmt.Sprintf("%s %q", strings.ToLower(e.Type), name)
}

const accessMethodPrefix = "SET default_table_access_method = "

var (
	headerPattern = regexp.MustCompile(`^-- Name: .*; Type: ([A-Z ]+); Schema: .*; Owner:`)
	// omittedLinePattern matches blank lines, comments, meta-commands and session settings.
	omittedLinePattern = regexp.MustCompile(`^($|--|\\|SET [a-z_]+ = |SELECT pg_catalog\.set_config\()`)
	dollarQuotePattern = regexp.MustCompile(`^\$([A-Za-z_]\w*)?\$`)
)

// ParseScript splits the output of pg_restore or pg_dumpall into entries. Text in
// a function body or a string is never mistaken for a header or a meta-command.
func ParseScript(script string) ([]Entry, error) {
	entries := []Entry{{}}
	for script != "" {
		length, err := measureLine(script)
		if err != nil {
			return nil, err
		}
		line := script[:length]
		script = strings.TrimPrefix(script[length:], "\n")
		header := headerPattern.FindStringSubmatch(line)
		switch {
		case header != nil:
			entries = append(entries, Entry{Type: header[1], Header: line})
		case line == "SET standard_conforming_strings = off;":
			return nil, errors.New("the dump has standard_conforming_strings = off, which is not supported; set it to on")
		// The access method is the only setting that is part of a table's definition.
		case !omittedLinePattern.MatchString(line), strings.HasPrefix(line, accessMethodPrefix):
			entry := &entries[len(entries)-1]
			entry.Lines = append(entry.Lines, line)
		}
	}
	return entries, nil
}

// measureLine returns the offset in script of the first newline outside quotes, or len(script).
func measureLine(script string) (int, error) {
	canContainQuotes := !strings.HasPrefix(script, "--") && script[0] != '\\'
	offset := 0
	for offset < len(script) && script[offset] != '\n' {
		length := 1
		if canContainQuotes {
			length = measureToken(script[offset:])
		}
		if length == 0 {
			return 0, fmt.Errorf("the dump ends inside the quoted text that starts at column %d of a line", offset+1)
		}
		offset += length
	}
	return offset, nil
}

// measureToken returns the length of the quoted text or the byte at the start of text, or 0 if a quote is not closed.
func measureToken(text string) int {
	switch text[0] {
	case '\'', '"':
		// A doubled quote is measured as two adjacent tokens.
		return measureQuotedText(text, text[:1])
	case '$':
		if delimiter := dollarQuotePattern.FindString(text); delimiter != "" {
			return measureQuotedText(text, delimiter)
		}
	}
	// pg_dump writes an E'' string by doubling backslashes and quotes, so it needs
	// no case of its own. It quotes every identifier that contains a dollar sign.
	return 1
}

func measureQuotedText(text, delimiter string) int {
	contentLength := strings.Index(text[len(delimiter):], delimiter)
	if contentLength < 0 {
		return 0
	}
	return contentLength + 2*len(delimiter)
}
