package sqlroute

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// This file finds the objects whose definitions a statement depends on. It is lexical, so it can find too many.

// objectDigests caches the results of FormatObjectDigests for one query.
type objectDigests struct {
	// byNames has a JSON object for each list of names that constants and parameters have supplied.
	byNames sync.Map
}

// wordPattern matches the parts of a string constant that can be a name.
var wordPattern = regexp.MustCompile(`"(?:[^"]|"")+"|[\pL_][\pL\pN_$]*`)

// keywordsBeforeParenthesis are omitted, so that most statements on one table have the same digests.
var keywordsBeforeParenthesis = strings.Fields("all and any array as cast coalesce conflict exists from in not on or row select set using values where")

// FormatObjectDigests returns a JSON object with the catalog.Object.Digest of each name that the statement can reach with request.
// A called name that the definitions lack has an empty digest.
func (p *Plan) FormatObjectDigests(request *Request) string {
	var sequenceNames []string
	if p.query.callsNextval {
		for name := range p.collectSequenceNames(request) {
			if p.schema.objects[name].Digest != "" {
				sequenceNames = append(sequenceNames, name)
			}
		}
		sequenceNames = append(sequenceNames, listNextvalArguments(p.SQL)...)
		slices.Sort(sequenceNames)
		sequenceNames = slices.Compact(sequenceNames)
	}
	key := strings.Join(sequenceNames, "\x00")
	if cached, isCached := p.query.objectDigests.byNames.Load(key); isCached {
		return cached.(string)
	}
	search := p.schema.newObjectSearch(p.Kind != KindWrite && !p.query.callsNextval)
	search.scanSQL(p.SQL, false)
	for _, name := range sequenceNames {
		search.addName(name, true)
	}
	digests := search.formatDigests()
	p.query.objectDigests.byNames.Store(key, digests)
	return digests
}

var nextvalArgumentPattern = regexp.MustCompile(`(?i)nextval\s*\(+\s*'(?:[^'.]*\.)?([^'.]+)'`)

func listNextvalArguments(sql string) (names []string) {
	for _, match := range nextvalArgumentPattern.FindAllStringSubmatch(sql, -1) {
		names = append(names, parseIdentifierToken(token{text: match[1]}))
	}
	return names
}

// mapRootNames returns the unqualified names of the roots of the partitions with each unqualified name.
func mapRootNames(tables []catalog.Table) map[string][]string {
	rootNames := map[string][]string{}
	for _, table := range tables {
		if parts, err := catalog.ParseQualifiedName(table.Root); err == nil && table.Root != "" {
			rootNames[table.Name] = append(rootNames[table.Name], parts[len(parts)-1])
		}
	}
	return rootNames
}

type objectSearch struct {
	objects   map[string]catalog.Object
	rootNames map[string][]string
	digests   map[string]string
	isRead    bool
}

func (s *schema) newObjectSearch(isRead bool) *objectSearch {
	return &objectSearch{objects: s.objects, rootNames: s.rootNames, digests: map[string]string{}, isRead: isRead}
}

func (s *objectSearch) formatDigests() string {
	encoded, _ := json.Marshal(s.digests) //nolint:errchkjson // A map of strings cannot fail.
	return string(encoded)
}

func (s *objectSearch) addName(name string, includesAbsent bool) {
	for _, candidate := range append([]string{name}, s.rootNames[name]...) {
		object, exists := s.objects[candidate]
		if _, isAdded := s.digests[candidate]; !isAdded && candidate != "" && (exists || includesAbsent) {
			if s.isRead {
				object.Digest, object.ReachedSQL = object.ReadDigest, object.ReadSQL
			}
			s.digests[candidate] = object.Digest
			s.scanSQL(object.ReachedSQL, true)
		}
	}
}

// scanSQL also reads the string constants of stored code. Those of a client's statement differ between the plans of one query.
func (s *objectSearch) scanSQL(sql string, isStored bool) {
	tokens := lexer{sql: sql}
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		switch following := tokens; {
		case isStored && current.isWord("execute"): // Dynamic SQL can compute any name.
			for name := range s.objects {
				s.addName(name, false)
			}
		case current.kind == tokenWord, current.text[0] == '"':
			s.addName(parseIdentifierToken(current), following.readToken().isSymbol("(") && !current.isWord(keywordsBeforeParenthesis...))
		case isStored && current.kind >= tokenString && current.kind <= tokenQuoted:
			for _, word := range wordPattern.FindAllString(current.text, -1) {
				s.addName(parseIdentifierToken(token{text: word}), false)
			}
		}
	}
	if isStored {
		for _, name := range listNextvalArguments(sql) {
			s.addName(name, true)
		}
	}
}
