package fencesql

// The statement and the report of a write to a reference table. fence/reference.sql explains them.
const (
	// CodeReferenceChange marks an INFO message of the leader whose text is one change, in JSON.
	CodeReferenceChange = "PR030"
	// CodeNewReferenceCopies marks the INFO message by which the leader includes the new shards before the map does.
	CodeNewReferenceCopies = "PR039"
	// ApplyReferenceChanges runs on every other shard. It needs the authorization of a row move.
	// Its parameters are the JSON array of the changes, whether the statement's triggers can use a sharded table, and a JSON object
	// with the SET list of each root table. An empty list stands for the unknown ones of triggers and actions.
	ApplyReferenceChanges = "SELECT pgrekey.apply_reference_changes($1::json, $2::boolean, $3::jsonb)"
)
