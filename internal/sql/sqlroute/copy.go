package sqlroute

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/pg/copyformat"
)

// Copy describes a COPY as ordinary statements, which have the fence, the filter
// and the merge that COPY lacks. The router converts the rows. See journal/decisions/copy-through-the-router.md.
type Copy struct {
	copyformat.Options
	// SelectSQL returns the rows of a KindCopyOut.
	SelectSQL string
	// SelectListSQL is empty, or returns the select list that replaces the * of SelectSQL, without the table's generated columns.
	SelectListSQL string
	// ForceQuoteColumns is not nil, but empty, for FORCE_QUOTE *.
	ForceQuoteColumns []string
	// ColumnCount is the number of values in a row of a KindCopyIn.
	ColumnCount int
	// ShardSQL is the COPY FROM STDIN, in text or binary format, that replaces the Targets of FormatInsert(1)
	// under Request.IsRowList. It is empty for a reference table, and under row-level security, where PostgreSQL refuses COPY.
	ShardSQL string
	// NeedsAllRows is true if a foreign key or a trigger relates the rows of one statement to each other.
	NeedsAllRows bool
	// EmptyInsertSQL fires the statement triggers for a COPY without rows. It is empty if the table has none.
	EmptyInsertSQL string

	// deferrableTriggers allow batches only while they are deferred.
	deferrableTriggers []*CodeEffects
	// batchRefusal is the result of CheckBatches.
	batchRefusal *Error
	insertPrefix string
	// intervalInputs has, by column index, the results of formatIntervalInput that are not empty.
	intervalInputs map[int]string
	// timeDefaults and referenceDefaults have the SQL of the values that ShardSQL takes after those of the client.
	timeDefaults, referenceDefaults []string
}

const selectListFormat = `SELECT CASE WHEN pg_catalog.bool_or(attgenerated <> '') THEN pg_catalog.concat(
		pg_catalog.string_agg(pg_catalog.quote_ident(attname), ', ' ORDER BY attnum) FILTER (WHERE attgenerated = '')) ELSE '*' END
	FROM pg_catalog.pg_attribute WHERE attrelid = %s::pg_catalog.regclass AND attnum > 0 AND NOT attisdropped`

var parameterPattern = regexp.MustCompile(`\$\d+`)

// FormatInsert returns the statement that stores rowCount rows of a KindCopyIn, whose values are its parameters.
func (c *Copy) FormatInsert(rowCount int) string {
	rows := formatParameterRows(0, rowCount, c.ColumnCount)
	if len(c.intervalInputs) == 0 || c.ShardSQL != "" || c.Format == copyformat.FormatBinary {
		return c.insertPrefix + rows
	}
	columnIndex := -1
	return c.insertPrefix + parameterPattern.ReplaceAllStringFunc(rows, func(parameter string) string {
		columnIndex = (columnIndex + 1) % c.ColumnCount
		if input := c.intervalInputs[columnIndex]; input != "" {
			return strings.Replace(input, "$1", parameter, 1)
		}
		return parameter
	})
}

// formatParameterRows returns rows of VALUES whose values are the parameters after the first skippedCount.
func formatParameterRows(skippedCount, rowCount, columnCount int) string {
	sql := []byte{'('}
	for index := range rowCount * columnCount {
		switch {
		case index%columnCount > 0:
			sql = append(sql, ',')
		case index > 0:
			sql = append(sql, "),("...)
		}
		sql = strconv.AppendInt(append(sql, '$'), int64(skippedCount+index+1), 10)
	}
	return string(append(sql, ')'))
}

func (p *Plan) analyzeCopy(statement *pg.CopyStmt, searchPath SearchPath) (err *Error) {
	p.Kind, p.CommandTag, p.Copy = KindCopyOut, "COPY", &Copy{}
	switch {
	case statement.Filename != "", statement.WhereClause != nil:
		return newRefusal(`Use STDIN or STDOUT, as psql's \copy does.`, "COPY with a file, a program or WHERE is not supported by the router")
	case statement.Query != nil && statement.Query.GetSelectStmt() == nil:
		return newRefusal("Use RETURNING without COPY.", "COPY of a write is not supported by the router")
	case statement.Query != nil:
		p.Copy.SelectSQL, err = formatStatement(statement.Query)
	default:
		err = p.analyzeCopyTable(statement, searchPath)
	}
	if err != nil {
		return err
	}
	err = p.Copy.parseOptions(statement.Options, statement.IsFrom)
	if p.Copy.ShardSQL != "" && p.Copy.Format == copyformat.FormatBinary {
		p.Copy.ShardSQL += " (FORMAT binary)"
	}
	return err
}

func (p *Plan) analyzeCopyTable(statement *pg.CopyStmt, searchPath SearchPath) *Error {
	a := &analyzer{schema: p.schema, searchPath: searchPath}
	table := a.findTable(statement.Relation)
	if a.err != nil {
		return a.err
	}
	var columns []string
	for _, name := range statement.Attlist {
		columns = append(columns, sqltext.Identifier{getString(name)}.Sanitize())
	}
	if columns == nil {
		for _, column := range table.ListStoredColumns() {
			columns = append(columns, sqltext.Identifier{column.Name}.Sanitize())
		}
	}
	if columnList := strings.Join(columns, ", "); statement.IsFrom {
		p.Kind, p.Copy.ColumnCount = KindCopyIn, len(columns)
		insertSQL := "INSERT INTO " + table.FormatName() + " (" + columnList + ") OVERRIDING SYSTEM VALUE "
		if p.Copy.insertPrefix = insertSQL + "VALUES "; p.schema.effects.hasInsertStatementTrigger(table) {
			p.Copy.EmptyInsertSQL = insertSQL + "SELECT " + strings.Join(slices.Repeat([]string{"NULL"}, len(columns)), ", ") + " WHERE false"
		}
		p.Copy.intervalInputs = map[int]string{}
		for _, column := range table.Columns {
			if input := formatIntervalInput(column.TypeName); input != "" {
				p.Copy.intervalInputs[slices.Index(columns, sqltext.Identifier{column.Name}.Sanitize())] = input
			}
		}
		isSelfReference := func(key catalog.ForeignKey) bool { return key.ReferencedTable == table.FormatName() }
		p.Copy.NeedsAllRows = slices.ContainsFunc(table.ForeignKeys, isSelfReference) ||
			p.schema.indivisibleTriggers[table.GetRootName()] != nil
		p.Copy.addRowTriggers(&p.schema.effects, table)
		if !table.IsReference && p.schema.findRelation(statement.Relation, searchPath).policies == nil {
			a.planShardCopy(p.Copy, table, columns)
		}
		isInsertRule := func(code CodeEffects) bool {
			return code.Kind == "rule" && slices.Contains(code.Events, catalog.EventInsert)
		}
		if p.Copy.ShardSQL == "" && slices.ContainsFunc(p.schema.implicitCode[table.GetRootName()], isInsertRule) {
			return newRefusal("Use INSERT, or list every column.",
				"this COPY would run as an INSERT, and fire a rule of table %s", table.Name)
		}
	} else {
		if len(statement.Attlist) == 0 { // The map lacks the columns that direct DDL has added.
			columnList, p.Copy.SelectListSQL = "*", fmt.Sprintf(selectListFormat, sqltext.QuoteLiteral(table.FormatName()))
		}
		p.Copy.SelectSQL = "SELECT " + columnList + " FROM " + table.FormatName()
	}
	return nil
}

// formatOptionValue returns the text of a string, integer or Boolean option. Without a value it is true.
func formatOptionValue(option *pg.DefElem) string {
	switch value := option.Arg.GetNode().(type) {
	case nil:
		return "true"
	case *pg.Node_Boolean:
		return strconv.FormatBool(value.Boolean.Boolval)
	case *pg.Node_Integer:
		return strconv.Itoa(int(value.Integer.Ival))
	}
	return getString(option.Arg)
}

func (c *Copy) parseOptions(options []*pg.Node, isInput bool) *Error {
	format := copyformat.FormatText
	for _, node := range options {
		if option := node.GetDefElem(); option.Defname == "format" {
			format = copyformat.Format(formatOptionValue(option))
		}
	}
	c.Options = copyformat.GetDefaultOptions(format)
	c.Escape = 0
	for _, node := range options {
		if option := node.GetDefElem(); !c.applyOption(option, isInput) {
			return newRefusal("Use FORMAT, DELIMITER, NULL, HEADER, QUOTE, ESCAPE and FORCE_QUOTE, each where PostgreSQL allows it.",
				"this use of COPY option %s is not supported by the router", strings.ToUpper(option.Defname))
		}
	}
	if c.Escape == 0 {
		c.Escape = c.Quote
	}
	if err := c.Validate(); err != nil {
		return &Error{Code: codeInvalidParameter, Message: err.Error()}
	}
	return nil
}

// applyOption reports whether the option and its value are supported.
func (c *Copy) applyOption(option *pg.DefElem, isInput bool) bool {
	name, value, isCSV := option.Defname, formatOptionValue(option), c.Format == copyformat.FormatCSV
	switch {
	case name == "format":
	case name == "freeze": // It only saves a later vacuum its work.
		return isInput
	case name == "encoding":
		return slices.Contains([]string{"utf8", "utf-8"}, strings.ToLower(value))
	case name == "header" && slices.Contains(falseValues, strings.ToLower(value)):
	case c.Format == copyformat.FormatBinary:
		return false
	case name == "header" && slices.Contains(trueValues, strings.ToLower(value)):
		c.HasHeader = true
	case name == "null":
		c.Null = value
	case name == "delimiter" && len(value) == 1:
		c.Delimiter = value[0]
	case name == "quote" && len(value) == 1 && isCSV:
		c.Quote = value[0]
	case name == "escape" && len(value) == 1 && isCSV:
		c.Escape = value[0]
	case name == "force_quote" && isCSV && !isInput && (option.Arg.GetAStar() != nil || option.Arg.GetList() != nil):
		c.ForceQuoteColumns = []string{}
		for _, column := range option.Arg.GetList().GetItems() {
			c.ForceQuoteColumns = append(c.ForceQuoteColumns, getString(column))
		}
	default:
		return false
	}
	return true
}
