package fence

import (
	"fmt"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// For a trigger with a WHEN clause, pg_get_triggerdef waits for the table's lock and then looks up the functions, as in psql's \d.
// It fails if they were dropped together with the trigger. So the end of a move drops them in a later transaction.

const dropDetachedFunctionsSQL = `DO $$ DECLARE detached regprocedure; BEGIN
	FOR detached IN SELECT oid FROM pg_proc WHERE pronamespace = 'pgrekey'::regnamespace AND proname ~ '^detached_[0-9]+$'
	LOOP EXECUTE format('DROP FUNCTION %s CASCADE', detached); END LOOP; END $$`

// formatFunctionDetachment returns the statement that drops the move's conditional triggers of table, and renames their functions.
func formatFunctionDetachment(table *catalog.Table) string {
	pattern := "^(check_follower_rows|check_new_key|skip_follower_row|log_text_values)_" + sqltext.DigestName(table.FormatName()) + "$"
	return "DO " + sqltext.QuoteLiteral(fmt.Sprintf(`DECLARE detached oid; trigger_name name; BEGIN
		FOR detached IN SELECT oid FROM pg_proc WHERE pronamespace = 'pgrekey'::regnamespace AND proname ~ %s LOOP
			FOR trigger_name IN SELECT tgname FROM pg_trigger WHERE tgrelid = %[2]s::regclass AND tgfoid = detached LOOP
				EXECUTE format('DROP TRIGGER %%I ON %%s', trigger_name, %[2]s);
			END LOOP;
			EXECUTE format('ALTER FUNCTION %%s RENAME TO detached_%%s', detached::regprocedure, detached);
		END LOOP; END`, sqltext.QuoteLiteral(pattern), sqltext.QuoteLiteral(table.FormatName())))
}
