package sqlroute

import (
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/memory"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// Planner creates plans and caches them within a memory limit. One Planner serves all sessions concurrently.
type Planner struct {
	latest atomic.Pointer[schemaVersion]
	// budget limits the syntax trees. It is nil if they have no limit.
	budget *memory.Budget
	// cacheBytes limits the estimated size of the cached plans.
	cacheBytes int
}

// schemaVersion remembers which slice was last compared with schema, because
// every epoch has its own copy of the same tables.
type schemaVersion struct {
	tables      []catalog.Table
	definitions *catalog.Definitions
	schema      *schema
}

// NewPlanner returns a Planner with an empty cache.
func NewPlanner() *Planner {
	planner := &Planner{cacheBytes: defaultCacheBytes}
	definitions := &catalog.Definitions{}
	planner.latest.Store(&schemaVersion{definitions: definitions, schema: newSchema(nil, definitions)})
	return planner
}

// NewLimitedPlanner returns a Planner whose cache and syntax trees use at most byteCount bytes.
// A statement waits at most waitTimeout for them.
func NewLimitedPlanner(byteCount int, waitTimeout time.Duration) *Planner {
	planner := NewPlanner()
	planner.cacheBytes = byteCount / 16
	planner.budget = memory.NewBudget(byteCount-planner.cacheBytes, waitTimeout)
	return planner
}

// SetDefinitions replaces the views and functions. If they differ from the previous ones, no plan is current any more.
func (p *Planner) SetDefinitions(definitions *catalog.Definitions) {
	for latest := p.latest.Load(); !reflect.DeepEqual(definitions, latest.definitions); latest = p.latest.Load() {
		p.latest.CompareAndSwap(latest, &schemaVersion{
			tables: latest.tables, definitions: definitions, schema: newSchema(latest.tables, definitions),
		})
	}
}

// Clone returns a Planner with the same definitions and an empty cache. The texts of a plan are cached
// by the ID of a layout, so a layout that is only a candidate must not be routed by a planner that serves clients.
func (p *Planner) Clone() *Planner {
	clone := NewPlanner()
	clone.budget, clone.cacheBytes = p.budget, p.cacheBytes
	clone.SetDefinitions(p.latest.Load().definitions)
	return clone
}

func (p *Planner) getSchema(tables []catalog.Table) *schema {
	latest := p.latest.Load()
	if len(tables) == len(latest.tables) && (len(tables) == 0 || &tables[0] == &latest.tables[0]) {
		return latest.schema
	}
	next := &schemaVersion{tables: tables, definitions: latest.definitions, schema: latest.schema}
	if !reflect.DeepEqual(tables, latest.tables) {
		next.schema = newSchema(tables, latest.definitions)
	}
	if !p.latest.CompareAndSwap(latest, next) {
		return p.getSchema(tables)
	}
	return next.schema
}

// IsCurrent reports whether the plan was made for the tables of shardMap and the latest definitions.
// It is cheap. If it is false, or the search path has changed, call GetPlan again.
func (p *Plan) IsCurrent(shardMap *shardmap.Map) bool {
	return p.planner.getSchema(shardMap.Tables) == p.schema
}

// GetSchemaSerial returns a number that increases whenever the tables of shardMap or the definitions differ from the previous ones.
func (p *Planner) GetSchemaSerial(shardMap *shardmap.Map) int64 {
	return p.getSchema(shardMap.Tables).serial
}

// GetSchemaSerial returns that of the Planner when it made the plan.
func (p *Plan) GetSchemaSerial() int64 { return p.schema.serial }

// GetPlan returns the plan of sql, which has at most one statement.
func (p *Planner) GetPlan(shardMap *shardmap.Map, searchPath SearchPath, sql string) (*Plan, error) {
	tables := p.getSchema(shardMap.Tables)
	key := planKey{sql: sql, searchPath: searchPath}
	if plan, isCached := tables.plans.getPlan(key); isCached {
		return plan, nil
	}
	if err := checkText(sql); err != nil {
		return nil, err
	}
	if err := checkNesting(sql); err != nil {
		return nil, err
	}
	if plan, err := p.getHintedPlan(shardMap, tables, searchPath, sql); plan != nil || err != nil {
		return plan, err
	}
	if plan := p.planBulkInsert(tables, searchPath, sql); plan != nil {
		return plan, nil
	}
	if plan := p.instantiateTemplate(tables, searchPath, sql); plan != nil {
		return plan, nil
	}
	plan, err := p.createPlan(tables, searchPath, sql)
	if err != nil {
		return nil, err
	}
	tables.plans.addPlan(key, plan, p.cacheBytes)
	return plan, nil
}

// instantiateTemplate returns a plan that shares its analysis with the
// statements that differ from sql only in literals, or nil if sql needs its own.
func (p *Planner) instantiateTemplate(tables *schema, searchPath SearchPath, sql string) *Plan {
	templateSQL, literals := extractLiterals(sql)
	if len(literals) == 0 {
		return nil
	}
	template := p.getTemplate(tables, searchPath, templateSQL)
	if template == nil {
		return nil
	}
	plan := *template
	plan.SQL, plan.ParameterCount, plan.literals = sql, 0, literals
	return &plan
}

// getTemplate returns the plan of templateSQL, or nil if it is refused. Planning the client's text reports that, with the right position.
func (p *Planner) getTemplate(tables *schema, searchPath SearchPath, templateSQL string) *Plan {
	key := planKey{sql: templateSQL, searchPath: searchPath, isTemplate: true}
	if template, isCached := tables.plans.getPlan(key); isCached {
		return template
	}
	template, err := p.createPlan(tables, searchPath, templateSQL)
	if err == nil || err.Code != codeOutOfMemory {
		tables.plans.addPlan(key, template, p.cacheBytes)
	}
	return template
}

func (p *Planner) createPlan(tables *schema, searchPath SearchPath, sql string) (*Plan, *Error) {
	release, err := p.reserveTrees(sql, analysisBytesPerToken)
	if err != nil {
		return nil, err
	}
	defer release()
	statement, err := parseStatement(sql)
	if err != nil {
		return nil, err
	}
	if err := checkReservedSchema(statement, searchPath); err != nil {
		return nil, err
	}
	plan := &Plan{SQL: sql, planner: p, schema: tables}
	switch isDDL, isAdditive := classifyDDL(statement); {
	case isDDL:
		err = plan.analyzeDDL(statement, isAdditive, searchPath)
	case plan.analyzeAdvisoryCall(statement, searchPath), plan.analyzeSetval(statement):
	case isQuery(statement):
		plan.Fingerprint = ComputeFingerprint(sql)
		err = plan.analyzeQuery(statement, searchPath)
	case statement.GetCopyStmt() != nil:
		err = plan.analyzeCopy(statement.GetCopyStmt(), searchPath)
	default:
		err = plan.classifyUtility(statement)
	}
	if err != nil {
		return nil, err
	}
	return plan, nil
}

const defaultCacheBytes = 64 << 20

type planKey struct {
	sql        string
	searchPath SearchPath
	isTemplate bool
}

// estimateBytes returns the size of a cache entry, whose plan may be nil.
func (k planKey) estimateBytes(plan *Plan) int {
	if plan == nil {
		return planBaseBytes + len(k.sql)
	}
	return plan.EstimateBytes() + maxTextsPerQuery*len(k.sql)
}

// planCache evicts at random, so that a hit writes nothing and needs only the shared lock.
type planCache struct {
	mutex     sync.RWMutex
	plans     map[planKey]*Plan
	byteCount int
}

func (c *planCache) getPlan(key planKey) (*Plan, bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	plan, isCached := c.plans[key]
	return plan, isCached
}

func (c *planCache) addPlan(key planKey, plan *Plan, maxCacheBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isCached := c.plans[key]; isCached || key.estimateBytes(plan) > maxCacheBytes/16 {
		return
	}
	if c.plans == nil {
		c.plans = make(map[planKey]*Plan)
	}
	c.byteCount += key.estimateBytes(plan)
	for evictedKey, evictedPlan := range c.plans {
		if c.byteCount <= maxCacheBytes {
			break
		}
		delete(c.plans, evictedKey)
		c.byteCount -= evictedKey.estimateBytes(evictedPlan)
	}
	c.plans[key] = plan
}
