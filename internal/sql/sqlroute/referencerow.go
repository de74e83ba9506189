package sqlroute

import "slices"

// reportedRow has the fields of a row's text by column name. They keep their quotes, so only NULL is empty.
type reportedRow map[string]string

// parseReportedRow splits text, the output of a row with columnNames. It returns nil if text is nil.
func parseReportedRow(text *string, columnNames []string) reportedRow {
	if text == nil {
		return nil
	}
	row, start, isQuoted := reportedRow{}, len("("), false
	for index, character := range *text {
		if character == '"' {
			isQuoted = !isQuoted
		} else if !isQuoted && (character == ',' || character == ')') && index >= start && len(row) < len(columnNames) {
			row[columnNames[len(row)]], start = (*text)[start:index], index+1
		}
	}
	return row
}

func (r reportedRow) differsInColumns(other reportedRow, columnNames []string) bool {
	return slices.ContainsFunc(columnNames, func(name string) bool { return r[name] != other[name] })
}
