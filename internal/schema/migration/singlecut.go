package migration

import (
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

// deriveSingleCutReasons needs the tables and the layouts of next.schema.
func (d *difference) deriveSingleCutReasons() []string {
	if d.shardMap.Move == nil {
		return nil
	}
	schema := d.next.schema
	return preflight.ListSingleCutReasons(schema.Tables, d.next.shards[0].schema.GetDefinitions(), schema.Layouts[1].TableKeys)
}

// checkSingleCut refuses a schema that needs a single cut while each layout of move owns a range, or will after the pending cut.
func checkSingleCut(move *shardmap.Move, schema *shardmap.Schema) error {
	if move == nil || schema == nil || len(schema.SingleCutReasons) == 0 || move.NeedsSingleCut() {
		return nil
	}
	if move.Target.HasServingSource() {
		return newRefusalError("run it after `pgrekey reshard retire` or `pgrekey reshard abort`",
			"the sources of the move keep serving beside the rows that have moved, and %s", schema.SingleCutReasons[0])
	}
	cut := move.Cut
	if move.IsPartlyMoved() || cut != nil && cut.Decision == shardmap.DecisionPending && move.IsPartialCut(cut.Ranges, cut.IsRollback) {
		return newRefusalError("run it after `pgrekey reshard cutover` or `pgrekey reshard rollback`",
			"only some ranges of the move are cut over, and %s", schema.SingleCutReasons[0])
	}
	return nil
}
