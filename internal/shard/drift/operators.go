package drift

import (
	"context"

	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// addImplicitOperators adds the operators in which two definitions with the same text can differ.
func (d *describer) addImplicitOperators(ctx context.Context) error {
	return d.addQuery(ctx, "WITH "+introspect.ImplicitOperatorViews+`
		SELECT type || ' ' || identity, 'operator of ' || form,
			string_agg(operator_oid::regoperator::text, ', ' ORDER BY operator_oid::regoperator::text COLLATE "C"), 'always', ''
		FROM implicit_operator, pg_identify_object(classid, objid, 0) GROUP BY 1, 2`)
}
