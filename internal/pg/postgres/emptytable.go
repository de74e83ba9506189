package postgres

import "fmt"

// FormatEmptyTable returns a statement that removes all rows of the table quotedName, also those of the transactions that are writing it.
//
// It waits for no reader, such as pg_dump. So it truncates only a table that has none, and only a large one:
// that changes the catalog, after which the next cut describes the whole shard again.
func FormatEmptyTable(quotedName string) string {
	return fmt.Sprintf(`DO $$ BEGIN
	LOCK TABLE %[1]s IN EXCLUSIVE MODE;
	IF pg_total_relation_size('%[1]s') > 4 << 20 THEN
		BEGIN
			LOCK TABLE %[1]s IN ACCESS EXCLUSIVE MODE NOWAIT;
			TRUNCATE %[1]s;
		EXCEPTION WHEN lock_not_available THEN
		END;
	END IF;
	DELETE FROM %[1]s;
END $$`, quotedName)
}
