package postgrestest

import _ "embed" // Required by go:embed.

// TypesSQL creates tables with edge values of every type. They are named KIND_SHAPE, where KIND is
// keyed, keyless, deferred or reference, and SHAPE is plain, domain, array, composite or range.
//
//go:embed types.sql
var TypesSQL string
