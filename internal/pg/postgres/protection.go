package postgres

import _ "embed" // Required by go:embed.

//go:embed protection.sql
var protectionTemplate string

// ProtectionSQL limits the objects of schema pgrekey to their owner and RestrictedRole, except what every role must read or execute.
// It belongs in each transaction that creates a table there. It neither locks nor changes an object that is protected already.
var ProtectionSQL = formatRestrictedBlock(protectionTemplate)
