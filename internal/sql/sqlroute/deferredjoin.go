package sqlroute

import (
	"slices"
	"sync/atomic"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A transaction that has written can have violated a deferred foreign key, so its statements must not rely on a deferrable locator.

func isDeferrableLocator(key locator) bool { return key.isDeferrable }

func newSchemaAfterWrite(tables []catalog.Table, definitions *catalog.Definitions) *schema {
	created := newSchema(tables, definitions)
	for table, locators := range created.locators {
		created.locators[table] = slices.DeleteFunc(locators, isDeferrableLocator)
	}
	return created
}

// WithEarlierWrite returns the plan that routes the statement in such a transaction.
func (p *Plan) WithEarlierWrite() *Plan {
	hasDeferrableLocator := func(reference tableReference) bool {
		return slices.ContainsFunc(p.schema.locators[reference.table], isDeferrableLocator)
	}
	if p.query == nil || !slices.ContainsFunc(p.query.references, hasDeferrableLocator) {
		return p
	}
	plan, routed := *p, *p.query
	plan.query, routed.locators = &routed, p.schema.getSchemaAfterWrite().locators
	return &plan
}

// NewGatherAfterWrite is NewGather in such a transaction.
func (p *Plan) NewGatherAfterWrite(shardMap *shardmap.Map, valueCount int) (*Gather, error) {
	plan := p.WithEarlierWrite()
	if plan != p && plan.query.gather != nil {
		plan.schema, plan.query.gather = p.schema.getSchemaAfterWrite(), new(atomic.Pointer[gatherPlan])
	}
	return plan.NewGather(shardMap, valueCount)
}
