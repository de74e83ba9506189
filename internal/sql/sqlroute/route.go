package sqlroute

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// Route overwrites route with the Targets of one execution under shardMap.
func (p *Plan) Route(shardMap *shardmap.Map, request *Request, route *Route) error {
	route.ReleaseTexts()
	*route = Route{
		Targets: route.Targets, destinations: route.destinations[:0], limit: -1, Tenant: unknownTenant, HintArgument: p.hint.argument,
		isMirrored: request.IsMirrored,
	}
	err := p.computeRoute(shardMap, inputs{request, p.literals, route, &p.schema.fanOuts}, route)
	if err == nil && route.RowTargets != nil {
		if err = errUnorderedValues; !p.needsValueOrder(shardMap, request, route) {
			err = p.query.addRowIndexes(shardMap, route)
		}
	}
	if err == nil {
		route.AssignsKey = p.query.assignsKey(shardMap)
		if route.KeepsKeys = p.query.keepsUniqueValues && !route.AssignsKey; route.KeepsKeys {
			route.ConflictRisk = ConflictImpossible
		}
		err = p.query.selectReportedKeys(shardMap, route)
	}
	if err == nil && request.NeedsPlanCheck {
		route.SeparatePlanCheck = p.selectSeparatePlanCheck(route)
	}
	if err != nil {
		route.Targets = route.Targets[:0]
		return err
	}
	return nil
}

func (p *Plan) computeRoute(shardMap *shardmap.Map, in inputs, route *Route) *Error {
	var err *Error
	switch valueCount := len(in.request.Values); {
	case p.query == nil:
		return &Error{Code: codeInternalError, Message: fmt.Sprintf("a statement of kind %d has no route", p.Kind)}
	case valueCount < p.ParameterCount:
		return &Error{
			Code:    codeProtocolViolation,
			Message: fmt.Sprintf("the statement requires %d parameters, but %d were supplied", p.ParameterCount, valueCount),
		}
	case in.request.IsRowList:
		return p.routeRowList(shardMap, in.request, route)
	case valueCount > MaxParameterCount:
		return &Error{
			Code: codeLimitExceeded, Message: fmt.Sprintf("%d parameters were supplied; the limit is %d", valueCount, MaxParameterCount),
		}
	case p.query.writesReferenceTable:
		p.routeReferenceWrite(shardMap, route)
		return nil
	case p.bulk != nil:
		return p.routeBulkInsert(shardMap, in, route)
	case p.Kind == KindAnyShard && in.request.DrawShards != nil:
		route.destinations = in.request.DrawShards.appendDestinations(route.destinations, shardMap)
	case p.Kind == KindAnyShard:
		preferredShard := cmp.Or(p.findSequenceShard(shardMap, in.request), in.request.PreferredShard)
		route.destinations = append(route.destinations, selectAnyShard(shardMap, preferredShard, p.needsOwner()))
	case p.selectTentativeDestination(shardMap, in, route):
	default:
		route.destinations, err = p.query.appendDestinations(route.destinations, shardMap, in)
		if err == nil && len(route.destinations) == 0 {
			route.destinations = append(route.destinations, p.query.selectShardWithoutRows(shardMap, in))
		}
		if p.query.describeLookups(shardMap, in, route); err != nil {
			if err == p.query.fanOutRefusal && p.query.canSplit {
				return p.splitInsert(shardMap, in, route, false)
			}
			return err
		}
		// A set of ranges is not locked, so one of them can be cut while the statement waits for a row.
		canWaitThroughCut := p.Kind != KindRead && route.destinations[0].Ranges != nil && !p.query.references[0].isInserted
		route.ReportsCommits = len(route.destinations) > 1 || in.request.hasUsedLookup
		route.CanMissMovingRow = route.ReportsCommits || canWaitThroughCut
	}
	if len(route.destinations) > 1 && p.query.merge != nil {
		if err = p.query.merge.prepareRoute(route, in); err != nil {
			return err
		}
	}
	if len(route.destinations) > 1 {
		p.selectKeyChecks(shardMap, route)
	}
	route.ConflictRisk = p.query.assessConflictRisk(shardMap.Move)
	route.LocksWholeShard = shardMap.Move.NeedsSingleCut() && p.Kind != KindRead && p.hasUnreadableKey(shardMap.Move.Target, in.request.Role)
	route.OmitsAssignments = !in.request.KeepsAssignments && p.query.needsOmission(shardMap)
	route.checksRowAge = p.checksRowAge(in.request, route) // A policy would make the result depend on other rows.
	route.hasPlanCheck = route.checksRowAge || in.request.NeedsPlanCheck && p.query.dependence.tables != nil
	route.omitsColumnCheck = route.hasPlanCheck && !in.request.CanKeepSnapshot && p.isPlannedRepeatedly()
	var previous rewrittenText
	for index, destination := range route.destinations {
		if variant := p.selectVariant(shardMap, destination, route); index == 0 || variant != previous.variant {
			previous.variant = variant
			if previous.sql, err = p.getText(shardMap, variant, len(in.request.Values)); err != nil {
				return err
			}
		}
		route.Targets = append(route.Targets, Target{Destination: destination, SQL: previous.sql, ChecksRowAge: route.checksRowAge})
	}
	return nil
}

// selectAnyShard returns a shard for a statement without sharded tables. Without
// a preference, catalog queries always get the same shard, because OIDs differ
// between shards. Reference tables are spread over the shards that own a range.
func selectAnyShard(shardMap *shardmap.Map, preferredShard string, needsOwner bool) shardmap.Destination {
	layout, move := shardMap.GetServingLayout(), shardMap.Move
	destination := shardmap.Destination{Shard: preferredShard, Range: shardmap.NoRange}
	isPreferredInLayout := layout.HasShard(preferredShard)
	if !isPreferredInLayout && needsOwner {
		destination.Shard = layout.Shards[rand.IntN(len(layout.Shards))]
	} else if !isPreferredInLayout {
		destination.Shard = layout.Shards[0]
	}
	if !move.IsFencedByRange() {
		return destination
	}
	if move.IsPartial() {
		return selectAnyOwner(move, destination, preferredShard, needsOwner)
	}
	target := move.Target
	preferredIndex := slices.Index(target.Shards, preferredShard)
	if isPreferredInLayout || preferredIndex >= 0 {
		for rangeIndex, shardIndex := range target.RangeShards {
			if isMoved := move.IsMoved(rangeIndex); isMoved && shardIndex == preferredIndex || !isMoved && isPreferredInLayout {
				return shardmap.Destination{Shard: preferredShard, Range: rangeIndex}
			}
		}
	}
	if needsOwner {
		destination.Range = rand.IntN(target.CountRanges())
		destination.Shard = move.ChooseOwner(destination.Range, destination.Shard)
	}
	return destination
}

// selectAnyOwner is the end of selectAnyShard in a partial move, where a range has only one old shard.
func selectAnyOwner(move *shardmap.Move, fallback shardmap.Destination, preferredShard string, needsOwner bool) shardmap.Destination {
	rangeCount := move.Target.CountRanges()
	for rangeIndex := 0; preferredShard != "" && rangeIndex < rangeCount; rangeIndex++ {
		if move.FindRangeOwner(rangeIndex) == preferredShard {
			return shardmap.Destination{Shard: preferredShard, Range: rangeIndex}
		}
	}
	if needsOwner {
		fallback.Range = rand.IntN(rangeCount)
		fallback.Shard = move.FindRangeOwner(fallback.Range)
	}
	return fallback
}

// appendDestinations appends the shards that the statement runs on, or none if lookups show that it has no rows.
func (q *query) appendDestinations(destinations []shardmap.Destination, shardMap *shardmap.Map, in inputs,
) ([]shardmap.Destination, *Error) {
	if len(q.references) == 1 {
		destinations = q.references[0].appendDestinations(destinations, shardMap, in)
		if len(destinations) > 1 && q.fanOutRefusal != nil {
			return nil, q.explainFanOutRefusal(shardMap, in)
		}
		if len(destinations) <= 1 || q.parts[0].drivers[0].groupings == nil {
			return destinations, nil
		}
	}

	union := destinationUnion{shardMap: shardMap}
	for index := range q.references {
		destinations = q.references[index].appendDestinations(destinations[:0], shardMap, in)
		union.addDestinations(destinations)
	}
	if len(union.destinations) <= 1 {
		return q.restoreRanges(union.appendResult(destinations[:0]), shardMap, in), nil
	}
	if q.parts == nil {
		return nil, q.explainFanOutRefusal(shardMap, in)
	}
	proof, isDriverShard := newColocationProof(q, union.listLayouts(), in), map[string]bool{}
	for index := range q.parts {
		driverDestinations, refusal := proof.selectDriverDestinations(&q.parts[index], shardMap)
		if refusal != nil {
			return nil, cmp.Or(q.fanOutRefusal, refusal)
		}
		for _, destination := range driverDestinations {
			isDriverShard[destination.Shard] = true
		}
	}
	if len(isDriverShard) > 1 && q.fanOutRefusal != nil {
		return nil, q.fanOutRefusal
	}
	// Only the drivers' shards contribute rows, but they assert the ranges of every reference.
	return q.restoreRanges(slices.DeleteFunc(union.appendResult(destinations[:0]), func(destination shardmap.Destination) bool {
		return !isDriverShard[destination.Shard]
	}), shardMap, in), nil
}

// selectDriverDestinations returns the destinations of the valid driver of part that has the fewest, or the first driver's refusal.
func (p colocationProof) selectDriverDestinations(part *queryPart, shardMap *shardmap.Map) (fewest []shardmap.Destination, refusal *Error) {
	isFound := false
	for _, candidate := range part.drivers {
		destinations := p.references[candidate.referenceIndex].appendDestinations(nil, shardMap, p.in)
		if isFound && len(destinations) >= len(fewest) {
			continue
		}
		if err := p.checkDriver(part, candidate); err != nil {
			refusal = cmp.Or(refusal, err)
		} else {
			fewest, isFound = destinations, true
		}
	}
	if isFound {
		return fewest, nil
	}
	return nil, refusal
}

// explainFanOutRefusal returns fanOutRefusal, or names the key value that an inserted row lacks.
func (q *query) explainFanOutRefusal(shardMap *shardmap.Map, in inputs) *Error {
	layouts := listOwningLayouts(shardMap)
	for index := range q.references {
		reference := &q.references[index]
		if !reference.isInserted || len(reference.appendDestinations(nil, shardMap, in)) == 1 {
			continue
		}
		for _, layout := range layouts {
			for _, column := range layout.TableKeys[reference.tableName].Columns {
				if _, isExact := reference.findConstraint(column.Name).evaluateSingle(in); !isExact {
					refusal := newRefusal("Give the column a valid constant or parameter, not a default or an expression.",
						"the router cannot compute the value of key column %q in the INSERT into %s", column.Name, reference.tableName)
					refusal.allowsGather = true
					return refusal
				}
			}
		}
	}
	return q.fanOutRefusal
}
