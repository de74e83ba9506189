package sqlroute

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// constraintAttributes are the clauses of a column that belong to the constraint before them.
var constraintAttributes = []pg.ConstrType{
	pg.ConstrType_CONSTR_ATTR_DEFERRABLE, pg.ConstrType_CONSTR_ATTR_NOT_DEFERRABLE,
	pg.ConstrType_CONSTR_ATTR_DEFERRED, pg.ConstrType_CONSTR_ATTR_IMMEDIATE,
}

// FormatWithoutForeignKeys returns d.SQL without the foreign keys that it creates. The result is empty if it does nothing else.
func (d *DDL) FormatWithoutForeignKeys() (string, error) {
	statement, err := parseStatement(d.SQL)
	if err != nil {
		return "", err
	}
	var remover foreignKeyRemover
	if creation := statement.GetCreateStmt(); creation != nil {
		creation.TableElts = slices.DeleteFunc(creation.TableElts, remover.removeFromElement)
	} else if alteration := statement.GetAlterTableStmt(); alteration != nil {
		alteration.Cmds = slices.DeleteFunc(alteration.Cmds, func(command *pg.Node) bool {
			return remover.removeFromElement(command.GetAlterTableCmd().GetDef())
		})
		if len(alteration.Cmds) == 0 {
			return "", nil
		}
	}
	if !remover.hasRemoved {
		return d.SQL, nil
	}
	sql, err := formatStatement(statement)
	if err != nil {
		return "", err
	}
	return sql, nil
}

type foreignKeyRemover struct{ hasRemoved bool }

// removeFromElement deletes the foreign keys of a column, and reports whether element itself is one.
func (r *foreignKeyRemover) removeFromElement(element *pg.Node) bool {
	if column := element.GetColumnDef(); column != nil {
		var kept []*pg.Node
		isForeignKey := false
		for _, clause := range column.Constraints {
			if !slices.Contains(constraintAttributes, clause.GetConstraint().GetContype()) {
				isForeignKey = r.removeFromElement(clause)
			}
			if !isForeignKey {
				kept = append(kept, clause)
			}
		}
		column.Constraints = kept
	}
	isForeignKey := element.GetConstraint().GetContype() == pg.ConstrType_CONSTR_FOREIGN
	r.hasRemoved = r.hasRemoved || isForeignKey
	return isForeignKey
}
