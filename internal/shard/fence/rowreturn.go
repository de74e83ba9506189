package fence

import (
	_ "embed" // Required by go:embed.
)

//go:embed rowreturn.sql
var rowReturnSQL string

// The SQL about rows that leave a shard and return to it in one transaction. rowreturn.sql explains it.
const (
	// RecordRowReturn is a statement of such a transaction.
	RecordRowReturn = "SELECT pgrekey.record_row_return()"
	// CountRowReturns is a query for their number, which is NULL at first.
	CountRowReturns = "SELECT pgrekey.count_row_returns()"
	// RowReturnCheck is an expression that raises CodeFrozen with RowReturnTable if one has committed since the caller's snapshot.
	RowReturnCheck = "pg_catalog.pg_sequence_last_value('pgrekey.has_row_returns') IS NULL " +
		"OR pgrekey.refuse_row_returns(pgrekey.count_row_returns())"
	RowReturnTable = "row_return"
	// CodeRowReturnCount marks the INFO message in which a successful RowReturnCheck reports a committed result of CountRowReturns.
	CodeRowReturnCount = "PR032"
	// SaveRowReturnCount and CheckSavedRowReturnCount are RowReturnCheck for the statements between them.
	SaveRowReturnCount       = "SELECT pg_catalog.set_config('pgrekey.return_count', pg_catalog.concat(pgrekey.count_row_returns()), true)"
	CheckSavedRowReturnCount = "SELECT pgrekey.refuse_row_returns(nullif(pg_catalog.current_setting('pgrekey.return_count'), '')::bigint)"
)
