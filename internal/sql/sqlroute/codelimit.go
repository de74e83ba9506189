package sqlroute

import (
	"cmp"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

const notifyRemedy = "remove that, or notify by PERFORM pg_notify() in a trigger that is not deferrable"

// CodeLimit is a reason for which routers refuse a statement or a commit that runs Code on several shards.
type CodeLimit struct {
	Code *CodeEffects
	// Cause completes the sentence "it ...".
	Cause, Remedy string
	// FailsCommit is true if the refusal comes only at the commit.
	FailsCommit bool
}

// ListCodeLimits returns the limits of the implicit code in a layout with tableKeys.
func ListCodeLimits(tables []catalog.Table, definitions *catalog.Definitions, tableKeys map[string]keyspace.Key) (limits []CodeLimit) {
	s := newSchema(tables, assumeDefaultWrappers(definitions))
	conversions := newConversionIndex(tables, assumeCastWrappers(definitions))
	for _, code := range AnalyzeImplicitCode(tables, definitions) {
		if cause := code.assumeWrappers().maskCode().explainUnpreparable(); cause != "" {
			limits = append(limits, CodeLimit{
				&code, cause + ", which prevents two-phase commit", notifyRemedy, true,
			})
		}
		wrappedEffects := s.scanOverridableEffects(code.assumeWrappers())
		if cause := wrappedEffects.TransactionID.ExplainShardRead(); cause != "" && code.Kind != defaultKind {
			limits = append(limits, CodeLimit{&code, cause, "read the ID outside of dynamic SQL, and use neither snapshots nor xmin", false})
		}
		if cause := explainShardTime(wrappedEffects); cause != "" {
			limits = append(limits, CodeLimit{
				&code, cause + ", which would differ between shards", "call now() in a function, outside of dynamic SQL", false,
			})
		}
		if cause := conversions.findInCode(code.ImplicitCode).TransactionTimeRead; cause != "" {
			limits = append(limits, CodeLimit{&code, cause, "in a function, assign the text to a variable, and cast that to timestamptz outside of a query", false})
		}
		if names := code.scanState().CarriedSettings; names != nil {
			limits = append(limits, CodeLimit{&code, "passes setting " + names[0] + " from row to row", "set it in the application", false})
		}
		for _, trigger := range s.findIndivisibleTriggers(&code) {
			if len(code.Events) > 0 && !trigger.needsAssignedKey && trigger.cause != causeUpdatesOnce && !trigger.groupsByKey(tableKeys[code.Table]) {
				limits = append(limits, CodeLimit{&code, trigger.cause, "handle each row by itself, or group by the new key", false})
				break
			}
		}
	}
	return limits
}

func explainShardTime(effects Effects) string {
	return cmp.Or(effects.TransactionTimeRead, effects.StatementTimeRead)
}
