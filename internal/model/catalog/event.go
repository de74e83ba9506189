package catalog

// Event is a kind of write to a table.
type Event string

// The events, which equal their command tags.
const (
	EventInsert Event = "INSERT"
	EventUpdate Event = "UPDATE"
	EventDelete Event = "DELETE"
)

// Events has every Event.
var Events = []Event{EventInsert, EventUpdate, EventDelete}

// ForeignKeyAction says that Cause on ReferencedTable can lead to Event on Table. Both are results of Table.FormatName.
type ForeignKeyAction struct {
	ReferencedTable string `json:"referenced_table"`
	Cause           Event  `json:"cause"`
	Table           string `json:"table"`
	Event           Event  `json:"event"`
}
