package sqlroute

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/keyspace"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// Route overwrites route with the Targets of one execution under shardMap.
func (p *Plan) Route(shardMap *shardmap.Map, request *Request, route *Route) error {
	*route = Route{Targets: route.Targets[:0], destinations: route.destinations[:0], limit: -1, Tenant: unknownTenant, HintArgument: p.hint.argument}
	if err := p.computeRoute(shardMap, inputs{request, p.literals, route}, route); err != nil {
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
		return &Error{Code: codeLimitExceeded, Message: fmt.Sprintf("%d parameters were supplied; the limit is %d", valueCount, MaxParameterCount)}
	case p.query.writesReferenceTable:
		p.routeReferenceWrite(shardMap, route)
		return nil
	case p.Kind == KindAnyShard:
		route.destinations = append(route.destinations, selectAnyShard(shardMap, in.request.PreferredShard, p.query.readsReferenceTable))
	default:
		route.destinations, err = p.query.appendDestinations(route.destinations, shardMap, in)
		if err == nil && len(route.destinations) == 0 {
			route.destinations = append(route.destinations, p.query.selectShardWithoutRows(shardMap, in))
		}
		if p.query.describeLookups(shardMap, in, route); err != nil {
			if err == p.query.fanOutRefusal && p.query.canSplit {
				return p.splitInsert(shardMap, in, route)
			}
			return err
		}
		// A set of ranges is not locked, so one of them can be cut while the statement waits for a row.
		canWaitThroughCut := p.Kind != KindRead && route.destinations[0].Ranges != nil && !p.query.references[0].isInserted
		route.AssignsKey, route.CanMissMovingRow = p.query.assignsKey(shardMap), len(route.destinations) > 1 || in.request.hasUsedLookup || canWaitThroughCut
	}
	if len(route.destinations) > 1 && p.query.merge != nil {
		if err = p.query.merge.prepareRoute(route, in); err != nil {
			return err
		}
	}
	route.ConflictRisk = p.query.assessConflictRisk(shardMap.Move)
	var previous rewrittenText
	for index, destination := range route.destinations {
		if variant := p.selectVariant(shardMap, destination, in.request, route); index == 0 || variant != previous.variant {
			previous.variant = variant
			if previous.sql, err = p.getText(shardMap, variant, len(in.request.Values)); err != nil {
				return err
			}
		}
		route.Targets = append(route.Targets, Target{Destination: destination, SQL: previous.sql})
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
	target := move.Target
	preferredIndex := slices.Index(target.Shards, preferredShard)
	if isPreferredInLayout || preferredIndex >= 0 {
		for rangeIndex, shardIndex := range target.RangeShards {
			if isMoved := move.Moved.Contains(rangeIndex); isMoved && shardIndex == preferredIndex || !isMoved && isPreferredInLayout {
				return shardmap.Destination{Shard: preferredShard, Range: rangeIndex}
			}
		}
	}
	if needsOwner {
		if destination.Range = rand.IntN(target.CountRanges()); move.Moved.Contains(destination.Range) {
			destination.Shard = target.Shards[target.RangeShards[destination.Range]]
		}
	}
	return destination
}

// appendDestinations appends the shards that the statement runs on, or none if lookups show that it has no rows.
func (q *query) appendDestinations(destinations []shardmap.Destination, shardMap *shardmap.Map, in inputs) ([]shardmap.Destination, *Error) {
	if len(q.references) == 1 {
		destinations = q.references[0].appendDestinations(destinations, shardMap, in)
		if len(destinations) > 1 && q.fanOutRefusal != nil {
			return nil, q.explainFanOutRefusal(shardMap, in)
		}
		return destinations, nil
	}

	union := destinationUnion{shardMap: shardMap}
	for index := range q.references {
		destinations = q.references[index].appendDestinations(destinations[:0], shardMap, in)
		union.addDestinations(destinations)
	}
	if len(union.destinations) <= 1 {
		return union.appendResult(destinations[:0]), nil
	}
	if q.fanOutRefusal != nil {
		return nil, q.explainFanOutRefusal(shardMap, in)
	}
	var firstRefusal *Error
	for _, candidate := range q.drivers {
		refusal := q.checkColocation(candidate, union.listLayouts(), in)
		if refusal == nil {
			// Only the driver's shards contribute rows, but they assert the ranges of every reference.
			driverDestinations := q.references[candidate.referenceIndex].appendDestinations(nil, shardMap, in)
			return slices.DeleteFunc(union.appendResult(destinations[:0]), func(destination shardmap.Destination) bool {
				return !slices.ContainsFunc(driverDestinations, func(other shardmap.Destination) bool { return other.Shard == destination.Shard })
			}), nil
		}
		if firstRefusal == nil {
			firstRefusal = refusal
		}
	}
	return nil, firstRefusal
}

// checkColocation returns nil if, in each of layouts, every row that a row of the
// driver needs has that row's keyspace id. With both layouts of a move, equal
// target ids also give the rows the same owner and the same result of the filter.
func (q *query) checkColocation(candidate driver, layouts []*shardmap.Layout, in inputs) *Error {
	driverName := q.references[candidate.referenceIndex].tableName
	for layoutIndex, layout := range layouts {
		if layoutIndex == 0 && len(layout.Shards) == 1 {
			continue
		}
		for index := range q.references {
			if index != candidate.referenceIndex && !q.hasEqualKey(candidate, index, layout, in) {
				return newRefusal("Join the tables on every column of the key, or restrict each to one shard. During a move, use the columns of both keys.",
					"the statement combines rows of %s and %s that can be on different shards: they are not equal on the key (%s)",
					driverName, q.references[index].tableName, strings.Join(layout.KeyColumns, ", "))
			}
		}
	}
	return nil
}

func (q *query) hasEqualKey(candidate driver, referenceIndex int, layout *shardmap.Layout, in inputs) bool {
	first, second := &q.references[candidate.referenceIndex], &q.references[referenceIndex]
	return slices.EqualFunc(layout.TableKeys[first.tableName].Columns, layout.TableKeys[second.tableName].Columns,
		func(firstColumn, secondColumn keyspace.Column) bool {
			if candidate.equalities[columnEquality{firstColumn.Name, referenceIndex, secondColumn.Name}] {
				return true
			}
			firstValue, isFirstExact := first.findConstraint(firstColumn.Name).evaluateSingle(in)
			secondValue, isSecondExact := second.findConstraint(secondColumn.Name).evaluateSingle(in)
			return isFirstExact && isSecondExact && firstValue.isEqual(secondValue)
		})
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
					return newRefusal("Give the column a valid constant or parameter, not a default or an expression.",
						"the router cannot compute the value of key column %q in the INSERT into %s", column.Name, reference.tableName)
				}
			}
		}
	}
	return q.fanOutRefusal
}
