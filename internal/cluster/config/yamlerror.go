package config

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
)

// After a typing error, a password can be part of any key, value, anchor or tag. So a message
// has a line number and no text of the file, except for a key that is certainly a key.

var (
	unknownKeyPattern = regexp.MustCompile(`(?s)^line (\d+): field (.*) not found in type `)
	plainKeyPattern   = regexp.MustCompile(`^[\w-]+$`)
	// ambiguousNumberPattern matches what the decoder reads as octal, or truncates to an integer.
	ambiguousNumberPattern = regexp.MustCompile(`^[-+]?(0[\d_]+|\d*\.\d*)$`)
	integerKeyPattern      = regexp.MustCompile(`(port|_count|_version|buckets|default_shard|range_shards|lower_bounds)$`)
	passwordKeyPattern     = regexp.MustCompile(`(password|^shards|^settings)$`)

	// messageRewrites cover every message of the decoder that quotes the file or names a Go type.
	messageRewrites = []struct {
		pattern     *regexp.Regexp
		replacement string
	}{
		{regexp.MustCompile(`(?s)cannot unmarshal .* into \[\].*`), "expected a list"},
		{regexp.MustCompile(`(?s)cannot unmarshal .* into u?int\d*$`), "expected an integer without separators"},
		{regexp.MustCompile(`(?s)cannot unmarshal .* into bool$`), "expected true or false"},
		{regexp.MustCompile(`(?s)cannot unmarshal .* into string$`), "expected a string; quote a value that has special characters"},
		{regexp.MustCompile(`(?s)cannot unmarshal .*`), "the value has the wrong type; check its indentation, and the space after each colon"},
		{regexp.MustCompile(`(?s)mapping key .* (already defined at line \d+)$`), "the key is $1"},
		{regexp.MustCompile(`(?s)(unknown )?anchor '.*`), "invalid alias; quote a value that starts with * or &"},
		{regexp.MustCompile(`(?s)cannot decode !.*`), "invalid tag; quote a value that starts with !"},
		{regexp.MustCompile(`(?s)invalid map key.*`), "invalid key; quote a value that starts with { or ["},
	}
)

// checkCharacters returns an error for the first line that is not printable UTF-8. The decoder's has no line number.
func checkCharacters(lines []string) error {
	for index, line := range lines {
		if !utf8.ValidString(line) {
			return fmt.Errorf("line %d is not valid UTF-8; save the file as UTF-8", index+1)
		}
		if strings.ContainsFunc(line, func(character rune) bool { return unicode.IsControl(character) && !unicode.IsSpace(character) }) {
			return fmt.Errorf("line %d contains a control character; save the file as UTF-8 text", index+1)
		}
	}
	return nil
}

// explainDecodeError replaces an error of the decoder for the file that consists of lines.
func explainDecodeError(err error, lines []string) error {
	messages := []string{strings.TrimPrefix(err.Error(), "yaml: ")}
	if typeError, isTypeError := errors.AsType[*yaml.TypeError](err); isTypeError {
		messages = typeError.Errors
	} else if cause := findSyntaxCause(lines); cause != nil {
		return cause
	}
	for index, message := range messages {
		if match := unknownKeyPattern.FindStringSubmatch(message); match != nil {
			lineNumber, _ := strconv.Atoi(match[1]) // The decoder has formatted it.
			message = explainUnknownKey(match[2], lineNumber, lines)
		}
		for _, rewrite := range messageRewrites {
			message = rewrite.pattern.ReplaceAllString(message, rewrite.replacement)
		}
		messages[index] = message
	}
	return errors.New(strings.Join(messages, "\n  "))
}

// findSyntaxCause returns the first common cause of a syntax error that the decoder's message does not name, or nil.
func findSyntaxCause(lines []string) error {
	for index, line := range lines {
		switch {
		case strings.HasPrefix(strings.TrimLeft(line, " -"), "\t"):
			return fmt.Errorf("line %d is indented with a tab; YAML requires spaces", index+1)
		case strings.Contains(line, ":\u00a0"), strings.HasPrefix(strings.TrimLeft(line, " -"), "\u00a0"):
			return fmt.Errorf("line %d has a no-break space; replace it with a space", index+1)
		case strings.HasPrefix(line, "```"):
			return fmt.Errorf("line %d is a Markdown code fence; remove it", index+1)
		}
	}
	return nil
}

func explainUnknownKey(key string, lineNumber int, lines []string) string {
	line := strings.TrimSpace(lines[min(lineNumber, len(lines))-1]) + " "
	before, _, hasColon := strings.Cut(line, key+": ")
	if hasColon && plainKeyPattern.MatchString(key) && !strings.Contains(strings.ToLower(before), "pass") && !strings.Contains(before, ":/") {
		return fmt.Sprintf("line %d: field %s not found among the valid keys; check its spelling and indentation", lineNumber, key)
	}
	return fmt.Sprintf("line %d: unknown key; check its spelling, put a space after each colon, and quote a value with a comma", lineNumber)
}

// checkScalars refuses the values below node that the decoder accepts with another meaning than the intended one. key is the key of node.
func checkScalars(node *yaml.Node, key string) error {
	switch {
	case node.Style&yaml.TaggedStyle != 0 && !strings.HasPrefix(node.Tag, "!!"):
		return fmt.Errorf("line %d: invalid tag; quote a value that starts with an exclamation mark", node.Line)
	case node.Kind != yaml.ScalarNode:
	case integerKeyPattern.MatchString(key) && ambiguousNumberPattern.MatchString(node.Value):
		return fmt.Errorf("line %d: %s is %s; write an integer without separators and leading zeros", node.Line, key, node.Value)
	case !passwordKeyPattern.MatchString(key) && ContainsPassword(node.Value):
		return fmt.Errorf("line %d: the value of %s contains a password; check the commas and the indentation", node.Line, key)
	}
	for index, child := range node.Content {
		childKey := key
		if node.Kind == yaml.MappingNode && key != "settings" { // The values of PostgreSQL's settings are arbitrary text.
			childKey = node.Content[index-index%2].Value
		}
		if err := checkScalars(child, childKey); err != nil {
			return err
		}
	}
	return nil
}
