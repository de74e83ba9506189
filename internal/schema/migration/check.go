package migration

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const additiveRemedy = "run it after `pgrekey reshard retire` or `pgrekey reshard abort`"

func (d *difference) addProblem(remedy, format string, arguments ...any) {
	if problem := (refusal.Problem{Reason: fmt.Sprintf(format, arguments...), Remedy: remedy}); !slices.Contains(d.problems, problem) {
		d.problems = append(d.problems, problem)
	}
}

// checkChanges refuses the problems that the DDL has introduced, and sets next.problems.
func (d *difference) checkChanges() error {
	d.next.problems = d.next.listProblems(d.shardMap)
	var renames []string
	for name, earlier := range d.earlierTables {
		renames = append(renames, earlier.FormatName(), name)
	}
	renamer, isKnown := strings.NewReplacer(renames...), map[string]bool{}
	for _, problem := range d.previous.problems {
		isKnown[renamer.Replace(problem.Reason)] = true
	}
	for _, problem := range d.next.problems {
		if !isKnown[problem.Reason] {
			d.problems = append(d.problems, problem)
		}
	}
	if len(d.problems) > 0 { // The remaining checks rely on equal shards.
		return newRefusal(d.problems)
	}
	if err := checkSingleCut(d.shardMap.Move, d.next.schema); err != nil {
		return err
	}
	d.checkSequences()
	if isCopying(d.shardMap) {
		d.checkIncompleteShards()
	}
	previousMap := d.shardMap.WithSchema(d.previous.schema)
	for _, earlier := range d.previous.shards[0].relations {
		if present := d.next.shards[0].byOID[earlier.OID]; present != nil {
			d.checkRelation(previousMap, earlier, present)
		}
	}
	for index := range d.next.schema.Tables {
		table := &d.next.schema.Tables[index]
		if earlier := d.earlierTables[table.FormatName()]; earlier != nil && d.shardMap.Move != nil && !table.IsReference &&
			!table.IsPartitioned {
			d.checkMovingTable(earlier, table)
		}
	}
	return newRefusal(d.problems)
}

// checkSequences reads every shard, because a value that is in the class of one is outside those of the others.
func (d *difference) checkSequences() {
	for shardIndex, shard := range d.next.shards {
		for _, present := range shard.relations {
			earlier := d.previous.shards[shardIndex].byOID[present.OID]
			if present.IsSequence && earlier != nil && earlier.GuardedDefinition != present.GuardedDefinition {
				d.addProblem("leave INCREMENT, START and CYCLE as they are, and give RESTART no value",
					"each shard has its own values of sequence %s, which the DDL would change", present.Name)
			} else if present.UnusedValue != nil && earlier != nil && d.next.sharesUnusedValue(shardIndex, present) &&
				!d.previous.sharesUnusedValue(shardIndex, earlier) {
				d.addProblem("leave out RESTART, or first give the sequence another START on each shard, directly",
					"the DDL would restart sequence %s at %d on several shards, which would then issue the same values",
					present.Name, *present.UnusedValue)
			}
		}
	}
}

// sharesUnusedValue reports whether a shard before shardIndex has the UnusedValue that sequence has there.
func (s *state) sharesUnusedValue(shardIndex int, sequence *relation) bool {
	return sequence.UnusedValue != nil && slices.ContainsFunc(s.shards[:shardIndex], func(shard *inventory) bool {
		return shard.byName[sequence.Name] != nil && reflect.DeepEqual(shard.byName[sequence.Name].UnusedValue, sequence.UnusedValue)
	})
}

// listPinnedColumns returns the columns of a table whose values have placed its rows or their lookup entries.
func listPinnedColumns(shardMap *shardmap.Map, tableName string) (names []string) {
	for _, layout := range shardMap.ListLayouts() {
		columns := layout.TableKeys[tableName].Columns
		for _, index := range layout.Lookups {
			columns = slices.Concat(columns, index.TableKeys[tableName].Columns)
		}
		for _, column := range columns {
			names = append(names, column.Name)
		}
	}
	return names
}

func newPinnedColumnProblem(tableName, columnName string) refusal.Problem {
	return refusal.Problem{
		Reason: fmt.Sprintf("column %q of table %s is part of a shard key or a lookup index, so it cannot be dropped, renamed or retyped",
			columnName, tableName),
		Remedy: "first move the cluster to a layout that does not use the column",
	}
}

func (d *difference) checkRelation(previousMap *shardmap.Map, earlier, present *relation) {
	for _, name := range listPinnedColumns(previousMap, earlier.Name) {
		if earlier.Columns[name].Identity != present.Columns[name].Identity {
			d.problems = append(d.problems, newPinnedColumnProblem(earlier.Name, name))
		}
	}
	if d.shardMap.Move != nil && earlier.IsColumnType && len(present.Columns) != len(earlier.Columns) {
		d.addProblem(additiveRemedy, "columns use the row type of table %s, and their values in the streams of the move would lack the new field",
			present.Name)
	}
	switch {
	case earlier.GuardedDefinition == present.GuardedDefinition, d.hasChangedRoot(present.Name), present.IsSequence:
	default:
		d.addProblem("name each of the application's triggers instead of ALL or USER",
			"the DDL would change a trigger with which pgrekey fences table %s", present.Name)
	}
}

// checkMovingTable requires that every change in the streams can be applied to table, although it was logged for earlier.
func (d *difference) checkMovingTable(earlier, table *catalog.Table) {
	name := table.FormatName()
	before, after := d.previous.shards[0].byName[name], d.next.shards[0].byName[name]
	if before.FileNode != after.FileNode {
		d.addProblem(constantDefaultRemedy, "the DDL rewrites table %s, and the streams of the move do not carry the new values", name)
		return
	}
	if !slices.Equal(earlier.PrimaryKey, table.PrimaryKey) {
		d.addProblem(additiveRemedy, "the move identifies the rows of table %s by (%s), and the DDL would change that to (%s)",
			name, strings.Join(earlier.ListIdentityColumns(), ", "), strings.Join(table.PrimaryKey, ", "))
	}
	for checkName, columns := range after.Checks {
		if _, isOld := before.Checks[checkName]; !isOld && slices.ContainsFunc(columns, func(column string) bool {
			return earlier.FindColumn(column) != nil
		}) {
			d.addProblem(additiveRemedy, "changes in the streams of the move can violate constraint %q on an existing column of table %s",
				checkName, name)
		}
	}
	for _, column := range table.Columns {
		initialText := after.Columns[column.Name].InitialText
		switch earlierColumn := earlier.FindColumn(column.Name); {
		case earlierColumn != nil && earlierColumn.IsNullable == column.IsNullable:
		case earlierColumn != nil, !column.IsNullable && initialText == nil:
			d.addProblem("add the column with a constant default or without NOT NULL, or "+additiveRemedy,
				"changes in the streams of the move can have NULL in column %q of table %s", column.Name, name)
		case column.UsesTextFormat && initialText != nil:
			d.addProblem("add the column without a default, then set its default and update the rows",
				"the streams of the move cannot supply a default of type %s for column %q of table %s", column.TypeName, column.Name, name)
		case slices.ContainsFunc(d.next.shards, func(shard *inventory) bool {
			return shard.byName[name] == nil || !reflect.DeepEqual(shard.byName[name].Columns[column.Name].InitialText, initialText)
		}):
			d.addProblem(constantDefaultRemedy,
				"the default of column %q of table %s has another value on each shard, so the layouts of the move would differ", column.Name, name)
		}
	}
}

const constantDefaultRemedy = "add the column with a constant default or none, then set its default and update the rows"

// readInitialValues marks the columns that present.tables has gained during a move, and reads the binary form of their initial values.
func (m *Migration) readInitialValues(ctx context.Context, conn *pgx.Conn, present *inventory) error {
	if m.shardMap.Move == nil {
		return nil
	}
	for _, table := range present.tables {
		earlier := m.getState().shards[0].byName[table.FormatName()]
		if earlier == nil {
			continue
		}
		for columnIndex := range table.Columns {
			column := &table.Columns[columnIndex]
			_, isOld := earlier.Columns[column.Name]
			text := present.byName[earlier.Name].Columns[column.Name].InitialText
			if column.IsAdded = !isOld; isOld || text == nil {
				continue
			}
			result := conn.PgConn().ExecParams(ctx, "SELECT $1::"+column.TypeName, [][]byte{[]byte(*text)}, nil, nil,
				[]int16{pgx.BinaryFormatCode}).Read()
			if result.Err != nil {
				return fmt.Errorf("read the default of column %q of table %s: %w", column.Name, earlier.Name, result.Err)
			}
			column.InitialValue = append([]byte{}, result.Rows[0][0]...)
		}
	}
	return nil
}
