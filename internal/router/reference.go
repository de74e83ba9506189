package router

import (
	"errors"
	"strings"

	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// errWritesReferenceTable ends an execution that must be repeated by writeReferenceTable.
var errWritesReferenceTable = errors.New("the statement writes a reference table")

// admitReferenceWrite follows the routing of a write to a reference table.
func admitReferenceWrite(e *execution) error {
	if !e.isStep {
		return errWritesReferenceTable
	}
	e.prologueSQL = fence.FormatReferenceWriteStart(e.shardMap.Move)
	return nil
}

// writeReferenceTable runs the statement on the leader, and stores the rows that it changed on every other shard.
func (s *session) writeReferenceTable(e *execution) error {
	step := e.deriveStep(stepOptions{})
	reply, err := s.runStep(step)
	if err != nil {
		return err
	}
	var changes []string
	for _, message := range reply {
		if pgwire.FindNoticeField(message, pgwire.FieldCode) == fence.CodeReferenceChange {
			changes = append(changes, pgwire.FindNoticeField(message, pgwire.FieldMessage))
		} else {
			s.output = append(s.output, message...)
		}
	}
	leader := step.participants[0].shard
	computeRoute := func(shardMap *shardmap.Map, route *sqlroute.Route) {
		if sqlroute.RouteReferenceCopies(shardMap, leader, route); len(route.Targets) == 0 { // The move has ended since.
			sqlroute.RouteReferenceCopies(step.shardMap, leader, route)
		}
	}
	if computeRoute(step.shardMap, &s.route); len(s.route.Targets) == 0 {
		return nil
	}
	if err := step.participants[0].runCommands(fence.FormatReferenceWriteEnd(len(changes))); err != nil || len(changes) == 0 {
		return err
	}
	apply := &statement{
		plan:           &sqlroute.Plan{Kind: sqlroute.KindWrite, SQL: fence.ApplyReferenceChanges, CommandTag: selectCommandTag},
		parameterCount: 1, parameterTypes: []uint32{0}, valueTypes: []uint32{0},
	}
	apply.encodeShardParameterTypes()
	bound := &portal{statement: apply}
	bound.arguments.Append([]byte("["+strings.Join(changes, ",")+"]"), pgwire.FormatText)
	_, err = s.runStep(&execution{portal: bound, stepOptions: stepOptions{computeRoute: computeRoute}})
	return err
}
