package catalog

// ColumnNumbers says which values of pg_attribute.attnum one shard uses for a table.
type ColumnNumbers struct {
	OID uint32 `json:"oid"`
	// Table is the result of Table.FormatName.
	Table string `json:"table"`
	// ColumnCount omits the columns of Dropped, which is sorted.
	ColumnCount int   `json:"column_count"`
	Dropped     []int `json:"dropped"`
}
