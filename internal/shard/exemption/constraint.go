package exemption

import (
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	codeNotNullViolation = "23502"
	codeCheckViolation   = "23514"
	// replicaCondition is true in the sessions of an applier. It is spelled as PostgreSQL deparses it.
	replicaCondition = "current_setting('session_replication_role'::text) = 'replica'::text"
	// applierCall returns replicaCondition, but is IMMUTABLE. So the planner omits the original condition for an applier. Otherwise it would
	// parse the bodies of its SQL functions, which can fail under the applier's search_path. Format versions up to 4 used replicaCondition.
	applierCall = "pgrekey.is_applier_session()"
)

// constraint is a check or NOT NULL constraint of a table or a domain. pgrekey.exempted_constraint stores its JSON form.
type constraint struct {
	Name string `json:"name"`
	// Object is "TABLE name" or "DOMAIN name". One of the two OIDs is 0.
	Object    string `json:"object"`
	TableOID  uint32 `json:"table_oid"`
	DomainOID uint32 `json:"domain_oid"`
	Owner     string `json:"owner"`
	Condition string `json:"condition"`
	IsNotNull bool   `json:"is_not_null"`
	// ColumnName is that of a table's NOT NULL constraint.
	ColumnName  string `json:"column_name"`
	IsValidated bool   `json:"is_validated"`
	IsNoInherit bool   `json:"is_no_inherit"`
	// IsReproducible is true for a validated constraint that calls only immutable built-in functions.
	IsReproducible bool `json:"is_reproducible"`
	// Removal is the action of ALTER that drops the constraint.
	Removal string `json:"removal"`
	Comment string `json:"comment"`
	// Definition is the result of pg_get_constraintdef.
	Definition string `json:"definition"`
}

// canBeRaisedByConstraint reports whether a constraint, or a function that it calls, can have raised cause.
func canBeRaisedByConstraint(cause *pgconn.PgError) bool {
	if strings.HasPrefix(cause.Code, "23") {
		return cause.Code == codeCheckViolation || cause.Code == codeNotNullViolation
	}
	return postgres.IsStatementError(cause)
}

// canHaveRaised reports whether c explains cause. An error from inside a condition does not name its constraint.
func (c *constraint) canHaveRaised(cause *pgconn.PgError) bool {
	switch {
	case strings.Contains(c.Condition, replicaCondition), strings.Contains(c.Condition, applierCall):
		return false
	case cause.Code == codeNotNullViolation:
		return c.IsNotNull && c.ColumnName == cause.ColumnName
	case cause.Code == codeCheckViolation && cause.ConstraintName != "":
		return c.Name == cause.ConstraintName
	}
	return !c.IsNotNull && !c.IsReproducible
}

// formatExemption returns the statements that replace c with a check that accepts every row of an applier.
func (c *constraint) formatExemption() string {
	return c.formatReplacement(c.Removal, fmt.Sprintf("CHECK (CASE WHEN %s THEN true ELSE %s END)", applierCall, c.Condition))
}

// formatRestoration reverses formatExemption. A domain's NOT NULL remains a check, because SET NOT NULL would find the NULL.
func (c *constraint) formatRestoration() string {
	definition := "CHECK (" + c.Condition + ")"
	if c.ColumnName != "" {
		definition = "NOT NULL " + sqltext.QuoteIdentifier(c.ColumnName)
	}
	return c.formatReplacement("DROP CONSTRAINT "+sqltext.QuoteIdentifier(c.Name), definition)
}

// formatReplacement returns the administrator's statements that give c definition, without reading a row.
func (c *constraint) formatReplacement(removal, definition string) string {
	name := sqltext.QuoteIdentifier(c.Name)
	if c.IsNoInherit {
		definition += " NO INHERIT"
	}
	statements := fmt.Sprintf("ALTER %s %s; ALTER %[1]s ADD CONSTRAINT %[3]s %s NOT VALID", c.Object, removal, name, definition)
	commentTarget := strings.TrimPrefix(c.Object, "TABLE ")
	if c.Comment != "" {
		statements += fmt.Sprintf("; COMMENT ON CONSTRAINT %s ON %s IS %s", name, commentTarget, sqltext.QuoteLiteral(c.Comment))
	}
	return postgres.FormatOwnerDDL(c.Owner, "", statements)
}
