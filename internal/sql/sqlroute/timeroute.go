package sqlroute

import (
	"strconv"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// ShareTime changes route, the result of Route for request, so that every Target reads timeText as the transaction's time.
func (p *Plan) ShareTime(shardMap *shardmap.Map, request *Request, route *Route, timeText []byte) error {
	effects := &p.query.effects
	route.NeedsTimeSetting = true
	var err *Error
	switch {
	case !effects.hasTimeText || request.IsRowList:
		return nil
	case p.bulk != nil:
		err = p.rewriteBulkInsert(route, true)
	case route.RowTargets != nil:
		route.Targets = route.Targets[:0]
		err = p.splitInsert(shardMap, inputs{request, p.literals, route, &p.schema.fanOuts}, route, true)
	default:
		// A scan would parse the setting for each row, and a subquery would hide the value from the planner.
		if len(request.Values)+2 <= MaxParameterCount {
			route.TimeArgument = timeText
		}
		err = p.shareTimeInTargets(shardMap, request, route)
		route.NeedsTimeSetting = route.TimeArgument == nil || effects.needsTimeSetting() ||
			strings.Contains(route.Targets[0].SQL, statementTimeName)
	}
	if err == nil {
		err = p.query.addRowIndexes(shardMap, route)
	}
	if err != nil {
		return err
	}
	return nil
}

// getTimeParameter returns the number of the parameter for Route.TimeArgument, or 0.
func (v variant) getTimeParameter(firstFenceParameter int) int {
	switch {
	case !v.hasTimeParameter:
		return 0
	case v.hintColumns != "":
		return firstFenceParameter + 4
	}
	return firstFenceParameter + 3
}

func (p *Plan) shareTimeInTargets(shardMap *shardmap.Map, request *Request, route *Route) (err *Error) {
	var previous rewrittenText
	for index := 0; err == nil && index < len(route.Targets); index++ {
		var selected variant
		if !p.query.writesReferenceTable {
			selected = p.selectVariant(shardMap, route.Targets[index].Destination, route)
		}
		selected.sharesTime, selected.hasTimeParameter = true, route.TimeArgument != nil
		if selected != previous.variant {
			previous.variant = selected
			previous.sql, err = p.getText(shardMap, selected, len(request.Values))
		}
		route.Targets[index].SQL = previous.sql
	}
	return err
}

// rewriteBulkInsert formats each row as the rewritten row of its shape, with its own constants.
func (p *Plan) rewriteBulkInsert(route *Route, sharesTime bool) *Error {
	template, err := p.getRewrittenText(nil, variant{sharesTime: sharesTime, hintColumns: p.hint.columns}, len(p.bulk.literals)+1)
	if err != nil {
		return err
	}
	template, route.HintArgument = p.hint.inlineArgument(template, len(p.bulk.literals)+1), nil
	var rows []textSpan
	for scanner := newRowScanner(template); scanner.scanRow(); {
		rows = append(rows, scanner.span)
	}
	parts := make([]strings.Builder, len(route.Targets))
	for scanner, rowIndex := newRowScanner(p.bulk.sql), 0; scanner.scanRow(); rowIndex++ {
		part, separator := &parts[0], ","
		if route.RowTargets != nil {
			part = &parts[route.RowTargets[rowIndex]]
		}
		if part.Len() == 0 {
			separator = template[:rows[0].start]
		}
		part.WriteString(separator)
		shape := p.bulk.shapes[string(scanner.shape)]
		row := rows[shape.referenceIndex]
		writeRow(part, template[row.start:row.end], scanner.literals, shape.firstLiteralIndex+1)
	}
	for index := range parts {
		parts[index].WriteString(template[rows[len(rows)-1].end:])
		route.Targets[index].SQL = parts[index].String()
	}
	return nil
}

// writeRow writes template with literals in place of its parameters, which start at $firstParameter.
func writeRow(sql *strings.Builder, template string, literals []literal, firstParameter int) {
	tokens, copiedLength := lexer{sql: template}, 0
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		if current.kind == tokenParameter {
			number, _ := strconv.Atoi(current.text[1:]) // The deparser has formatted it.
			sql.WriteString(template[copiedLength:current.start])
			sql.WriteString(string(literals[number-firstParameter]))
			copiedLength = tokens.offset
		}
	}
	sql.WriteString(template[copiedLength:])
}
