package differential_test

import "strings"

// feature is one alternative for one aspect of a table group. tableGroup.expandTemplate replaces the placeholders of its fields.
type feature struct {
	name string
	// columns is added to the definition of the parent table, and sql runs after the tables exist.
	columns, sql string
	// colocatedName, unless empty, is a value of --assume-colocated. The generated statements keep that assumption.
	colocatedName string
	// isRefusable is true if a plan may refuse the table group.
	isRefusable bool
}

const (
	ownerRole, auditorRole = "maintainer", "auditor"
	rolePassword           = "differential"
	keylessGrantFeature    = "grant of columns without the new key"
	keylessViewFeature     = "view without the new key"
	partitionFeature       = "partitions"
	idForeignKeyFeature    = "foreign key without shard keys"
)

// roleSettings has the alternatives for each setting. The defaults, triggers and policies of featureAspects depend on them.
var roleSettings = [][]string{
	{"app.region = 'east'", "app.region = 'west'", `app.region = 'it''s, "quoted"'`},
	{"TimeZone = 'UTC'", "TimeZone = 'Asia/Tokyo'", "TimeZone = 'America/St_Johns'"},
	{"DateStyle = 'ISO, MDY'", "DateStyle = German", "DateStyle = 'SQL, DMY'"},
	{"IntervalStyle = postgres", "IntervalStyle = sql_standard", "IntervalStyle = iso_8601"},
	{"bytea_output = hex", "bytea_output = escape"},
	{"extra_float_digits = 1", "extra_float_digits = -14"},
	{"search_path = public", `search_path = "$user", public`},
}

const rolesSQL = `CREATE ROLE writers; CREATE ROLE maintainer; CREATE ROLE auditor BYPASSRLS IN ROLE pg_read_all_data;
	CREATE ROLE clerk IN ROLE writers; CREATE ROLE "Sales Agent" IN ROLE writers; CREATE ROLE guest NOINHERIT IN ROLE writers;
	GRANT CREATE ON SCHEMA public TO maintainer;
	SET ROLE maintainer;
	CREATE TYPE priority AS ENUM ('urgent', 'high', 'low');
	CREATE DOMAIN quantity AS integer CHECK (VALUE < 100);
	CREATE TABLE currencies (code text PRIMARY KEY, rate integer NOT NULL);
	INSERT INTO currencies VALUES ('EUR', 1), ('USD', 2), ('JPY', 3);
	GRANT SELECT ON currencies TO PUBLIC;
	RESET ROLE;`

// formatTrigger returns the DDL of the trigger name_{group} and of its function.
func formatTrigger(name, event, functionOptions, body string) string {
	return "CREATE FUNCTION " + name + "_{group}() RETURNS trigger LANGUAGE plpgsql " + functionOptions +
		" AS $$BEGIN " + body + "; END$$;\n" +
		"CREATE TRIGGER " + name + "_{group} " + event + " EXECUTE FUNCTION " + name + "_{group}();\n"
}

const (
	insertAudit       = "INSERT INTO {audit} ({keys}, id, total, operation) "
	eachParentRow     = " ON {parent} FOR EACH ROW"
	addKeyedReference = `CREATE UNIQUE INDEX ON {parent} (id, {keys});
		ALTER TABLE {child} ADD FOREIGN KEY (parent_id, {keys}) REFERENCES {parent} (id, {keys}) `
	addIDReference = `CREATE UNIQUE INDEX ON {parent} (id);
		ALTER TABLE {child} ADD CONSTRAINT reference_{group} FOREIGN KEY (parent_id) REFERENCES {parent} (id) `
	enableRowSecurity = "ALTER TABLE {parent} ENABLE ROW LEVEL SECURITY;"
	keylessViewGrant  = " GRANT SELECT ON {view} TO writers, PUBLIC"
	viewQuery         = " AS SELECT id, total, {keys} FROM {parent} WHERE total > 10 AND NOT is_deleted; GRANT SELECT ON {view} TO PUBLIC"
	rowAuditBody      = "IF TG_OP = 'DELETE' THEN " + insertAudit + "VALUES ({old keys}, OLD.id, OLD.total, TG_OP); ELSE " +
		insertAudit + "VALUES ({new keys}, NEW.id, NEW.total, TG_OP); END IF; RETURN NULL"
)

// featureAspects has the alternatives for each aspect. A table group has one of each.
var featureAspects = [][]feature{
	{
		{name: "no primary key"},
		{name: "primary key without shard keys", columns: "CONSTRAINT key_{group} PRIMARY KEY (id)"},
		{name: "primary key with the old key", columns: "CONSTRAINT key_{group} PRIMARY KEY (customer_id, id)"},
		{name: "primary key with the new key", columns: "CONSTRAINT key_{group} PRIMARY KEY (tenant_id, account_id, id)"},
		{name: "primary key with both keys", columns: "CONSTRAINT key_{group} PRIMARY KEY (id, {keys})"},
	},
	{{name: partitionFeature}, {name: "no partitions"}, {name: "no partitions"}, {name: "no partitions"}},
	{
		{name: "foreign key, cascade", sql: addKeyedReference + "ON DELETE CASCADE ON UPDATE CASCADE"},
		{name: "foreign key, restrict", sql: addKeyedReference + "ON DELETE RESTRICT"},
		{name: "foreign key, set null", sql: addKeyedReference + "ON DELETE SET NULL (parent_id) ON UPDATE CASCADE"},
		{name: "foreign key, deferred", sql: addKeyedReference + "DEFERRABLE INITIALLY DEFERRED"},
		{name: idForeignKeyFeature + ", cascade", sql: addIDReference + "ON DELETE CASCADE", colocatedName: "reference_{group}"},
		{name: idForeignKeyFeature + ", set default", sql: addIDReference + "ON DELETE SET DEFAULT", colocatedName: "reference_{group}"},
	},
	{
		{name: "serial", columns: "serial_{group} serial"},
		{name: "identity", columns: "serial_{group} bigint GENERATED ALWAYS AS IDENTITY"},
		{name: "random UUID", columns: "serial_{group} uuid DEFAULT gen_random_uuid()"},
		{name: "shared sequence", sql: `CREATE SEQUENCE numbers_{group} START 100 INCREMENT 5; GRANT USAGE ON numbers_{group} TO writers;
			ALTER TABLE {parent} ADD serial_{group} integer DEFAULT nextval('numbers_{group}');
			ALTER TABLE {child} ADD serial_{group} integer DEFAULT nextval('numbers_{group}')`},
	},
	{
		{name: "default from the role", columns: "author text DEFAULT current_user || '/' || session_user"},
		{name: "default from settings", columns: "local_text text DEFAULT to_timestamp(1e9)::text || make_interval(1, 2, 0, 3)::text"},
		{name: "default now()", columns: "time_created timestamptz DEFAULT now()"},
	},
	{
		{name: "generated column", columns: "doubled bigint GENERATED ALWAYS AS (total * 2) STORED"},
		{name: "generated column that can fail", columns: "inverse numeric GENERATED ALWAYS AS (1.0 / (total - 17)) STORED"},
		{name: "check", columns: "CHECK (total <> 13)"},
		{name: "check of the role", columns: "CHECK (total < 95 OR current_user = 'maintainer')"},
	},
	{
		{name: "no BEFORE trigger"},
		{name: "no BEFORE trigger"},
		{name: "trigger that modifies", columns: "time_updated timestamptz", sql: formatTrigger("modify", "BEFORE INSERT OR UPDATE"+eachParentRow,
			"", "NEW.time_updated = now(); NEW.total = NEW.total + (SELECT rate FROM currencies WHERE code = NEW.currency); RETURN NEW")},
		{name: "trigger that suppresses", sql: formatTrigger("suppress", "BEFORE INSERT OR UPDATE"+eachParentRow, "",
			"IF NEW.total % 3 = 0 THEN "+insertAudit+"VALUES ({new keys}, NEW.id, NEW.total, 'skip'); RETURN NULL; END IF; RETURN NEW")},
		{name: "statement trigger that raises", sql: formatTrigger("guard", "BEFORE UPDATE OR DELETE ON {parent}", "",
			"IF current_user = 'clerk' THEN RAISE 'denied' USING ERRCODE = 'U0001'; END IF; RETURN NULL")},
	},
	{
		{name: "hard delete"},
		{name: "hard delete"},
		{name: "soft delete by trigger", colocatedName: "soften_{group}", sql: formatTrigger("soften", "BEFORE DELETE"+eachParentRow, "",
			"IF OLD.is_deleted THEN RETURN OLD; END IF; UPDATE {parent} SET is_deleted = true WHERE id = OLD.id; RETURN NULL")},
		{name: "soft delete by INSTEAD rule", colocatedName: "soften_{group}", sql: `CREATE RULE soften_{group} AS ON DELETE TO {parent}
			DO INSTEAD UPDATE {parent} SET is_deleted = true WHERE id = OLD.id`},
	},
	{
		{name: "no audit"},
		{name: "audit by row trigger", sql: formatTrigger("record", "AFTER INSERT OR UPDATE OR DELETE"+eachParentRow, "", rowAuditBody)},
		{name: "audit by SECURITY DEFINER trigger", sql: formatTrigger("record", "AFTER INSERT OR UPDATE OR DELETE ON {child} FOR EACH ROW",
			"SECURITY DEFINER", rowAuditBody)},
		{name: "audit by statement trigger", sql: formatTrigger("record", "AFTER UPDATE ON {parent} REFERENCING NEW TABLE AS changed", "",
			insertAudit+"SELECT {keys}, id, total, TG_OP FROM changed; RETURN NULL")},
		{name: "audit by ALSO rule on UPDATE", sql: "CREATE RULE record_{group} AS ON UPDATE TO {parent} WHERE NEW.total <> OLD.total DO ALSO " +
			insertAudit + "VALUES ({old keys}, OLD.id, NEW.total, 'rule')"},
		{name: "audit by ALSO rule on INSERT", sql: "CREATE RULE record_{group} AS ON INSERT TO {child} DO ALSO " +
			insertAudit + "VALUES ({new keys}, NEW.id, NEW.total, 'rule')"},
		{name: "redirection by INSTEAD rule", sql: "CREATE RULE record_{group} AS ON INSERT TO {child} WHERE NEW.total > 60 DO INSTEAD " +
			insertAudit + "VALUES ({new keys}, NEW.id, NEW.total, 'rule')"},
	},
	{
		{name: "view", sql: "CREATE VIEW {view}" + viewQuery},
		{name: "view, security_invoker", sql: "CREATE VIEW {view} WITH (security_invoker)" + viewQuery},
		{name: "view, security_barrier", sql: "CREATE VIEW {view} WITH (security_barrier)" + viewQuery},
		{name: keylessViewFeature, sql: "CREATE VIEW {view} AS SELECT id, total, customer_id FROM {parent};" + keylessViewGrant},
		{name: "view of a view with a join", sql: `CREATE VIEW inner_{group} (id, total, customer_id, tenant, account) AS
			SELECT id, total * rate, {keys} FROM {parent} p LEFT JOIN currencies c ON c.code = p.currency;
			CREATE VIEW {view} (id, total, {keys}) AS SELECT * FROM inner_{group}; GRANT SELECT ON {view} TO PUBLIC`},
	},
	{
		{name: "no grant"},
		{name: keylessGrantFeature, sql: "GRANT SELECT (id, total), UPDATE (total) ON {parent}, {child} TO guest"},
		{name: "grant of SELECT", sql: "GRANT SELECT ON {parent}, {child}, {audit} TO guest"},
		{name: "grant without DELETE", sql: "GRANT SELECT, INSERT, UPDATE ON {parent}, {child}, {audit} TO guest"},
		{name: "grant of columns", sql: "GRANT SELECT (id, total, {keys}), UPDATE (total) ON {parent}, {child} TO guest"},
	},
	{
		{name: "no policy"},
		{name: "no policy"},
		{name: "policies for commands", sql: enableRowSecurity + `CREATE POLICY reading ON {parent} FOR SELECT USING (total < 85);
			CREATE POLICY inserting ON {parent} FOR INSERT WITH CHECK (true); CREATE POLICY updating ON {parent} FOR UPDATE USING (total > 30);
			CREATE POLICY deleting ON {parent} FOR DELETE USING (total > 50)`},
		{
			name: "policy on a setting",
			sql:  enableRowSecurity + "CREATE POLICY regional ON {parent} USING (region = current_setting('app.region'))",
		},
		{name: "forced policies for roles", sql: enableRowSecurity + `ALTER TABLE {parent} FORCE ROW LEVEL SECURITY;
			CREATE POLICY everyone ON {parent} USING (true) WITH CHECK (total IS DISTINCT FROM 21);
			CREATE POLICY limited ON {parent} AS RESTRICTIVE TO clerk, guest USING (total < 80)`},
	},
}

// gradualCutEdits changes the features that make a move cut all ranges at once, as its plan advises.
var gradualCutEdits = strings.NewReplacer(
	"WHERE id = OLD.id", "WHERE id = OLD.id AND tenant_id = OLD.tenant_id AND account_id = OLD.account_id",
	"TO writers, PUBLIC", "TO writers",
	"GRANT SELECT (id, total),", "GRANT SELECT (id, total, tenant_id, account_id),")

// refusableFeatures each get one additional table group.
var refusableFeatures = []feature{
	{name: "foreign key with only the old key", isRefusable: true, sql: `CREATE UNIQUE INDEX ON {parent} (id, customer_id);
		ALTER TABLE {child} ADD FOREIGN KEY (parent_id, customer_id) REFERENCES {parent} (id, customer_id) ON DELETE CASCADE`},
	{name: "trigger enabled ALWAYS", isRefusable: true, sql: formatTrigger("increment", "BEFORE INSERT ON {child} FOR EACH ROW", "",
		"NEW.total = NEW.total + 1; RETURN NEW") + "ALTER TABLE {child} ENABLE ALWAYS TRIGGER increment_{group}"},
}
