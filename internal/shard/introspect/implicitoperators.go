package introspect

import _ "embed" // Required by go:embed.

// ImplicitOperatorViews is a list for the WITH clause of a QueryCatalog. Its implicit_operator has the operators outside pg_catalog
// that an object's stored tree has resolved, but that its text cannot qualify. operator_definition has the text of those objects.
//
//go:embed implicitoperators.sql
var ImplicitOperatorViews string
