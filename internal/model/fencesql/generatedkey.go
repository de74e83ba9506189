package fencesql

const (
	// KeySelectionSetting selects the generated keys that the row triggers report.
	KeySelectionSetting = "pgrekey.reported_keys"
	// SelectReportedKeysSQL has a concatenation of results of FormatKeySelector as its parameter.
	SelectReportedKeysSQL = "SELECT pg_catalog.set_config('" + KeySelectionSetting + "', $1, true)"
	// SkipSuppliedValuesSQL has the parameters of pgrekey.skip_supplied_values.
	SkipSuppliedValuesSQL = "SELECT pgrekey.skip_supplied_values($1, $2, $3, $4)"
)

// FormatKeySelector selects the reports of the inserted rows, or else those of the updated rows, for a catalog.Table.ComputeKeyID.
func FormatKeySelector(keyID string, isInsert bool) string {
	if isInsert {
		return "INSERT" + keyID
	}
	return "UPDATE" + keyID
}
