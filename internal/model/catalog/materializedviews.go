package catalog

// MaterializedView is one whose rows can reach a client: a function, a policy or a rule reads it. Routers refuse to read one directly.
type MaterializedView struct {
	// Name and TableNames have the format of Table.FormatName.
	Name        string
	IsPopulated bool
	// TableNames has the tables that its query reads, also through views.
	TableNames []string
}
