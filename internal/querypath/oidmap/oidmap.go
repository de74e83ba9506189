// Package oidmap translates between the OIDs of one shard's user-defined types and
// relations and the OIDs that clients see. A client's OID is a hash of the object's
// name and its inner types or table version, so it is the same on every router, shard and layout.
// See journal/decisions/stable-oids.md.
package oidmap

import (
	"crypto/sha256"
	_ "embed" // Required by go:embed.
	"encoding/binary"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
)

// ObjectsSQL is a simple query whose only value is the argument of Parse.
//
//go:embed objects.sql
var ObjectsSQL string

const (
	// FirstUserOID is the lowest OID that can differ between shards.
	FirstUserOID = 16384
	// Clients' OIDs are in [firstClientOID, 2 * firstClientOID): positive as an
	// int4, and too large to be mistaken for another number in a catalog query.
	firstClientOID = 1 << 30
)

var numberPattern = regexp.MustCompile(`\b\d{5,10}\b`)

type object struct {
	OID  uint32 `json:"oid"`
	Name string `json:"name"`
	// Kind is pg_type.typtype, or kindArray.
	Kind string `json:"kind"`
	// InnerOID is the base type of a domain, the subtype of a range or the range type of a multirange.
	InnerOID uint32 `json:"inner_oid"`
	// TableName is the catalog.Table.FormatName of a table, and else empty.
	TableName string `json:"table_name"`
}

// objectIndex finds the objects of one shard.
type objectIndex struct {
	byOID  map[uint32]object
	byName map[string]object
}

func newObjectIndex(objects []object) objectIndex {
	index := objectIndex{byOID: map[uint32]object{}, byName: map[string]object{}}
	for _, added := range objects {
		index.byOID[added.OID], index.byName[added.Name] = added, added
	}
	return index
}

// formatInnerType describes the types whose binary format outer uses, or returns "". No ALTER changes those, so drivers
// cache them by the OID of outer, and a type that replaces it with another format must get another OID.
func (i objectIndex) formatInnerType(outer object) string {
	inner, isUserType := i.byOID[outer.InnerOID]
	switch elementName, isArray := strings.CutSuffix(outer.Name, "[]"); {
	case isArray:
		return i.formatInnerType(i.byName[elementName])
	case outer.InnerOID == 0:
		return ""
	case isUserType:
		return " " + outer.Kind + " " + inner.Name + i.formatInnerType(inner)
	}
	return fmt.Sprint(" ", outer.Kind, " ", min(outer.InnerOID, FirstUserOID))
}

// Map has both directions of the translation for one shard. It is safe for concurrent use.
type Map struct {
	ToClient, ToShard Translator
	// Renumbering, or the value in it, is nil if the shard has the clients' column numbers.
	Renumbering *atomic.Pointer[Renumbering]
}

// Translator is one direction of a Map.
type Translator struct {
	oids map[uint32]uint32
	// objects has the types by their OID before the translation, with InnerOID likewise.
	objects map[uint32]object
	// hasMissed is true once a user-defined object was not in oids.
	hasMissed atomic.Bool
}

// ParseObjects returns the Map of the shard that returned objectsJSON for ObjectsSQL. tableVersions is shardmap.Map.TableVersions.
func ParseObjects(objectsJSON string, tableVersions map[string]int64) (*Map, error) {
	var objects []object
	if err := json.Unmarshal([]byte(objectsJSON), &objects); err != nil {
		return nil, fmt.Errorf("decode the list of types and relations: %w", err)
	}
	m := &Map{}
	for _, translator := range []*Translator{&m.ToClient, &m.ToShard} {
		translator.oids, translator.objects = map[uint32]uint32{}, map[uint32]object{}
	}
	// In this order every shard resolves a collision in the same way.
	slices.SortFunc(objects, func(first, second object) int { return strings.Compare(first.Name, second.Name) })
	index := newObjectIndex(objects)
	for _, added := range objects {
		identity := added.Name + index.formatInnerType(added)
		if version := tableVersions[added.TableName]; version != 0 { // Drivers cache a table's column names by its OID.
			identity += " " + strconv.FormatInt(version, 10)
		}
		digest := sha256.Sum256([]byte(identity))
		clientOID := firstClientOID + binary.BigEndian.Uint32(digest[:])%firstClientOID
		for m.ToShard.oids[clientOID] != 0 {
			clientOID = firstClientOID + (clientOID+1)%firstClientOID
		}
		m.ToClient.oids[added.OID], m.ToShard.oids[clientOID] = clientOID, added.OID
	}
	for _, added := range objects {
		if added.Kind != "" {
			m.ToClient.objects[added.OID] = added
			m.ToShard.objects[m.ToClient.oids[added.OID]] = object{Kind: added.Kind, InnerOID: m.ToClient.findOID(added.InnerOID)}
		}
	}
	return m, nil
}

// IsIncomplete reports whether a translation has met an object that was created after Parse.
func (m *Map) IsIncomplete() bool { return m.ToClient.hasMissed.Load() || m.ToShard.hasMissed.Load() }

func (t *Translator) findOID(oid uint32) uint32 {
	if translated, isFound := t.oids[oid]; isFound {
		return translated
	}
	return oid
}

// TranslateOID translates the OID of a type or a relation. It returns a built-in or unknown one unchanged.
func (t *Translator) TranslateOID(oid uint32) uint32 {
	if oid < FirstUserOID {
		return oid
	}
	translated, isFound := t.oids[oid]
	if !isFound {
		t.hasMissed.Store(true)
		return oid
	}
	return translated
}

// TranslateOIDList translates, in place, a list with four bytes for each OID.
func (t *Translator) TranslateOIDList(list []byte) {
	for ; len(list) >= 4; list = list[4:] {
		binary.BigEndian.PutUint32(list, t.TranslateOID(binary.BigEndian.Uint32(list)))
	}
}

// TranslateText translates every decimal number in text that is the OID of a known object.
func (t *Translator) TranslateText(text string) string {
	return numberPattern.ReplaceAllStringFunc(text, func(number string) string {
		oid, err := strconv.ParseUint(number, 10, 32)
		if translated, isFound := t.oids[uint32(oid)]; isFound && err == nil {
			return strconv.FormatUint(uint64(translated), 10)
		}
		return number
	})
}
