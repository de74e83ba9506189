package sqlroute

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// planShardCopy sets c.ShardSQL for the quoted columns of table, unless only an INSERT can give the rows one time.
func (a *analyzer) planShardCopy(c *Copy, table *catalog.Table, columns []string) {
	insert, err := parseStatement(c.FormatInsert(1))
	if err != nil {
		return
	}
	definition, columns := a.schema.findDefinition(table), slices.Clone(columns)
	effects := a.schema.effects.collectWriteEffects(insert, table)
	needsInsert := definition.HasColumnPrivileges || effects.CanNeedShardTime()
	var values []string
	for _, name := range a.schema.listTimeDefaults(insert, table) {
		sql, typeName := definition.TimeDefaults[name], table.FindColumn(name).TypeName
		if needsInsert || !timeColumnPattern.MatchString(typeName) || !a.schema.isTimeConstant(a.parseExpression(sql)) {
			return
		}
		columns, values = append(columns, sqltext.Identifier{name}.Sanitize()), append(values, "("+sql+")::"+typeName)
	}
	for _, name := range listDefaultedColumns(insert, table) {
		if value := a.formatReferenceDefault(definition, table.FindColumn(name)); value != "" {
			columns, c.referenceDefaults = append(columns, sqltext.Identifier{name}.Sanitize()), append(c.referenceDefaults, value)
		}
	}
	c.ShardSQL, c.timeDefaults = "COPY "+table.FormatName()+" ("+strings.Join(columns, ", ")+") FROM STDIN", values
}

// FormatDefaultsQuery returns the query whose row follows the client's values in each row of ShardSQL, or "" if none do.
func (c *Copy) FormatDefaultsQuery(isBinary bool) string {
	values := slices.Concat(c.timeDefaults, c.referenceDefaults)
	if len(values) == 0 {
		return ""
	}
	for index, value := range values {
		switch {
		case isBinary:
		case index < len(c.timeDefaults): // The JSON form is exact under every DateStyle.
			values[index] = "pg_catalog.to_json(" + value + ") #>> '{}'"
		default:
			values[index] = "pgrekey." + formatKeyName + "(" + value + ")"
		}
	}
	return "SELECT " + strings.Join(values, ", ")
}

// isTimeConstant reports whether value depends on the transaction's time and on nothing else.
func (s *schema) isTimeConstant(value *pg.Node) bool {
	isVariable := func(node *pg.Node) bool {
		if call := node.GetFuncCall(); call != nil {
			name := getBuiltinName(call.Funcname)
			return s.classifyFunction(call) != classScalar || s.findUserFunction(call) != nil ||
				name == statementTimeName || name == "current_setting"
		}
		return node.GetColumnRef() != nil || node.GetParamRef() != nil || node.GetSubLink() != nil
	}
	return containsNode(isTimeRead, value) && !containsNode(isVariable, value)
}
