// Package rowidentity makes the WAL contain the old identity of every updated or deleted row, without reading the table.
//
// It prefers a replica identity that has those columns. If no index offers one, a trigger writes a
// change.IdentityMessage ahead of each change. See journal/decisions/row-identity.md.
package rowidentity

import (
	_ "embed" // Required by go:embed.
	"fmt"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// triggerName sorts after the application's BEFORE triggers, which can run a client's code.
const triggerName = `"~pgrekey_log_identity"`

//go:embed choice.sql
var choiceQuery string

// triggerBody is a format string for logged_values. It runs for every update, so it qualifies each name instead of setting search_path.
// It also reports an update that keeps the identity. Otherwise neither a client's own message nor a disabled trigger would be noticed.
const triggerBody = `DECLARE
    message_lsn pg_catalog.pg_lsn := pg_catalog.pg_logical_emit_message(
        true, '` + change.IdentityMessagePrefix + `', pg_catalog.record_send(ROW(TG_RELID, %s)));
BEGIN
    IF TG_OP OPERATOR(pg_catalog.=) 'DELETE' THEN
        RETURN OLD;
    END IF;
    RETURN NEW;
END`

func formatFunction(table *change.Table) string {
	return "pgrekey.log_identity_" + sqltext.DigestName(table.QuotedName) + "()"
}

// formatChoiceBlock returns a DO statement that runs body with the result of choiceQuery in the variable chosen.
func formatChoiceBlock(table *change.Table, body string) string {
	return "DO " + sqltext.QuoteLiteral(fmt.Sprintf(
		"DECLARE quoted_name text := %s; chosen record; BEGIN EXECUTE %s INTO chosen USING quoted_name, %s, %s; %s END",
		sqltext.QuoteLiteral(table.QuotedName), sqltext.QuoteLiteral(choiceQuery),
		sqltext.FormatTextArray(table.ListIdentityNames()), sqltext.FormatTextArray(table.PrimaryKey), body))
}

// FormatInstallation returns the administrator's idempotent statements that prepare table for its publication.
func FormatInstallation(table *change.Table) string {
	function := formatFunction(table)
	// The function is a definer, because the writer can lack the privilege for pg_logical_emit_message.
	preparation := fmt.Sprintf(`
		IF chosen.new_clause IS NOT NULL THEN
			INSERT INTO pgrekey.original_identity VALUES (quoted_name, chosen.original_clause) ON CONFLICT DO NOTHING;
		END IF;
		IF chosen.logged_values IS NOT NULL THEN
			EXECUTE format('CREATE OR REPLACE FUNCTION %[1]s RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER %%s AS %%L',
				CASE WHEN chosen.can_contain_text THEN 'SET client_encoding = UTF8' END, format(%[2]s, chosen.logged_values));
			REVOKE EXECUTE ON FUNCTION %[1]s FROM PUBLIC;
			EXECUTE %[3]s;
		END IF;`, function, sqltext.QuoteLiteral(triggerBody), sqltext.QuoteLiteral(postgres.FormatDefinerChange(function)))
	// ALWAYS includes the sessions that have session_replication_role = replica.
	tableDDL := fmt.Sprintf(`
		IF chosen.new_clause IS NOT NULL THEN
			EXECUTE format('ALTER TABLE %%s REPLICA IDENTITY %%s', quoted_name, chosen.new_clause);
		END IF;
		IF chosen.logged_values IS NOT NULL THEN
			EXECUTE format('CREATE OR REPLACE TRIGGER %[1]s BEFORE UPDATE OR DELETE ON %%1$s FOR EACH ROW EXECUTE FUNCTION %[2]s;
				ALTER TABLE %%1$s ENABLE ALWAYS TRIGGER %[1]s', quoted_name);
		END IF;`, triggerName, function)
	return formatChoiceBlock(table, preparation) + ";\n" + postgres.FormatTableDDL(table.QuotedName, formatChoiceBlock(table, tableDDL))
}

// FormatTriggerRemoval returns the administrator's statement that drops the trigger of table, if it has one.
func FormatTriggerRemoval(table *change.Table) string {
	return "DROP FUNCTION IF EXISTS " + formatFunction(table) + " CASCADE"
}
