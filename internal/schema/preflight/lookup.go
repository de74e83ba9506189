package preflight

import (
	"fmt"
	"io"

	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// chooseLookups sets the lookup indexes of target, whose keys and shards are final, or returns a *refusal.Error.
func (r *report) chooseLookups(current shardmap.Layout, target *shardmap.Layout, plan *Plan, request lookupindex.Request) error {
	current.TableKeys = plan.CurrentTableKeys
	var columnErrors []error
	target.Lookups, columnErrors = lookupindex.ChooseIndexes(plan.Tables, &current, target, request)
	for _, err := range columnErrors {
		r.addProblem(err.Error(), "correct or remove the flag")
	}
	return r.getRefusal()
}

// writeLookups writes a table of the lookup indexes, with tabs between its columns.
func (p *Plan) writeLookups(writer io.Writer) {
	if len(p.Target.Lookups) > 0 {
		fmt.Fprintln(writer, "\nLOOKUP INDEX\tTABLES")
	}
	for _, index := range p.Target.Lookups {
		fmt.Fprintf(writer, "%s\t%s\n", index.Name, lookupindex.FormatTableList(index, p.Tables))
	}
}
