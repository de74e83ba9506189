package router

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// storeBatch runs the execution of one batch of a COPY FROM. If its route needs the defaults of key columns, it appends them to each row.
func (r *copyRunner) storeBatch(e *execution) error {
	refusal := r.executeForCopy(e)
	if !e.isShardCopy() || !sqlroute.AllowsGather(refusal) {
		return refusal
	}
	defaults, err := e.portal.statement.plan.NewCopyDefaults(e.shardMap, e.copy.getValueFormat() == pgwire.FormatBinary)
	if defaults == nil {
		return cmp.Or(err, refusal)
	}
	extended, err := r.preparer.createSimpleStatement(defaults.CopySQL)
	if err != nil || extended.plan.Copy.ShardSQL == "" {
		return cmp.Or(err, refusal)
	}
	operation, bound := &copyOperation{Copy: extended.plan.Copy, sql: defaults.CopySQL}, &portal{}
	bound.statement, err = r.prepareCopyInsert(operation, 1)
	if err == nil {
		err = r.readCommonDefaults(operation)
	}
	if err == nil {
		bound.arguments, err = r.appendKeyDefaults(e, defaults)
	}
	if err == nil {
		err = r.executeForCopy(&execution{portal: bound, copy: operation, isLast: e.isLast})
	}
	e.copy.rowCount += operation.rowCount
	return err
}

// appendKeyDefaults returns the rows of the batch e, each followed by its values of defaults.
func (r *copyRunner) appendKeyDefaults(e *execution, defaults *sqlroute.CopyDefaults) (arguments pgwire.Arguments, err error) {
	rows, format := slices.Collect(slices.Chunk(e.portal.arguments.Values, e.copy.ColumnCount)), e.copy.getValueFormat()
	for _, sql := range defaults.QuerySQL {
		query, err := r.preparer.createStatement(sql, nil)
		if err != nil {
			return arguments, err
		}
		bound := &portal{statement: query, arguments: *buildTextArguments(strconv.Itoa(len(rows)))}
		bound.arguments.ResultFormats = []int16{format}
		result, err := r.executor.evaluateQuery(bound, nil)
		if err != nil {
			return arguments, err
		}
		for index, value := range result.Values {
			rows[index] = append(rows[index], value)
		}
	}
	arguments.Values = slices.Concat(rows...)
	arguments.Formats = slices.Repeat([]int16{format}, len(arguments.Values))
	return arguments, nil
}
