package sqlroute

import (
	"bytes"
	"hash/fnv"
	"strings"
	"unicode"
)

const maxFingerprintTextBytes = 1000

// Fingerprint identifies the statements that differ only in constants, parameters, comments, white space and the lengths of value lists.
type Fingerprint struct {
	Hash uint64
	// Text has ? for each value or list of values, and no comment or control character. It may be truncated.
	Text string
}

// ComputeFingerprint takes time linear in the length of sql, which need not be valid.
func ComputeFingerprint(sql string) Fingerprint {
	var text []byte
	tokens := lexer{sql: sql}
	previousEnd := 0
	for current := tokens.readToken(); current.kind != tokenEnd; previousEnd, current = current.start+len(current.text), tokens.readToken() {
		isValue := current.kind != tokenWord && current.kind != tokenSymbol && current.text[0] != '"'
		isAfterComma := bytes.HasSuffix(text, []byte(","))
		if len(text) > 0 && (isAfterComma || current.start > previousEnd && !current.isSymbol(",)") && text[len(text)-1] != '(') {
			text = append(text, ' ')
		}
		if isValue {
			text = append(text, '?')
		} else {
			text = append(text, current.text...)
		}
		for _, repetition := range [...]struct{ suffix, removed string }{{"?, ?", ", ?"}, {"(?), (?)", ", (?)"}} {
			if bytes.HasSuffix(text, []byte(repetition.suffix)) {
				text = text[:len(text)-len(repetition.removed)]
			}
		}
	}
	hash := fnv.New64a()
	hash.Write(text)
	if len(text) > maxFingerprintTextBytes {
		text = append(text[:maxFingerprintTextBytes], "..."...)
	}
	return Fingerprint{Hash: hash.Sum64(), Text: strings.Map(replaceControlCharacter, string(text))}
}

func replaceControlCharacter(character rune) rune {
	if unicode.IsControl(character) {
		return ' '
	}
	return character
}
