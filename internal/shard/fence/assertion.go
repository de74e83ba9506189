// Package fence keeps range ownership inside each database, where it holds
// against any router. schema.sql describes the locking protocol.
package fence

// The SQLSTATE values that the fence raises. In each case the statement had no effect.
const (
	// CodeNotOwner means that the shard does not own the range at the request's epoch. Retry with a newer map.
	CodeNotOwner = "PR001"
	// CodeFrozen means that a cut holds the range. Retry shortly.
	CodeFrozen = "PR002"
	// CodeMisplacedRow means that the written row belongs on another shard. Do not retry.
	CodeMisplacedRow = "PR003"
	// CodeRefusedStatement means that a move cannot follow the statement. Do not retry.
	CodeRefusedStatement = "PR004"
	// CodeOmittedAssignment means that an UPDATE changes a unique column. Retry with all its assignments.
	CodeOmittedAssignment = "PR056"
)
