package sqlroute

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A tentative route has one shard, which an outdated lookup can have selected, and no visibility report. Its answer needs a proof:
//
//   - A probe gives each column of a locator one value, so all its rows have one owner. An answer with a row is complete.
//   - The answer of a read is complete if the same lookups, after its snapshot, select the same shard.
//
// model/lookup.pml checks both. See journal/decisions/old-key-routing.md.

// ProbeSelector chooses the shards that a probe tries, one in each call of Plan.Route.
type ProbeSelector interface {
	// SelectProbe returns the index in candidates of the next shard, or -1 for the ordinary route. route has only its hashes yet.
	SelectProbe(route *Route, candidates []shardmap.Destination) int
}

// selectTentativeDestination reports whether it has given route one destination and Route.IsProbe or Route.IsConfirmable.
func (p *Plan) selectTentativeDestination(shardMap *shardmap.Map, in inputs, route *Route) bool {
	q, request := p.query, in.request
	if request.Probes == nil || request.Lookups == nil || !q.canUseLookup(shardMap, in) || p.ChangesSettings() {
		return false
	}
	if p.selectLocator(shardMap, in, route); route.LocatorHash == 0 && p.Kind != KindRead {
		return false
	}
	request.acceptsCachedLookup = true
	candidates, err := q.appendDestinations(route.destinations, shardMap, in)
	if err == nil && len(candidates) == 0 {
		candidates = append(candidates, q.selectShardWithoutRows(shardMap, in))
	}
	hasUsedLookup := request.hasUsedLookup
	if request.acceptsCachedLookup, request.hasUsedLookup = false, false; err != nil {
		return false
	}
	if len(candidates) == 1 && !hasUsedLookup && (p.Kind == KindRead || candidates[0].Ranges == nil) {
		route.destinations = candidates // This is the ordinary route.
		return true
	}
	index := 0
	if route.IsConfirmable = len(candidates) == 1 && p.Kind == KindRead; !route.IsConfirmable {
		if route.LocatorHash == 0 {
			return false
		} else if index = request.Probes.SelectProbe(route, candidates); index < 0 {
			return false
		}
	}
	candidates[0] = candidates[index]
	route.destinations, route.IsProbe = candidates[:1], route.LocatorHash != 0
	return true
}

// canUseLookup reports whether an index of a layout that owns rows applies to a reference.
func (q *query) canUseLookup(shardMap *shardmap.Map, in inputs) bool {
	if !shardMap.HasLookups() || q.references[len(q.references)-1].isInserted {
		return false
	}
	for _, layout := range listOwningLayouts(shardMap) {
		for index := range q.references {
			if q.references[index].listLookupHashes(shardMap, layout, in) != nil {
				return true
			}
		}
	}
	return false
}

// selectLocator describes the statement's locator in route, if a row in the answer proves it complete.
func (p *Plan) selectLocator(shardMap *shardmap.Map, in inputs, route *Route) {
	q := p.query
	isPlainSelection := p.Kind != KindWrite && (q.merge == nil || !q.merge.isGrouped)
	isPlainWrite := p.locksEveryUsedRow() && p.LogsCountedRows() && !q.assignsKey(shardMap)
	if !isPlainSelection && !isPlainWrite || len(q.parts) != 1 || q.fanOutRefusal != nil || q.hasReferenceFragment ||
		p.Kind != KindRead && (q.readsReferenceTable || q.effects.CanNotify()) {
		return
	}
	for _, candidate := range q.parts[0].drivers {
		reference := &q.references[candidate.referenceIndex]
		for _, key := range q.locators[reference.table] {
			if key.hasDeferrableKey && in.request.HasEarlierWrite || !reference.isLocatorEnforced(key, shardMap) {
				continue
			}
			hash := reference.hashLocator(key, in)
			if hash != 0 && (colocationProof{q, listOwningLayouts(shardMap), in}).checkDriver(&q.parts[0], candidate) == nil {
				reference.recordLocatedRow(key, in)
				route.LocatorHash, route.locatorValue = hash, reference.findLocatorValue(key, in)
				route.SequenceClassHash = route.locatorValue.hashSequenceClass(shardMap)
				return
			}
		}
	}
}

// isLocatorEnforced reports whether key needs no assumption. A statement must still reach all rows that violate one, such as two duplicates.
func (r *tableReference) isLocatorEnforced(key locator, shardMap *shardmap.Map) bool {
	foreignKey := catalog.UniqueIndex{Columns: key.foreignKeyColumns}
	return key.isEnforced && (key.foreignKeyColumns == nil || !slices.ContainsFunc(listOwningLayouts(shardMap), func(layout *shardmap.Layout) bool {
		return !foreignKey.CoversKey(layout.TableKeys[r.tableName])
	}))
}

// hashLocator returns 0 unless each column of key has one value other than NULL. A foreign key has the hash of the key that it references.
func (r *tableReference) hashLocator(key locator, in inputs) uint64 {
	hash := hashKeyName(key.uniqueKey)
	for _, column := range key.columns {
		value, isExact := r.findConstraint(column).evaluateSingle(in)
		if !isExact || value.isNull {
			return 0
		}
		hash = extendHash(hash, value.computeHash())
	}
	return hash
}

func hashKeyName(key *catalog.UniqueIndex) (hash uint64) {
	for _, character := range key.Name {
		hash = extendHash(hash, uint64(character)) //nolint:gosec // Positive.
	}
	return hash
}

// extendHash never returns 0.
func extendHash(hash, value uint64) uint64 { return max(hash*0x100000001b3+value, 1) }

// NeedsProbeRollback reports whether a probe without a proof can have had an effect, as by a trigger that skips its row.
func (p *Plan) NeedsProbeRollback() bool {
	effects := &p.query.effects
	if effects.HasUnknownCode || effects.LocalSettings != nil || p.UsesDefinitions() {
		return true
	}
	event := tableEvent{p.query.references[0].table.GetRootName(), catalog.Event(p.CommandTag)}
	return p.Kind == KindWrite && slices.ContainsFunc(p.schema.effects.ofEvent[event], func(fired firedCode) bool {
		return fired.code != nil && (!fired.runsForEachRow || fired.code.canWrite())
	})
}
