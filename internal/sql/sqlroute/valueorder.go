package sqlroute

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// The sequence values of an INSERT with a sorted source ascend in the order of its rows, which SQLAlchemy relies on.
// If the rows belong to several shards, a query draws values on each of them. The INSERT supplies the lowest of those that exceed every
// shard's earlier values, and advances each shard past them. So values also ascend for rows with the same keys.
// See journal/decisions/value-order.md.

var errUnorderedValues = &Error{
	Code: codeNotSupported, allowsGather: true,
	Message: "the router cannot draw the sequence values of this INSERT in the order of its rows, which belong to several shards",
	Hint:    "Insert the rows of each shard key separately.",
}

var errOverlappingValues = &Error{
	Code: codeNotSupported, Hint: errUnorderedValues.Hint,
	Message: "the router cannot draw the sequence values of this INSERT in the order of its rows, because several shards issue the same values",
}

// NeedsDrawnValues reports whether err, of Plan.Route, leads to an Evaluation that is right only under the planner's defaults.
func NeedsDrawnValues(err error) bool { return errors.Is(err, errUnorderedValues) }

// nextvalCallPattern matches an expression that is one call of nextval with a constant, which it captures.
var nextvalCallPattern = regexp.MustCompile(`(?i)^\s*(?:pg_catalog\.)?nextval\s*\(+\s*('(?:[^']|'')+')(?:::text\))?(?:::regclass)?\s*\)\s*$`)

// DrawShards has the shards on which the query of an Evaluation draws sequence values.
type DrawShards struct {
	epoch        int64
	destinations []shardmap.Destination
}

// appendDestinations selects all owners under another map, where any of them can have the rows.
func (s *DrawShards) appendDestinations(destinations []shardmap.Destination, shardMap *shardmap.Map) []shardmap.Destination {
	if s.epoch != shardMap.Epoch {
		return shardMap.AppendDestinations(destinations, keyspace.FullInterval, keyspace.FullInterval)
	}
	return append(destinations, s.destinations...)
}

// findDefaultSequence returns the SQL constant with the name of the sequence whose next value is the default of a column, or "".
func findDefaultSequence(definition *catalog.Relation, columnName string) string {
	if name := definition.IdentitySequences[columnName]; name != "" {
		return sqltext.QuoteLiteral(name)
	}
	return findCalledSequence(definition.Defaults[columnName])
}

func findCalledSequence(sql string) string {
	if match := nextvalCallPattern.FindStringSubmatch(sql); match != nil {
		return match[1]
	}
	return ""
}

// canDrawValues reports whether a row of insert can have a sequence's next value as a default or by a call.
func (a *analyzer) canDrawValues(insert *pg.InsertStmt) bool {
	definition, rows := a.schema.findDefinition(a.writtenTable), insert.SelectStmt.GetSelectStmt().GetValuesLists()
	for index, position := range listInsertPositions(insert, a.writtenTable) {
		usesDefault := func(row *pg.Node) bool {
			values := row.GetList().Items
			return position < 0 || position >= len(values) || values[position].GetSetToDefault() != nil ||
				insert.Override == pg.OverridingKind_OVERRIDING_USER_VALUE
		}
		if findDefaultSequence(definition, a.writtenTable.Columns[index].Name) != "" && slices.ContainsFunc(rows, usesDefault) {
			return true
		}
	}
	return a.callsNextval
}

// needsValueOrder reports whether the shards of route, which splits an INSERT, must not draw the sequence values of their own rows.
func (p *Plan) needsValueOrder(shardMap *shardmap.Map, request *Request, route *Route) bool {
	if !request.HasSortedRows || !p.query.canDrawValues || len(route.Targets) < 2 {
		return false
	}
	e, _ := p.newInsertEvaluator(shardMap) // NewEvaluation returns the error.
	return e == nil || !e.scanRows(request) || e.collectDraws().sequences != nil
}

// drawnSequence has the values that one sequence gives an INSERT.
type drawnSequence struct {
	// nameSQL is a string constant. identityColumn is nil if the role needs a privilege on the sequence.
	nameSQL        string
	identityColumn *catalog.Column
	// values points into insertEvaluator.rows, in the order in which PostgreSQL computes them.
	values []*string
	// lowestValue exceeds each value that the shards had issued before the statement. It is math.MaxInt64 before the first round.
	lowestValue int64
}

// valueDraw evaluates the sequence values of one INSERT in up to three rounds.
type valueDraw struct {
	*insertEvaluator

	sequences []*drawnSequence
	// defaultedColumns has the columns whose defaults are drawn, and addedColumns those of them that the column list lacks.
	defaultedColumns, addedColumns []*catalog.Column
	shards                         *DrawShards
	parameterCount                 int
}

// collectDraws adds the omitted columns that a sequence fills to e.rows.
func (e *insertEvaluator) collectDraws() *valueDraw {
	draw, definition := &valueDraw{insertEvaluator: e}, e.plan.schema.findDefinition(e.table)
	var columnIndexes []int
	var defaultSequences []string
	for index := range e.table.Columns {
		column := &e.table.Columns[index]
		columnIndex, nameSQL := slices.Index(e.columnNames, column.Name), findDefaultSequence(definition, column.Name)
		if columnIndex < 0 && nameSQL != "" {
			columnIndex, draw.addedColumns = len(e.columnNames)+len(draw.addedColumns), append(draw.addedColumns, column)
		}
		columnIndexes, defaultSequences = append(columnIndexes, columnIndex), append(defaultSequences, nameSQL)
	}
	e.appendDefaultKeywords(len(draw.addedColumns))
	for _, row := range e.rows {
		for index, columnIndex := range columnIndexes {
			switch column := &e.table.Columns[index]; {
			case columnIndex < 0:
			case defaultSequences[index] != "" && isDefaultKeyword(row[columnIndex]):
				draw.defaultedColumns = appendDistinct(draw.defaultedColumns, column)
				if definition.IdentitySequences[column.Name] == "" {
					column = nil
				}
				draw.addValue(defaultSequences[index], column, &row[columnIndex])
			case e.plan.query.callsNextval:
				draw.addValue(findCalledSequence(row[columnIndex]), nil, &row[columnIndex])
			}
		}
	}
	return draw
}

// addValue ignores an empty nameSQL.
func (d *valueDraw) addValue(nameSQL string, identityColumn *catalog.Column, value *string) {
	isSame := func(other *drawnSequence) bool {
		return other.nameSQL == nameSQL && other.identityColumn == identityColumn
	}
	if index := slices.IndexFunc(d.sequences, isSame); index >= 0 {
		d.sequences[index].values = append(d.sequences[index].values, value)
	} else if nameSQL != "" {
		d.sequences = append(d.sequences, &drawnSequence{nameSQL, identityColumn, []*string{value}, math.MaxInt64})
	}
}

// evaluateDraws returns nil unless the statement is split and has needsValueOrder.
func (e *insertEvaluator) evaluateDraws(shardMap *shardmap.Map, request *Request) (*Evaluation, *Error) {
	route, plan := &Route{}, e.plan
	if err := plan.computeRoute(shardMap, inputs{request, plan.literals, route, &plan.schema.fanOuts}, route); err != nil {
		return nil, nil //nolint:nilerr // The caller has that refusal.
	}
	draw := e.collectDraws()
	if draw.sequences == nil {
		return nil, nil
	} else if plan.query.effects.ReadsSequenceState {
		return nil, errEvaluatedSequenceState
	}
	draw.parameterCount, draw.shards = len(request.Values), &DrawShards{epoch: shardMap.Epoch}
	// If a sequence overlaps between attached shards, each can issue a value that another has drawn.
	if findSequenceShard(shardMap, collectQuotedNames([]byte(draw.formatQuery(1)))) != "" {
		return nil, errOverlappingValues
	}
	for _, target := range route.Targets {
		draw.shards.destinations = append(draw.shards.destinations, target.Destination)
	}
	return draw.createRound(len(route.Targets), len(route.Targets), 1), nil
}

// createRound returns the Evaluation in which each shard draws the part 1/divisors[0] of the values. The other divisors are for later rounds.
// The first round suffices if the shards have about the same position, and the second advances them to one. The last, 1, always suffices.
func (d *valueDraw) createRound(divisors ...int) *Evaluation {
	formatWrite := func(result EvaluationResult) EvaluatedWrite {
		var values []*string
		var texts [][]byte
		var skips []string
		for index, sequence := range d.sequences {
			drawn := sequence.selectValues(result.Values[index:], len(d.sequences))
			for _, value := range drawn {
				texts = append(texts, strconv.AppendInt(nil, value, 10))
			}
			if values = append(values, sequence.values...); drawn != nil {
				skips = append(skips, fmt.Sprintf("pgrekey.skip_drawn_values(%s, '%d', true)", sequence.nameSQL, drawn[len(drawn)-1]))
			}
		}
		if len(texts) < len(values) {
			return EvaluatedWrite{Next: d.createRound(divisors[min(1, len(divisors)-1):]...)}
		}
		write := d.formatDefaultsWrite(values, texts, d.parameterCount, d.addedColumns, d.defaultedColumns)
		write.PrologueSQL = "SELECT " + strings.Join(skips, ", ")
		return write
	}
	return &Evaluation{
		QuerySQL: d.formatQuery(divisors[0]), Shards: d.shards, NeedsDescription: d.canHideError(), plan: d.plan, formatWrite: formatWrite,
	}
}

// formatQuery returns the query for one row with an array of values for each sequence.
func (d *valueDraw) formatQuery(divisor int) string {
	var arrays []string
	for _, sequence := range d.sequences {
		countSQL := strconv.Itoa(min(len(sequence.values), len(sequence.values)/divisor+2))
		if sequence.lowestValue != math.MaxInt64 {
			countSQL = fmt.Sprintf("CASE WHEN pgrekey.%s(%s, '%d') THEN %s END", approachValueName, sequence.nameSQL, sequence.lowestValue, countSQL)
		}
		query := fmt.Sprintf("SELECT pg_catalog.nextval(%s) FROM pg_catalog.generate_series(1, %s)", sequence.nameSQL, countSQL)
		if sequence.identityColumn != nil {
			query = "SELECT pgrekey_value FROM " + d.formatIdentitySource(sequence.identityColumn, countSQL)
		}
		arrays = append(arrays, "ARRAY("+query+")")
	}
	return "SELECT " + strings.Join(arrays, ", ")
}

// selectValues returns one value for each of s.values, or nil if there are too few. Every stride-th of arrays is a shard's draw.
func (s *drawnSequence) selectValues(arrays [][]byte, stride int) (drawn []int64) {
	highestFirstValue := int64(math.MinInt64)
	for index := 0; index < len(arrays); index += stride {
		firstIndex := len(drawn)
		for text := range strings.SplitSeq(strings.Trim(string(arrays[index]), "{}"), ",") {
			value, _ := strconv.ParseInt(text, 10, 64) // It is a bigint.
			drawn = append(drawn, value)
		}
		highestFirstValue = max(highestFirstValue, drawn[firstIndex])
	}
	s.lowestValue = min(s.lowestValue, highestFirstValue)
	drawn = slices.DeleteFunc(drawn, func(value int64) bool { return value < s.lowestValue })
	slices.Sort(drawn)
	if drawn = slices.Compact(drawn); len(drawn) < len(s.values) {
		return nil
	}
	return drawn[:len(s.values)]
}
