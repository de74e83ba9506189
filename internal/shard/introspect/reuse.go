package introspect

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// A migration reads the catalogs while it holds its locks. Deparsing a table costs far more than reading the versions of
// its catalog rows, so it deparses only the tables whose stamp has changed. See journal/decisions/incremental-inventory.md.

//go:embed stamps.sql
var stampsQuery string

// relationKind is the stampKey.Kind of the application's relations.
const relationKind = "relation"

type stampKey struct {
	Kind string
	OID  uint32
}

type stamp struct {
	// Shared is what the definitions of other tables can contain of the object. For relationKind it is the formatted name.
	Shared string
	// Version changes with the definition of a table, as long as no Shared changes. It is empty if the object cannot be reused.
	Version string
}

// Stamps identifies one state of one shard's catalogs.
type Stamps struct{ byKey map[stampKey]stamp }

// ReadStamps must precede the queries whose results a later FindReuse is to cover.
func ReadStamps(ctx context.Context, conn *pgx.Conn) (*Stamps, error) {
	stamps := &Stamps{byKey: map[stampKey]stamp{}}
	_, err := QueryCatalog(ctx, conn, stampsQuery, func(row pgx.CollectableRow) (key stampKey, err error) {
		var value stamp
		err = row.Scan(&key.Kind, &key.OID, &value.Shared, &value.Version)
		stamps.byKey[key] = value
		return key, err
	})
	if err != nil {
		return nil, fmt.Errorf("read the versions of the catalog rows: %w", err)
	}
	return stamps, nil
}

// Reuse is the set of tables whose definitions are the same as in an earlier reading. nil is the empty set.
type Reuse struct {
	hasOID  map[uint32]bool
	hasName map[string]bool
}

// FindReuse returns the tables that are unchanged since earlier, which may be nil.
// Only a changed table can use a new object, or can have used a dropped one. So those objects are not compared.
func (s *Stamps) FindReuse(earlier *Stamps) *Reuse {
	if earlier == nil {
		return nil
	}
	reuse := &Reuse{hasOID: map[uint32]bool{}, hasName: map[string]bool{}}
	for key, present := range s.byKey {
		switch before, existed := earlier.byKey[key]; {
		case existed && before.Shared != present.Shared:
			return nil
		case key.Kind == relationKind && present.Version != "" && present.Version == before.Version:
			reuse.hasOID[key.OID], reuse.hasName[present.Shared] = true, true
		}
	}
	return reuse
}

// CoversRelation reports whether the relation with oid is unchanged.
func (r *Reuse) CoversRelation(oid uint32) bool { return r != nil && r.hasOID[oid] }

// formatViews returns the common table expressions of QueryChanges.
func (r *Reuse) formatViews() string {
	var oids []string
	condition := ""
	if r != nil {
		condition = " WHERE oid NOT IN (TABLE reused_relation)"
		for oid := range r.hasOID {
			oids = append(oids, strconv.FormatUint(uint64(oid), 10))
		}
	}
	return "reused_relation AS NOT MATERIALIZED (SELECT unnest('{" + strings.Join(oids, ",") + "}'::oid[])), " +
		"changed_relation AS NOT MATERIALIZED (SELECT * FROM application_relation" + condition + ")"
}

// MergeRelations returns changed, which QueryChanges has read, and the elements of earlier that reuse covers.
// All three are sorted by schema and name. getName returns a name as catalog.Table.FormatName does.
func MergeRelations[Element any](reuse *Reuse, earlier, changed []Element, getName func(*Element) string) []Element {
	if reuse == nil {
		return changed
	}
	compare := func(element Element, parts []string) int {
		elementParts, _ := catalog.ParseQualifiedName(getName(&element)) // Both parts are quoted.
		return slices.Compare(elementParts, parts)
	}
	reused := slices.DeleteFunc(slices.Clone(earlier), func(element Element) bool { return !reuse.hasName[getName(&element)] })
	var merged []Element
	for _, element := range changed {
		parts, _ := catalog.ParseQualifiedName(getName(&element))
		index, _ := slices.BinarySearchFunc(reused, parts, compare)
		merged, reused = append(append(merged, reused[:index]...), element), reused[index:]
	}
	return append(merged, reused...)
}
