package fence

import (
	_ "embed" // Required by go:embed.
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/change"
)

//go:embed value.sql
var valueSQL string

// textTriggerName sorts after the name of every other BEFORE trigger of its table, which the plan checks.
const textTriggerName = `"~pgrekey_log_text_values"`

// formatTextTrigger returns the statements that replace the trigger which writes each change.TextMessage of table during a move,
// and refuses the values that the other layout could not store.
func (i *installer) formatTextTrigger(table *catalog.Table) string {
	name := table.FormatName()
	function := "pgrekey.log_text_values_" + sqltext.DigestName(name) + "()"
	identity := table.ListIdentityColumns(i.listKeys(name)...)
	var inputChecks, oldTexts, newTexts []string
	for columnIndex, column := range table.ListStoredColumns() {
		inputChecks = append(inputChecks, i.formatVersionChecks(&column)...)
		if !column.UsesTextFormat {
			continue
		}
		inputChecks = append(inputChecks, formatInputCheck(&column))
		newTexts = append(newTexts, formatColumnText(&column, columnIndex, "NEW."))
		if slices.Contains(identity, column.Name) {
			oldTexts = append(oldTexts, formatColumnText(&column, columnIndex, "OLD."))
		}
	}
	if i.rangeLayout == nil || inputChecks == nil {
		return "DROP FUNCTION IF EXISTS " + function + " CASCADE"
	}
	statements := inputChecks
	if newTexts != nil {
		statements = append(statements, fmt.Sprintf(`message_lsn := pg_logical_emit_message(true, '%s',
        json_build_object('relation', TG_RELID::bigint, 'old', json_build_array(%s), 'new', json_build_array(%s))::text);`,
			change.TextMessagePrefix, strings.Join(oldTexts, ", "), strings.Join(newTexts, ", ")))
	}
	body := fmt.Sprintf(`
DECLARE
    message_lsn pg_lsn;
BEGIN
    %s
    IF TG_OP = 'DELETE' THEN
        RETURN OLD;
    END IF;
    RETURN NEW;
END`, strings.Join(statements, "\n    "))
	return fmt.Sprintf(`CREATE OR REPLACE FUNCTION %s RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp
		SET TimeZone = 'UTC' SET lc_monetary = 'C' SET xmloption = content SET array_nulls = on SET client_min_messages = error AS %s;
		CREATE OR REPLACE TRIGGER %s BEFORE INSERT OR UPDATE OR DELETE ON %s FOR EACH ROW EXECUTE FUNCTION %[1]s`,
		function, sqltext.QuoteLiteral(body), textTriggerName, name) + ";" +
		formatMovedRowTrigger(table, textTriggerName, "BEFORE", function) + ";" +
		formatReplicaTrigger(table, textTriggerName, true, "BEFORE INSERT OR UPDATE OR DELETE", "ROW", function)
}

// formatColumnText returns the SQL for a change.ColumnText. xml_send alters only the start of a document, so the rest is not logged twice.
func formatColumnText(column *catalog.Column, columnIndex int, qualifier string) string {
	text := column.FormatExactValue(qualifier + sqltext.QuoteIdentifier(column.Name))
	prefix, suffixLength := text, "0"
	if column.IsXML() {
		prefix = fmt.Sprintf("left(%s, strpos(%[1]s, '?>') + 2)", text)
		suffixLength = fmt.Sprintf("octet_length(%s) - octet_length(%s)", text, prefix)
	}
	return fmt.Sprintf("json_build_object('column', %d, 'prefix', %s, 'suffix', %s)", columnIndex, prefix, suffixLength)
}

// formatInputCheck returns the PL/pgSQL that refuses a new value which no other shard could store.
// Functions such as xmlelement can return a value that the type's own input function refuses.
func formatInputCheck(column *catalog.Column) string {
	name := sqltext.QuoteIdentifier(column.Name)
	return fmt.Sprintf(`IF %s IS DISTINCT FROM %s THEN
        BEGIN
            PERFORM %[1]s::%[3]s;
        EXCEPTION WHEN data_exception OR syntax_error THEN
            PERFORM pgrekey.raise_refusal('0A000', pg_catalog.format(
                'a move cannot copy the new value of column "%%s" of table %%s, which is not valid input for its type: %%s',
                %[4]s, TG_RELID::regclass, SQLERRM));
        END;
    END IF;`, column.FormatExactValue("NEW."+name), column.FormatExactValue("OLD."+name),
		column.GetBaseTypeName(), sqltext.QuoteLiteral(column.Name))
}

// laterValues has the values that a major version has added to a type. textPattern is a POSIX expression for their text.
var laterValues = []struct {
	majorVersion int
	typePattern  *regexp.Regexp
	textPattern  string
}{
	{16, regexp.MustCompile(`\.(ltree|lquery|ltxtquery)(\[\])?$`), `-|[[:alnum:]_]{255}[[:alnum:]_]`},
	{17, regexp.MustCompile(`^(pg_catalog\.)?interval\b[^.]*$`), `infinity`},
}

// formatVersionChecks returns the PL/pgSQL with which a new shard refuses the values of column that the old shards' version lacks.
func (i *installer) formatVersionChecks(column *catalog.Column) (checks []string) {
	move := i.shardMap.Move
	if move == nil || move.EarlierMajorVersion == 0 || !move.Target.HasShard(i.shard) {
		return nil
	}
	for _, later := range laterValues {
		if move.EarlierMajorVersion < later.majorVersion && later.typePattern.MatchString(column.GetBaseTypeName()) {
			checks = append(checks, fmt.Sprintf(`IF pg_catalog.format('%%s', NEW.%s) ~ '%s' THEN
        PERFORM pgrekey.raise_refusal('0A000', pg_catalog.format(
            'a move cannot copy the new value of column "%%s" of table %%s, which PostgreSQL %d on the old shards lacks', %s, TG_RELID::regclass));
    END IF;`, sqltext.QuoteIdentifier(column.Name), later.textPattern, move.EarlierMajorVersion, sqltext.QuoteLiteral(column.Name)))
		}
	}
	return checks
}
