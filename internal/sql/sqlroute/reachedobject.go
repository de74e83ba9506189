package sqlroute

import (
	"cmp"
	"encoding/json"
	"fmt"
	"hash/fnv"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
)

// This file finds the objects whose definitions a statement depends on. It is lexical, so it can find too many.

// GetResolutionHash returns a value that changes with the definitions by which PostgreSQL resolves the statement's calls, casts, defaults and parameters.
// A shard keeps a prepared statement across such DDL, so the router must prepare it again.
func (p *Plan) GetResolutionHash() uint64 {
	if p.query == nil {
		return 0
	}
	return p.schema.resolutionHash
}

func hashResolution(definitions *catalog.Definitions) uint64 {
	hash := fnv.New64a()
	_, _ = io.WriteString(hash, definitions.Objects[catalog.TypeCodeName].Digest) // A hash returns no error.
	for _, function := range definitions.Functions {
		_, _ = fmt.Fprintf(hash, "%q %q %q", function.Schema, function.Name, function.Arguments)
	}
	for _, relation := range definitions.Relations { // The defaults of domains invalidate no plan.
		_, _ = fmt.Fprintf(hash, "%q %s", relation.Defaults, relation.ColumnTypesHash)
	}
	return hash.Sum64()
}

// reachedObjects has the results of FormatObjectDigests and FormatRelationCheck.
type reachedObjects struct{ digests, relationCheck string }

// maxCheckedRelationCount bounds the text of FormatRelationCheck.
const maxCheckedRelationCount = 64

// objectDigests caches the reachedObjects of one query.
type objectDigests struct {
	// byNames has a *reachedObjects for each list of names that constants and parameters have supplied.
	byNames sync.Map
	// separateCheck is the result of selectSeparatePlanCheck.
	separateCheck     string
	separateCheckOnce sync.Once
}

// wordPattern matches the parts of a string constant that can be a name.
var wordPattern = regexp.MustCompile(`"(?:[^"]|"")+"|[\pL_][\pL\pN_$]*`)

// keywordsBeforeParenthesis are omitted, so that most statements on one table have the same digests.
var keywordsBeforeParenthesis = strings.Fields("all and any array as cast coalesce conflict exists from in not on or row select set using values where")

// FormatObjectDigests returns a JSON object with the catalog.Object.Digest of each name that the statement can reach with request.
// A called name that the definitions lack has an empty digest.
func (p *Plan) FormatObjectDigests(request *Request) string {
	return p.findReachedObjects(request).digests
}

// FormatRelationCheck returns the fencesql.FormatRelationCheck that can replace the assertion of a write, or "" if it reaches more than tables,
// views and sequences of one schema. The write names one of them, so its role may name the others.
func (p *Plan) FormatRelationCheck(request *Request) string {
	return p.findReachedObjects(request).relationCheck
}

func (s *objectSearch) formatRelationCheck(digests string) string {
	var schemaName string
	var relationNames []string
	for name, digest := range s.digests {
		if digest == "" || name == catalog.TypeCodeName {
			continue
		}
		object := s.objects[name]
		if schemaName = cmp.Or(schemaName, object.RelationSchema); schemaName == "" || object.RelationSchema != schemaName {
			return ""
		}
		relationNames = append(relationNames, sqltext.Identifier{schemaName, name}.Sanitize())
	}
	if len(relationNames) == 0 || len(relationNames) > maxCheckedRelationCount {
		return ""
	}
	slices.Sort(relationNames)
	return fencesql.FormatRelationCheck(digests, relationNames)
}

func (p *Plan) findReachedObjects(request *Request) *reachedObjects {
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
		return cached.(*reachedObjects)
	}
	search := p.schema.newObjectSearch(p.Kind != KindWrite && !p.query.callsNextval)
	search.scanSQL(p.SQL, false)
	for _, name := range sequenceNames {
		search.addName(name, true)
	}
	search.scanSQL(p.schema.objects[catalog.TypeCodeName].ReachedSQL, true)
	reached := &reachedObjects{digests: search.formatDigests()}
	if p.Kind == KindWrite {
		reached.relationCheck = search.formatRelationCheck(reached.digests)
	}
	p.query.objectDigests.byNames.Store(key, reached)
	return reached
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
	search := &objectSearch{objects: s.objects, rootNames: s.rootNames, digests: map[string]string{}, isRead: isRead}
	if code, exists := s.objects[catalog.TypeCodeName]; exists {
		search.digests[catalog.TypeCodeName] = code.Digest
	}
	return search
}

// listReachedSQL returns the stored SQL of the objects that the search has found, and their names.
func (s *objectSearch) listReachedSQL() (texts, names []string) {
	for name := range s.digests {
		if name != catalog.TypeCodeName {
			texts, names = append(texts, s.getObject(name).ReachedSQL), append(names, name)
		}
	}
	return texts, names
}

// getObject returns the object called name, with the digest and the SQL of the search's kind of statement.
func (s *objectSearch) getObject(name string) catalog.Object {
	object := s.objects[name]
	if s.isRead {
		object.Digest, object.ReachedSQL = object.ReadDigest, object.ReadSQL
	}
	return object
}

func (s *objectSearch) formatDigests() string {
	encoded, _ := json.Marshal(s.digests) //nolint:errchkjson // A map of strings cannot fail.
	return string(encoded)
}

func (s *objectSearch) addName(name string, includesAbsent bool) {
	for _, candidate := range append([]string{name}, s.rootNames[name]...) {
		_, exists := s.objects[candidate]
		if _, isAdded := s.digests[candidate]; !isAdded && candidate != "" && (exists || includesAbsent) {
			object := s.getObject(candidate)
			s.digests[candidate] = object.Digest
			s.scanSQL(object.ReachedSQL, true)
		}
	}
}

// scanSQL also reads the string constants of stored code. Those of a client's statement differ between the plans of one query.
func (s *objectSearch) scanSQL(sql string, isStored bool) {
	tokens := lexer{sql: sql}
	var previous token
	for current := tokens.readToken(); current.kind != tokenEnd; previous, current = current, tokens.readToken() {
		switch following := tokens; {
		case isStored && current.isWord("execute"): // Dynamic SQL can compute any name.
			for name := range s.objects {
				s.addName(name, false)
			}
		case current.kind == tokenWord, current.text[0] == '"':
			// AS precedes an alias with its columns, or a type with its modifiers.
			isCall := following.readToken().isSymbol("(") && !current.isWord(keywordsBeforeParenthesis...) && !previous.isWord("as")
			s.addName(parseIdentifierToken(current), isCall)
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
