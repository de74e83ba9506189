package storedcode_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/sql/storedcode"
)

const (
	newKey        = "tenant_id = NEW.tenant_id AND account_id = NEW.account_id"
	invoiceKey    = "i.tenant_id = NEW.tenant_id AND i.account_id = NEW.account_id"
	equalKeys     = "l.tenant_id = i.tenant_id AND l.account_id = i.account_id"
	useScalars    = "DELETE FROM totals WHERE tenant_id = t AND account_id = a;"
	useRecord     = "DELETE FROM totals WHERE tenant_id = r.tenant_id AND account_id = r.account_id;"
	clearTotals   = "CREATE FUNCTION clear(t bigint, a text) RETURNS void LANGUAGE plpgsql AS 'BEGIN " + useScalars + " END';"
	oldKey        = "tenant_id = OLD.tenant_id AND account_id = OLD.account_id"
	useDocument   = "INSERT INTO history (tenant_id, account_id) VALUES ((j ->> 'tenant_id')::bigint, j ->> 'account_id');"
	otherInvoices = "CREATE SCHEMA other; CREATE TABLE other.invoices (operation text, LIKE invoices);"
	beforeRow     = "BEFORE INSERT OR UPDATE ON lines FOR EACH ROW"
	afterInsert   = "AFTER INSERT ON lines REFERENCING NEW TABLE AS added FOR EACH STATEMENT"

	uncompared = "without comparing the whole new key"
	uncopied   = "without the unmodified new key"
)

func formatRowTrigger(declarations, statements string) string {
	return formatTrigger("AFTER INSERT OR UPDATE OR DELETE ON lines FOR EACH ROW", "DECLARE "+declarations+" BEGIN "+statements+" RETURN NULL; END")
}

func formatStatement(statement string) string { return formatRowTrigger("", statement+";") }

func getNewKey(table *catalog.Table) []string {
	if table.Name == "tenants" {
		return []string{"id"}
	}
	return []string{"tenant_id", "account_id"}
}

func TestFindUnprovedCode_Proves(t *testing.T) {
	t.Parallel()
	conn := postgrestest.StartServer(t).Connect(t)
	for name, script := range map[string]string{
		"updated_at":       formatTrigger(beforeRow, "BEGIN NEW.changed_at = now(); RETURN NEW; END"),
		"built-in trigger": "CREATE TRIGGER tested BEFORE UPDATE ON lines FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()",
		"reference read":   formatStatement("PERFORM FROM currencies, pg_class"),
		"audit insert": formatStatement(
			"INSERT INTO history (account_id, tenant_id) VALUES (NEW.account_id, NEW.tenant_id), (OLD.account_id, OLD.tenant_id)"),
		"audit of NEW.*":     formatStatement("INSERT INTO history SELECT TG_OP, NEW.*; INSERT INTO history VALUES (TG_OP, (OLD).*)"),
		"insert of a prefix": formatStatement("INSERT INTO tenants VALUES (NEW.tenant_id)"),
		"totals": formatStatement("UPDATE invoices i SET total = (SELECT sum(amount) FROM lines l WHERE " + equalKeys + ") " +
			"WHERE (id = NEW.invoice_id) AND (" + newKey + ")"),
		"row comparison": formatStatement("DELETE FROM totals WHERE (NEW.tenant_id, NEW.account_id::text) = (tenant_id, account_id)"),
		"old or new": formatStatement(
			"DELETE FROM totals WHERE (tenant_id, account_id) IN ((NEW.tenant_id, NEW.account_id), (OLD.tenant_id, OLD.account_id))"),
		"upsert": formatStatement("INSERT INTO totals VALUES (NEW.tenant_id, NEW.account_id, 1) " +
			"ON CONFLICT (tenant_id, account_id) DO UPDATE SET total = totals.total + excluded.total"),
		"merge": formatStatement("MERGE INTO totals USING (SELECT 1 AS one) s ON " + newKey +
			" WHEN MATCHED THEN UPDATE SET total = 1 WHEN NOT MATCHED THEN INSERT VALUES (NEW.tenant_id, NEW.account_id)"),
		"left join":  formatStatement("PERFORM FROM invoices i LEFT JOIN lines l ON " + equalKeys + " WHERE " + invoiceKey),
		"join using": formatStatement("PERFORM FROM invoices JOIN lines USING (tenant_id, account_id) WHERE " + newKey),
		"coalesce": formatRowTrigger("t CONSTANT bigint NOT NULL := coalesce(NEW.tenant_id, OLD.tenant_id); "+
			"a lines.account_id%TYPE DEFAULT coalesce(NEW.account_id, OLD.account_id);", useScalars),
		"case": formatRowTrigger("t int8 := CASE WHEN TG_OP = 'DELETE' THEN OLD.tenant_id ELSE NEW.tenant_id END; "+
			"a text := CASE TG_OP WHEN 'DELETE' THEN OLD.account_id ELSE NEW.account_id END;", useScalars),
		"branches": formatRowTrigger("t bigint; a text;", "IF TG_OP = 'DELETE' THEN t := OLD.tenant_id; a := OLD.account_id; "+
			"ELSE t := NEW.tenant_id; a := NEW.account_id; END IF;"+useScalars),
		"record":       formatRowTrigger("r record;", "IF TG_OP = 'DELETE' THEN r := OLD; ELSE r := NEW; END IF;"+useRecord),
		"row variable": formatRowTrigger("r lines%ROWTYPE := NEW;", "r.amount := 1;"+useRecord),
		"alias":        formatRowTrigger("r ALIAS FOR new;", useRecord),
		"loop":         formatRowTrigger("r record;", "FOR r IN SELECT * FROM invoices WHERE "+newKey+" LOOP "+useRecord+" END LOOP;"),
		"select into":  formatRowTrigger("t bigint; a text;", "SELECT tenant_id, account_id INTO t, a FROM invoices WHERE "+newKey+";"+useScalars),
		"cursor": formatRowTrigger("c CURSOR FOR SELECT * FROM invoices WHERE "+newKey+"; n int; list int[];",
			`FOR r IN c LOOP RAISE NOTICE '\ %', r.id; END LOOP; GET DIAGNOSTICS n = ROW_COUNT; FOR i IN 1..2 LOOP list[i] := n; END LOOP;`),
		"arguments": clearTotals + formatStatement("PERFORM clear(OLD.tenant_id, OLD.account_id), clear(a => NEW.account_id, t => NEW.tenant_id)"),
		"SQL functions": `CREATE FUNCTION f(bigint, text DEFAULT '') RETURNS bigint
				RETURN (SELECT count(*) FROM invoices WHERE tenant_id = $1 AND account_id = $2);
			CREATE FUNCTION g(r lines) RETURNS bigint LANGUAGE sql AS 'SELECT 1; SELECT f(r.tenant_id, r.account_id); -- comment';
			CREATE FUNCTION h(t bigint, a text) RETURNS void BEGIN ATOMIC ` + useScalars + " END;" +
			formatStatement("PERFORM g(NEW), h(NEW.tenant_id, NEW.account_id)"),
		"set function": `CREATE FUNCTION f(r lines) RETURNS TABLE (n int) LANGUAGE plpgsql AS 'BEGIN r.amount := 1; ` + useRecord + ` RETURN NEXT; END';
			CREATE FUNCTION g() RETURNS SETOF int LANGUAGE plpgsql AS 'DECLARE n int; BEGIN RETURN NEXT n; RETURN QUERY SELECT 1; END';` +
			formatStatement("PERFORM FROM f(NEW), g()"),
		"transition table": formatTrigger(afterInsert, `BEGIN INSERT INTO history SELECT 'I', * FROM added;
			UPDATE totals i SET total = l.sum FROM (SELECT tenant_id, account_id, sum(amount) FROM added GROUP BY 1, 2) l
			WHERE `+equalKeys+"; RETURN NULL; END"),
		"whole-row coalesce": formatRowTrigger("r record := coalesce(NEW, OLD);", useRecord),
		"whole-row case":     formatRowTrigger("r lines;", "r := CASE WHEN TG_OP = 'DELETE' THEN OLD ELSE NEW END;"+useRecord),
		"returned coalesce":  formatTrigger(beforeRow, "BEGIN INSERT INTO history SELECT TG_OP, NEW.*; RETURN coalesce(NEW, OLD); END"),
		"audit from JSON": formatRowTrigger("new_row jsonb := to_jsonb(NEW); old_row jsonb; j jsonb;",
			"old_row := CASE WHEN TG_OP = 'INSERT' THEN NULL ELSE row_to_json(OLD)::jsonb END; j := coalesce(new_row, old_row);"+useDocument),
		"disjunction of keys": formatStatement("DELETE FROM invoices WHERE (id = NEW.invoice_id AND " + newKey + ") OR (" + oldKey + ")"),
		"IN subquery": formatTrigger(afterInsert,
			"BEGIN DELETE FROM totals WHERE (tenant_id, account_id) IN (SELECT DISTINCT tenant_id, account_id FROM added); RETURN NULL; END"),
		"EXISTS": formatTrigger(afterInsert, "BEGIN DELETE FROM totals i WHERE EXISTS (SELECT 1 FROM added l WHERE "+equalKeys+"); RETURN NULL; END"),
		"array": formatTrigger("AFTER UPDATE ON tenants FOR EACH ROW",
			"BEGIN PERFORM FROM tenants WHERE id = ANY (ARRAY[OLD.id, NEW.id]); RETURN NULL; END"),
		"tables with one name": otherInvoices + formatStatement("UPDATE invoices i SET total = "+
			"(SELECT sum(amount) FROM lines l WHERE "+equalKeys+") WHERE "+newKey),
		"before trigger": formatTrigger(beforeRow+" WHEN (NEW.amount > 0)",
			"BEGIN SELECT total INTO NEW.amount FROM totals WHERE "+newKey+"; RETURN NEW; END"),
		"rule":   "CREATE RULE tested AS ON UPDATE TO lines DO ALSO (DELETE FROM totals WHERE " + newKey + "; NOTIFY changed)",
		"policy": "CREATE POLICY tested ON lines USING (EXISTS (SELECT FROM totals t WHERE (t.tenant_id, t.account_id) = (lines.tenant_id, lines.account_id)))",
		"check":  clearTotals + "ALTER TABLE lines ADD CHECK (clear(tenant_id, account_id) IS NULL)",
	} {
		t.Run(name, func(t *testing.T) {
			tables, definitions := loadSchema(t, conn, script)
			require.Empty(t, storedcode.FindUnprovedCode(tables, definitions, getNewKey))
		})
	}
}

func TestFindUnprovedCode_Explains(t *testing.T) {
	t.Parallel()
	conn := postgrestest.StartServer(t).Connect(t)
	const countAll = "CREATE FUNCTION count_all(lines DEFAULT NULL) RETURNS bigint RETURN (SELECT count(*) FROM invoices);"
	const scalars = "t bigint := NEW.tenant_id; a text := NEW.account_id;"
	for name, test := range map[string]struct{ script, expected string }{
		"no key": {formatStatement("UPDATE invoices SET total = 1 WHERE id = NEW.invoice_id"),
			`trigger tested of "public"."lines" can meet follower rows: it updates table "public"."invoices" in function tested ` + uncompared +
				" with the unmodified one of its row. Add " + newKey + " to that WHERE clause."},
		"part of the key": {formatStatement("PERFORM FROM invoices WHERE tenant_id = NEW.tenant_id"), uncompared},
		"two rows":        {formatStatement("PERFORM FROM invoices WHERE tenant_id = NEW.tenant_id AND account_id = OLD.account_id"), uncompared},
		"other column":    {formatStatement("PERFORM FROM invoices WHERE tenant_id = NEW.id AND account_id = NEW.account_id"), uncompared},
		"disjunction":     {formatStatement("PERFORM FROM invoices WHERE " + newKey + " OR id = 1"), uncompared},
		"negation":        {formatStatement("PERFORM FROM invoices WHERE NOT (" + newKey + ")"), uncompared},
		"second table":    {formatStatement("PERFORM FROM invoices i JOIN lines l ON l.invoice_id = i.id WHERE " + invoiceKey), uncompared},
		"only a join":     {formatStatement("PERFORM FROM invoices i JOIN lines l ON " + equalKeys), uncompared},
		"lateral cycle":   {formatStatement("PERFORM FROM invoices i, LATERAL (VALUES (i.tenant_id, i.account_id)) l (tenant_id, account_id) WHERE " + equalKeys), uncompared},
		"preserved side":  {formatStatement("PERFORM FROM invoices i LEFT JOIN currencies ON " + invoiceKey), uncompared},
		"above a limit":   {formatStatement("PERFORM FROM (SELECT * FROM invoices LIMIT 1) i WHERE " + newKey), uncompared},
		"inner condition": {formatStatement("PERFORM FROM invoices i WHERE NOT EXISTS (SELECT WHERE " + invoiceKey + ")"), uncompared},
		"renamed columns": {formatStatement("PERFORM FROM invoices i (tenant_id, id) WHERE " + newKey), uncompared},
		"alias new":       {formatStatement("PERFORM FROM invoices new WHERE " + newKey), uncompared},
		"reference key":   {formatStatement("PERFORM FROM invoices i, currencies l WHERE " + equalKeys), uncompared},
		"writing CTE":     {formatStatement("WITH totals AS (DELETE FROM totals RETURNING 1) INSERT INTO countries SELECT FROM totals"), uncompared},
		"lossy variable":  {formatRowTrigger("t real := NEW.tenant_id; a text := NEW.account_id;", useScalars), uncompared},
		"lossy cast":      {formatRowTrigger("t bigint := NEW.tenant_id; a text := NEW.account_id::varchar(2);", useScalars), uncompared},
		"reassigned":      {formatRowTrigger(scalars, "t := t + 1;"+useScalars), uncompared},
		"loop variable":   {formatRowTrigger(scalars, "FOR t IN 1..2 LOOP "+useScalars+" END LOOP;"), uncompared},
		"diagnostics":     {formatRowTrigger(scalars, "GET DIAGNOSTICS t = ROW_COUNT;"+useScalars), uncompared},
		"output argument": {"CREATE PROCEDURE p(INOUT n bigint) LANGUAGE sql AS 'SELECT 1';" + formatRowTrigger(scalars, "CALL p(t);"+useScalars), uncompared},
		"assigned NEW":    {formatStatement("SELECT 1 INTO NEW.tenant_id; PERFORM FROM invoices WHERE " + newKey), uncompared},
		"assigned alias":  {formatRowTrigger("r ALIAS FOR new;", "r.tenant_id := 1; PERFORM FROM invoices WHERE "+newKey+";"), uncompared},
		"fields by index": {formatRowTrigger("r totals;", "SELECT NEW.id, NEW.account_id, NEW.tenant_id INTO r;"+useRecord), uncompared},
		"record default":  {formatRowTrigger("r record := (SELECT i FROM invoices i LIMIT 1);", ""), uncompared},
		"subscript":       {formatRowTrigger("list int[];", "list[(SELECT count(*) FROM invoices)] := 1;"), uncompared},
		"cursor":          {formatRowTrigger(scalars+"c CURSOR (t bigint) FOR SELECT FROM totals WHERE tenant_id = t AND account_id = a;", ""), uncompared},
		"second call":     {clearTotals + formatStatement("PERFORM clear(NEW.tenant_id, NEW.account_id), clear(1, NEW.account_id)"), "in function clear"},
		"attribute call":  {countAll + formatStatement("PERFORM (NEW).count_all"), "in function count_all"},
		"WHEN":            {countAll + formatTrigger(beforeRow+" WHEN (count_all() > 0)", "BEGIN RETURN NEW; END"), "in function count_all"},
		"argument default": {countAll + "CREATE FUNCTION f(n bigint DEFAULT count_all()) RETURNS bigint RETURN n;" + formatStatement("PERFORM f()"),
			"in function count_all"},
		"aggregate": {countAll + "CREATE FUNCTION f(bigint, int) RETURNS bigint RETURN count_all(); CREATE AGGREGATE g(int) (sfunc = f, stype = bigint);" +
			formatStatement("PERFORM g(1)"), "in function count_all"},
		"view":           {"CREATE VIEW v AS SELECT * FROM invoices;" + formatStatement("PERFORM FROM v"), "in view v"},
		"two schemas":    {"CREATE SCHEMA other; CREATE VIEW other.invoices AS TABLE currencies;" + formatStatement("PERFORM FROM invoices"), uncompared},
		"default key":    {formatStatement("INSERT INTO history (tenant_id) VALUES (NEW.tenant_id)"), uncopied},
		"shifted NEW.*":  {formatStatement("INSERT INTO history SELECT NEW.*"), uncopied},
		"second row":     {formatStatement("INSERT INTO totals VALUES (NEW.tenant_id, NEW.account_id), (1, NEW.account_id)"), uncopied},
		"conflict on id": {formatStatement("INSERT INTO invoices VALUES (1, NEW.tenant_id, NEW.account_id) ON CONFLICT DO NOTHING"), "index invoices_pkey"},
		"merge by source": {formatStatement("MERGE INTO totals USING invoices i ON totals.tenant_id = NEW.tenant_id AND totals.account_id = NEW.account_id AND " +
			invoiceKey + " WHEN MATCHED THEN DELETE"), `reads table "public"."invoices"`},
		"crossed disjunctions": {formatStatement("PERFORM FROM invoices WHERE (tenant_id = NEW.tenant_id OR tenant_id = OLD.tenant_id) " +
			"AND (account_id = NEW.account_id OR account_id = OLD.account_id)"), uncompared},
		"NOT IN":                       {formatStatement("PERFORM FROM invoices WHERE (tenant_id, account_id) NOT IN (SELECT NEW.tenant_id, NEW.account_id)"), uncompared},
		"ALL":                          {formatStatement("PERFORM FROM invoices WHERE (tenant_id, account_id) = ALL (SELECT NEW.tenant_id, NEW.account_id LIMIT 0)"), uncompared},
		"IN its own key":               {formatStatement("PERFORM FROM invoices WHERE (tenant_id, account_id) IN (SELECT tenant_id, account_id)"), uncompared},
		"EXISTS of an aggregate":       {formatStatement("PERFORM FROM invoices i WHERE EXISTS (SELECT count(*) WHERE " + invoiceKey + ")"), uncompared},
		"EXISTS with HAVING":           {formatStatement("PERFORM FROM invoices i WHERE EXISTS (SELECT WHERE " + invoiceKey + " HAVING true)"), uncompared},
		"changed JSON":                 {formatRowTrigger("j jsonb := to_jsonb(NEW);", "j['tenant_id'] := '1';"+useDocument), uncopied},
		"JSON of a column":             {formatRowTrigger("j jsonb;", "SELECT '{}', NEW.tenant_id, NEW.account_id INTO j;"+useDocument), uncopied},
		"choice of another row":        {formatRowTrigger("other lines; r record;", "other.tenant_id := 1; r := coalesce(NEW, other);"+useRecord), uncompared},
		"renamed tables with one name": {otherInvoices + formatStatement("PERFORM FROM invoices i (tenant_id, id) WHERE "+newKey), uncompared},
		"trigger of one partition": {"CREATE TABLE parts (LIKE lines) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF parts DEFAULT;" +
			formatTrigger("AFTER INSERT ON parts FOR EACH ROW", "BEGIN PERFORM FROM invoices; RETURN NULL; END") +
			"ALTER TABLE parts DISABLE TRIGGER tested; ALTER TABLE part ENABLE TRIGGER tested", uncompared},
		"assigned key": {formatStatement("UPDATE totals SET tenant_id = 1 WHERE " + newKey), "assigns its new key"},
		"handler":      {formatStatement("INSERT INTO history SELECT 'I', NEW.*; EXCEPTION WHEN unique_violation THEN NULL"), "exception handler"},
		"shorter key":  {formatStatement("UPDATE tenants SET total = 1 WHERE id = NEW.tenant_id"), "different lengths"},
		"dynamic SQL":  {formatStatement("EXECUTE 'SELECT 1'"), "runs dynamic SQL in function tested"},
		"query_to_xml": {formatStatement("PERFORM query_to_xml('TABLE lines', true, true, '')"), "calls query_to_xml"},
		"truncate":     {formatStatement("TRUNCATE totals"), "utility statement"},
		"other trigger": {"CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.tenant_id := 1; RETURN NEW; END';" +
			"CREATE TRIGGER assigner " + beforeRow + " EXECUTE FUNCTION f();" +
			formatTrigger(beforeRow, "BEGIN PERFORM FROM totals WHERE "+newKey+"; RETURN NEW; END"), "trigger assigner can change"},
		"reference trigger": {formatTrigger("AFTER UPDATE ON currencies FOR EACH ROW", "BEGIN DELETE FROM totals WHERE "+newKey+"; RETURN NULL; END"),
			"belongs to no sharded table"},
		"rule":     {"CREATE RULE tested AS ON DELETE TO lines DO ALSO DELETE FROM invoices WHERE id = OLD.invoice_id", "tenant_id = OLD.tenant_id"},
		"policy":   {"CREATE POLICY tested ON lines USING (invoice_id IN (SELECT id FROM invoices))", "tenant_id = lines.tenant_id"},
		"default":  {countAll + "ALTER TABLE lines ALTER id SET DEFAULT count_all()", "default of column id"},
		"operator": {countAll + "CREATE OPERATOR @@@ (rightarg = lines, function = count_all)", "belongs to no sharded table"},
	} {
		t.Run(name, func(t *testing.T) {
			tables, definitions := loadSchema(t, conn, test.script)
			unproved := storedcode.FindUnprovedCode(tables, definitions, getNewKey)
			require.Len(t, unproved, 1)
			require.Contains(t, unproved[0].String(), test.expected)
		})
	}
}
