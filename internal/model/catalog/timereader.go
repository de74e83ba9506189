package catalog

// The values of TimeReader.Kind.
const (
	TimeReaderDefault  = "default"
	TimeReaderFunction = "function"
	TimeReaderPolicy   = "policy"
	TimeReaderRule     = "rule"
	TimeReaderTrigger  = "trigger"
	TimeReaderView     = "view"
)

// TimeReader is an object of the application whose SQL can read the current time, and can be replaced without a scan of any table.
type TimeReader struct {
	// An object of a table has the Schema and the Owner of that table. The Name of a default is Table.FormatName.
	Kind, Schema, Name, Owner string
	// SQL is the statement that replaces the object's definition with the present one.
	SQL string
	// KeepsUnqualifiedCalls is true if such a call of now(), or the like, can be of the application's own function.
	KeepsUnqualifiedCalls bool `db:"-"`
	// WrapsNotifications is true for a function whose notifications need wrappers too.
	WrapsNotifications bool `db:"-"`
}
