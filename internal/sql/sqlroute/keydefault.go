package sqlroute

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// One shard evaluates the defaults of an INSERT's key columns, and the INSERT then supplies them. Like any supplied value,
// one of a generated key is searched for on every shard, because a concurrent client can supply it before it is stored.

var errEvaluatedSequenceState = newRefusal("Read the column of NEW instead.",
	"the router cannot compute the value of key columns, or ordered values, from a sequence, because a trigger or default calls currval or lastval")

// listDefaultedKeys returns the key columns for which a row uses the default.
func (e *insertEvaluator) listDefaultedKeys() []*catalog.Column {
	return slices.DeleteFunc(slices.Clone(e.keyColumns), func(column *catalog.Column) bool {
		_, hasDefault := e.plan.schema.findDefinition(e.table).Defaults[column.Name]
		index := slices.Index(e.columnNames, column.Name)
		return !hasDefault || index >= 0 && !slices.ContainsFunc(e.rows, func(row []string) bool { return isDefaultKeyword(row[index]) })
	})
}

// formatDefaultsQuery returns the query for countSQL values of the default of column, as text or else in the column's base type.
func (e *insertEvaluator) formatDefaultsQuery(column *catalog.Column, countSQL string, isText bool) string {
	value, source := e.plan.schema.findDefinition(e.table).Defaults[column.Name], "pg_catalog.generate_series(1, "+countSQL+")"
	if value == "" {
		value, source = "pgrekey_value", e.formatIdentitySource(column, countSQL)
	}
	if value = formatKeyCast(value, column); isText {
		value = "pgrekey." + formatKeyName + "(" + value + ")"
	}
	return "SELECT " + value + " FROM " + source
}

// formatIdentitySource returns the rest of a query after FROM, for countSQL values of an identity column.
// It names the sequence, so that the query is routed and checked like a call of nextval.
func (e *insertEvaluator) formatIdentitySource(column *catalog.Column, countSQL string) string {
	return fmt.Sprintf("pgrekey.%s(%s, %s, %s) AS pgrekey_value WHERE %s IS NOT NULL", generateIdentityName,
		sqltext.QuoteLiteral(e.table.FormatName()), sqltext.QuoteLiteral(column.Name), countSQL,
		sqltext.QuoteLiteral(e.plan.schema.findDefinition(e.table).IdentitySequences[column.Name]))
}

// evaluateDefaults requires that a row uses the default of a key column. The statement has valueCount parameters.
func (e *insertEvaluator) evaluateDefaults(valueCount int) (*Evaluation, *Error) {
	columns := e.listDefaultedKeys()
	if err := e.checkDefaults(columns); err != nil {
		return nil, err
	}
	omitted := e.listOmittedColumns(columns)
	e.appendDefaultKeywords(len(omitted))
	var queries []string
	var values []*string
	for _, column := range columns {
		columnValues := e.listDefaultKeywords(column, omitted)
		queries = append(queries, e.formatDefaultsQuery(column, strconv.Itoa(len(columnValues)), true))
		values = append(values, columnValues...)
	}
	formatWrite := func(result EvaluationResult) EvaluatedWrite {
		return e.formatDefaultsWrite(values, result.Values, valueCount, omitted, columns)
	}
	return &Evaluation{QuerySQL: strings.Join(queries, " UNION ALL "), NeedsDescription: e.canHideError(), formatWrite: formatWrite}, nil
}

func (e *insertEvaluator) appendDefaultKeywords(count int) {
	for index := range e.rows {
		e.rows[index] = append(e.rows[index], slices.Repeat([]string{"DEFAULT"}, count)...)
	}
}

// formatDefaultsWrite replaces values, which point into e.rows, with texts. The columns are those of Plan.formatInsert.
func (e *insertEvaluator) formatDefaultsWrite(values []*string, texts [][]byte, valueCount int, addedColumns, generatedColumns []*catalog.Column,
) (write EvaluatedWrite) {
	// The plan of a statement is cached if it has only parameters, or only constants, for the values that vary.
	if valueCount > 0 && valueCount+len(values) < MaxParameterCount {
		write.Values = texts
	}
	for index, value := range values {
		if *value = formatUntypedConstant(texts[index]); write.Values != nil {
			*value = "$" + strconv.Itoa(valueCount+index+1)
		}
	}
	write.SQL = e.plan.formatInsert(e.insertClauses, formatValuesList(e.rows), addedColumns, generatedColumns)
	return write
}

// listDefaultKeywords returns each DEFAULT of column in e.rows, whose last values are those of omitted.
func (e *insertEvaluator) listDefaultKeywords(column *catalog.Column, omitted []*catalog.Column) (values []*string) {
	index := slices.Index(e.columnNames, column.Name)
	if index < 0 {
		index = len(e.columnNames) + slices.Index(omitted, column)
	}
	for _, row := range e.rows {
		if isDefaultKeyword(row[index]) {
			values = append(values, &row[index])
		}
	}
	return values
}

// canHideError reports whether dropping WITH, or adding OVERRIDING SYSTEM VALUE, can make an invalid statement valid.
func (e *insertEvaluator) canHideError() bool {
	return e.withSQL != "" || slices.ContainsFunc(e.table.Columns, func(column catalog.Column) bool {
		return column.IsAlwaysIdentity && slices.Contains(e.columnNames, column.Name)
	})
}

// checkDefaults refuses the statement if it would have another result with evaluated defaults in columns.
func (e *insertEvaluator) checkDefaults(columns []*catalog.Column) *Error {
	for _, column := range columns {
		if !slices.Contains(e.volatileDefaults, column.Name) {
			continue
		}
		if e.plan.query.effects.ReadsSequenceState {
			return errEvaluatedSequenceState
		}
		for _, index := range e.uncheckedArbiters {
			if !slices.Contains(index.Columns, column.Name) {
				return newRefusal("Select the row first, and then insert or update it.",
					"ON CONFLICT is not supported in a statement that uses several shards if key column %q gets a generated value: "+
						"the conflicting row in index %q can be on any shard", column.Name, index.Name)
			}
		}
	}
	return nil
}

// addDefaultProperties sets volatileDefaults and uncheckedArbiters.
func (c *insertClauses) addDefaultProperties(a *analyzer, conflict *pg.OnConflictClause) {
	for name, sql := range a.schema.findDefinition(c.table).Defaults {
		if column := c.table.FindColumn(name); column != nil && column.KeyType != "" &&
			(sql == "" || a.schema.containsClass([]*pg.Node{a.parseExpression(sql)}, classVolatile)) {
			c.volatileDefaults = append(c.volatileDefaults, name)
		}
	}
	for _, member := range a.schema.listTables(func(table *catalog.Table) bool { return table.GetRootName() == c.table.GetRootName() }) {
		for position := range member.UniqueIndexes {
			index := &member.UniqueIndexes[position]
			if conflict != nil && isArbiter(c.table, index, conflict.Infer) &&
				(index.IsAssumed || member.FindGeneratedColumn(index) == nil) {
				c.uncheckedArbiters = append(c.uncheckedArbiters, index)
			}
		}
	}
}

// CopyDefaults supplies the defaults of the key columns that a COPY FROM omits.
type CopyDefaults struct {
	// CopySQL is the COPY with those columns after the client's.
	CopySQL string
	// QuerySQL has, for each of them, the query for $1 values in the format of the COPY.
	QuerySQL []string
}

// NewCopyDefaults requires the plan of Copy.FormatInsert(1). It returns nil if the COPY omits no key column that has a default.
func (p *Plan) NewCopyDefaults(shardMap *shardmap.Map, isBinary bool) (*CopyDefaults, error) {
	e, err := p.newInsertEvaluator(shardMap)
	var columns []*catalog.Column
	if e != nil {
		columns = e.listDefaultedKeys()
		err = e.checkDefaults(columns)
	}
	if err != nil {
		return nil, err
	} else if len(columns) == 0 {
		return nil, nil
	}
	defaults, names := &CopyDefaults{}, slices.Clone(e.columnNames)
	for _, column := range columns {
		names, defaults.QuerySQL = append(names, column.Name), append(defaults.QuerySQL, e.formatDefaultsQuery(column, "$1", !isBinary))
	}
	defaults.CopySQL = "COPY " + e.table.FormatName() + " (" + sqltext.FormatColumnList("", names) + ") FROM STDIN"
	if isBinary {
		defaults.CopySQL += " (FORMAT binary)"
	}
	return defaults, nil
}
