package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_ReferenceCopiesRepeatTheLeadersTriggerResults(t *testing.T) {
	t.Parallel()
	const (
		refused     = "refused"
		appendSum   = "UPDATE logs SET entry = entry || NEW.id || ':' || (SELECT sum(price) FROM %[1]s) || ' '"
		appendValue = "UPDATE logs SET entry = entry || value"
		addVersion  = "INSERT INTO versions VALUES (DEFAULT, '%[1]s')"
		addOnce     = "BEGIN INSERT INTO versions VALUES (-1); UPDATE logs SET entry = 'x'; EXCEPTION WHEN unique_violation THEN NULL; END"
		countOwn    = "SELECT count(*) INTO value FROM versions WHERE name = '%[1]s'"
		updateOne   = "UPDATE %s SET price = 7 WHERE id = 1"
	)
	scenarios := []struct{ timing, body, sql, expected string }{
		{"AFTER", appendSum, "UPDATE %s SET price = price * 10", "1:30 2:30 "},
		{"AFTER", appendSum, "UPDATE %s SET id = id - 1, price = price + 1", "0:5 1:5 "},
		{"AFTER", appendSum, "INSERT INTO %s VALUES (4, 4), (2, 20), (3, 3) ON CONFLICT (id) DO UPDATE SET price = excluded.price", "4:28 2:28 3:28 "},
		{"AFTER", appendSum, "INSERT INTO %s VALUES (2, 0), (1, 0) ON CONFLICT (id) DO UPDATE SET price = 0", "2:0 1:0 "},
		{"AFTER", addVersion + ";" + appendSum, "UPDATE %s SET price = 0", "1:0 2:0 "},
		{"AFTER", "EXECUTE 'SELECT sum(price) FROM public.%[1]s' INTO value;" + appendValue, "UPDATE %s SET price = price * 10", "3030"},
		{"BEFORE", appendSum, "UPDATE %s SET price = price * 10", "1:3 2:12 "},
		{"AFTER", addVersion + " RETURNING id INTO value;" + appendValue, updateOne, refused},
		{"AFTER", addVersion + " RETURNING id INTO value; UPDATE logs SET entry = NEW.price", updateOne, "7"},
		{"AFTER", addVersion + "; IF NOT FOUND THEN RETURN NULL; END IF; UPDATE logs SET entry = 'x'", updateOne, refused},
		{"AFTER", addVersion + "; IF NOT FOUND THEN value := 1; END IF; UPDATE logs SET entry = 'x'", updateOne, "x"},
		{"AFTER", addVersion + "; GET DIAGNOSTICS value = ROW_COUNT;" + appendValue, updateOne, refused},
		{"AFTER", addVersion + ";" + countOwn + ";" + appendValue, updateOne, refused},
		{"AFTER", countOwn + ";" + addVersion + ";" + appendValue, updateOne, "0"},
		{"AFTER", countOwn + ";" + addVersion + ";" + appendValue, "UPDATE %s SET price = 0", refused},
		{"BEFORE", addVersion + ";" + countOwn + ";" + appendValue, updateOne, "1"},
		{"BEFORE", countOwn + ";" + addVersion + ";" + appendValue, updateOne, refused},
		{"AFTER", addVersion + "; value := currval('versions_id_seq');" + appendValue, updateOne, refused},
		{"AFTER", addOnce, updateOne, "x"},
		{"AFTER", addOnce, updateOne, refused},
		{"AFTER", "value := gen_random_uuid();" + appendValue, updateOne, refused},
		{"AFTER", "UPDATE logs SET entry = (SELECT gen_random_uuid())", updateOne, refused},
		{"AFTER", "UPDATE logs SET entry = length(gen_random_uuid()::text)", updateOne, "36"},
		{"AFTER", "FOR item IN SELECT * FROM logs LOOP value := length(gen_random_uuid()::text);" + appendValue + "; END LOOP", updateOne, "36"},
		{"BEFORE", "NEW.token := gen_random_uuid(); UPDATE logs SET entry = NEW.token", updateOne, refused},
		{"BEFORE", "NEW.token := gen_random_uuid(); UPDATE logs SET entry = NEW.price", updateOne, "7"},
		{"BEFORE", "NEW.token := coalesce(NEW.token, gen_random_uuid()); UPDATE logs SET entry = length(NEW.token::text)",
			"INSERT INTO %s VALUES (3, 3)", "36"},
		{"BEFORE", "NEW.price := NEW.price * 2; UPDATE logs SET entry = NEW.price", updateOne, refused},
	}
	var schemaSQL strings.Builder
	schemaSQL.WriteString(`CREATE TABLE logs (customer_id bigint, tenant_id bigint, entry text);
		CREATE TABLE versions (id serial PRIMARY KEY, name text);`)
	names := []string{"versions"}
	for index, scenario := range scenarios {
		names = append(names, fmt.Sprint("plans", index))
		fmt.Fprintf(&schemaSQL, `CREATE TABLE %[1]s (id integer PRIMARY KEY, price integer, token uuid); INSERT INTO %[1]s VALUES (1, 1), (2, 2);
			CREATE FUNCTION write_%[1]s() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE value text; item record;
				BEGIN `+scenario.body+`; RETURN NEW; END $$;
			CREATE TRIGGER write_log `+scenario.timing+` INSERT OR UPDATE ON %[1]s FOR EACH ROW EXECUTE FUNCTION write_%[1]s();`, names[index+1])
	}
	c := startClusterWithSchema(t, 2, 0, router.Options{}, schemaSQL.String(), names...)
	conn := c.openConnection()
	for index, scenario := range scenarios {
		executeSQL(t, conn, "DELETE FROM logs")
		sql := fmt.Sprintf(scenario.sql, names[index+1])
		if scenario.expected == refused {
			requireCode(t, "0A000", tryExecute(t, conn, sql))
			continue
		}
		executeSQL(t, conn, "INSERT INTO logs VALUES ($1, 1, ''), ($2, 1, '')", c.findCustomer(0), c.findCustomer(1))
		require.NoError(t, tryExecute(t, conn, sql), scenario)
		assert.Equal(t, []string{scenario.expected, scenario.expected}, queryColumn[string](t, conn, "SELECT entry FROM logs"), scenario)
	}
}

func TestRun_ReferenceTriggerIsRefusedOnlyForDifferentReads(t *testing.T) {
	t.Parallel()
	const (
		refused      = "refused"
		setTime      = "IF pg_trigger_depth() > 1 THEN RETURN NEW; END IF; UPDATE rates SET updated_at = now() WHERE id = NEW.id;"
		updateOne    = "UPDATE rates SET price = 7 WHERE id = 1"
		appendPrice  = "UPDATE logs SET entry = entry || NEW.price"
		limitPrice   = "NEW.price := least(NEW.price, 5)"
		assignTime   = "NEW.updated_at := clock_timestamp();"
		setPrice     = "UPDATE logs SET entry = NEW.price"
		ifExcessive  = "IF NEW.price > 5 THEN UPDATE rates SET price = 5 WHERE id = NEW.id;"
		setName      = "UPDATE rates SET name = '' WHERE id = NEW.id AND name <> '';"
		duplicateID  = "BEGIN UPDATE rates SET id = 2 WHERE id = NEW.id;"
		settingGuard = "IF current_setting('app.nested', true) = 'on' THEN RETURN NEW; END IF; PERFORM set_config('app.nested', 'on', true);" +
			setName + "PERFORM set_config('app.nested', '', true);"
		ifChanged    = "IF NEW IS DISTINCT FROM OLD THEN "
		setOwnPrice  = setPrice + " WHERE tenant_id = NEW.id;"
		setNextPrice = "UPDATE rates SET price = NEW.price + 1 WHERE id = NEW.id + 1;"
		handledWrite = duplicateID + setPrice + "; EXCEPTION WHEN OTHERS THEN NULL; END;"
	)
	scenarios := []struct{ timing, body, sql, expected string }{
		{"AFTER", setTime + "UPDATE logs SET entry = r.price, updated_at = now() FROM rates r WHERE r.id = NEW.id", updateOne, "7"},
		{"AFTER", setTime + "SELECT sum(price) INTO value FROM rates; UPDATE logs SET entry = value", "UPDATE rates SET price = 7", "14"},
		{"AFTER", setTime + "UPDATE logs SET entry = r.updated_at FROM rates r WHERE r.id = NEW.id", updateOne, refused},
		{"AFTER", setTime + "UPDATE logs SET entry = to_json(r) FROM rates r WHERE r.id = NEW.id", updateOne, refused},
		{"AFTER", setTime + "UPDATE logs SET entry = to_json(r.*) FROM rates r WHERE r.id = NEW.id", updateOne, refused},
		{"AFTER", setTime + appendPrice, updateOne, "7"},
		{"AFTER", setTime + appendPrice + " || (SELECT sum(price) FROM rates)", "UPDATE rates SET price = 7", "714714"},
		{"AFTER WHEN (pg_trigger_depth() = 0)", "UPDATE rates SET price = 0 WHERE id <> NEW.id;" + appendPrice, updateOne, "7"},
		{"AFTER", appendPrice + " || pg_trigger_depth(); UPDATE rates SET price = price + 1 WHERE id = 1 AND price < 9", updateOne, "718293"},
		{"AFTER", ifExcessive + "END IF;" + setPrice, updateOne, refused},
		{"AFTER", ifExcessive + "END IF;" + setPrice, "UPDATE rates SET price = 4", "4"},
		{"AFTER", ifExcessive + "RETURN NEW; END IF;" + setPrice, updateOne, "5"},
		{"AFTER", ifExcessive + "ELSE " + setPrice + "; END IF", updateOne, "5"},
		{"AFTER", ifExcessive + "END IF; UPDATE logs SET updated_at = updated_at + NEW.price * interval '1 s'", updateOne, ""},
		{"AFTER", setPrice + ";" + ifExcessive + "END IF", updateOne, "5"},
		{"AFTER", setPrice + ";" + ifExcessive + "END IF", "UPDATE rates SET price = 10 - 3 * id", refused},
		{"AFTER", setOwnPrice + ifExcessive + "END IF", "UPDATE rates SET price = 7", "5"},
		{"AFTER", ifExcessive + "END IF;" + setOwnPrice + "NULL", updateOne, refused},
		{"AFTER", setNextPrice + setOwnPrice + "NULL", updateOne, "7"},
		{"AFTER", setNextPrice + setPrice + " WHERE tenant_id = NEW.id OR true", updateOne, refused},
		{"AFTER", setNextPrice + "NEW.id := 1;" + setOwnPrice + "NULL", updateOne, refused},
		{"AFTER", "IF NEW.name <> OLD.name THEN " + handledWrite + "END IF;" + setPrice, updateOne, "7"},
		{"AFTER", "IF NEW.price <> OLD.price THEN " + handledWrite + "END IF", updateOne, refused},
		{"AFTER", "IF NEW.name <> OLD.name THEN NULL; ELSE " + handledWrite + "END IF", updateOne, refused},
		{"AFTER", "IF NEW.name <> OLD.name THEN NULL; END IF;" + handledWrite + "NULL", updateOne, refused},
		{"AFTER", setName + setPrice, updateOne, "7"},
		{"AFTER WHEN (NEW.price <> OLD.price)", setName + appendPrice + " || NEW.version", updateOne, "71"},
		{"AFTER", settingGuard + appendPrice, updateOne, refused},
		{"AFTER", settingGuard + setPrice, updateOne, "7"},
		{"AFTER", duplicateID + setPrice + "; EXCEPTION WHEN OTHERS THEN NULL; END", updateOne, refused},
		{"AFTER WHEN (NEW.name <> OLD.name)", duplicateID + setPrice + "; EXCEPTION WHEN OTHERS THEN NULL; END", updateOne, ""},
		{"AFTER", "BEGIN " + setName + setPrice + "; EXCEPTION WHEN no_data_found THEN NULL; END", updateOne, "7"},
		{"AFTER", duplicateID + "EXCEPTION WHEN unique_violation THEN value := 1; END; UPDATE logs SET entry = value", updateOne, refused},
		{"AFTER", duplicateID + "EXCEPTION WHEN OTHERS THEN NULL; END;" + setPrice, updateOne, "7"},
		{"AFTER", "BEGIN " + setTime + setPrice + "; EXCEPTION WHEN OTHERS THEN NULL; END", updateOne, "7"},
		{"AFTER", "BEGIN " + setName + setPrice + "; EXCEPTION WHEN OTHERS THEN RAISE; END", updateOne, "7"},
		{"AFTER", "BEGIN SELECT id INTO STRICT value FROM rates WHERE price = 2;" + appendPrice + "; EXCEPTION WHEN no_data_found THEN NULL; END",
			"UPDATE rates SET price = 7", ""},
		{"AFTER", "PERFORM set_config('app.a', random()::text, true); UPDATE logs SET entry = current_setting('app.a')", updateOne, refused},
		{"AFTER", "PERFORM set_config('app.a', NEW.price::text, true); UPDATE logs SET entry = current_setting('app.a')", updateOne, "7"},
		{"AFTER", setTime + "IF NOT FOUND THEN RAISE 'no rate %', NEW.id USING ERRCODE = '23503'; END IF;" + setPrice, updateOne, refused},
		{"AFTER", setTime + "ASSERT FOUND;" + setPrice, updateOne, refused},
		{"AFTER", strings.TrimSuffix(setTime, ";") + " RETURNING id INTO STRICT value;" + setPrice, updateOne, refused},
		{"AFTER", setTime + "IF FOUND AND NEW.price < 0 THEN RAISE 'negative price'; END IF;" + setPrice, updateOne, "7"},
		{"BEFORE", appendPrice + ";" + limitPrice, updateOne, "7"},
		{"BEFORE", appendPrice + ";" + limitPrice, "UPDATE rates SET price = price + 6", "78"},
		{"BEFORE", appendPrice + ";" + limitPrice + ";" + appendPrice, updateOne, "75"},
		{"BEFORE", limitPrice + ";" + appendPrice, updateOne, "5"},
		{"BEFORE", "FOR step IN 1..2 LOOP " + appendPrice + ";" + limitPrice + "; END LOOP", updateOne, "75"},
		{"BEFORE", "IF NEW.price > 5 THEN " + limitPrice + ";" + appendPrice + "; END IF", updateOne, "5"},
		{"BEFORE WHEN (NEW.price > 5)", limitPrice + ";" + appendPrice, updateOne, "5"},
		{"BEFORE", "value := NEW.price; SELECT 5 INTO NEW.price; UPDATE logs SET entry = value", updateOne, "7"},
		{"BEFORE", appendPrice + `; NEW := json_populate_record(NEW, '{"price": 5}')`, updateOne, "7"},
		{"BEFORE", "NEW.name := NEW.price; UPDATE logs SET entry = NEW.name; NEW.name := '';" + limitPrice, updateOne, "7"},
		{"BEFORE", "NEW.name := gen_random_uuid(); UPDATE logs SET entry = NEW.name; NEW.name := ''", updateOne, refused},
		{"BEFORE", "UPDATE logs SET entry = NEW.version", "UPDATE rates SET version = 3 WHERE id = 1", "3"},
		{"BEFORE", ifChanged + assignTime + appendPrice + "; END IF", updateOne, "7"},
		{"BEFORE", ifChanged + assignTime + appendPrice + "; END IF", "UPDATE rates SET price = 2, version = 0, updated_at = NULL", "2"},
		{"BEFORE WHEN (NEW IS DISTINCT FROM OLD)", appendPrice, "UPDATE rates SET price = 2, version = 0", "2"},
		{"BEFORE", assignTime + ifChanged + appendPrice + "; END IF", "UPDATE rates SET price = 2", "22"},
		{"BEFORE", assignTime + "IF ROW(NEW.*) IS DISTINCT FROM ROW(OLD.*) THEN " + appendPrice + "; END IF", updateOne, "7"},
		{"BEFORE", assignTime + "UPDATE logs SET entry = to_json(NEW)", updateOne, refused},
	}
	var schemaSQL strings.Builder
	schemaSQL.WriteString("CREATE TABLE logs (customer_id bigint, tenant_id bigint, entry text, updated_at timestamptz);")
	var names []string
	for index, scenario := range scenarios {
		names = append(names, fmt.Sprint("rates", index))
		timing, condition, _ := strings.Cut(scenario.timing, " ")
		schemaSQL.WriteString(strings.ReplaceAll(`
			CREATE TABLE rates (id integer PRIMARY KEY, name text DEFAULT 'a",\)', price integer, updated_at timestamptz, version integer DEFAULT 0);
			INSERT INTO rates (id, price) VALUES (1, 1), (2, 2);
			CREATE FUNCTION write_rates() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE value text; BEGIN `+scenario.body+`; RETURN NEW; END $$;
			CREATE TRIGGER write_log `+timing+` UPDATE ON rates FOR EACH ROW `+condition+` EXECUTE FUNCTION write_rates();
			CREATE FUNCTION increment_rates() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.version := NEW.version + 1; RETURN NEW; END';
			CREATE TRIGGER write_version BEFORE UPDATE ON rates FOR EACH ROW EXECUTE FUNCTION increment_rates();`, "rates", names[index]))
	}
	c := startClusterWithSchema(t, 2, 0, router.Options{}, schemaSQL.String(), names...)
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO logs VALUES ($1, 1), ($2, 1)", c.findCustomer(0), c.findCustomer(1))
	for index, scenario := range scenarios {
		executeSQL(t, conn, "UPDATE logs SET entry = ''")
		err := tryExecute(t, conn, strings.ReplaceAll(scenario.sql, "rates", names[index]))
		if scenario.expected == refused {
			require.ErrorContains(t, err, "cannot repeat", scenario)
			continue
		}
		require.NoError(t, err, scenario)
		assert.Equal(t, []string{scenario.expected, scenario.expected}, queryColumn[string](t, conn, "SELECT entry FROM logs"), scenario)
	}
}

func TestRun_ReferenceTriggerKeepsExceptionAboutShardedRows(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, `CREATE TABLE logs (customer_id bigint, tenant_id bigint);
		CREATE TABLE plans (id integer PRIMARY KEY); CREATE TABLE drafts (id integer PRIMARY KEY);
		CREATE FUNCTION check_plan() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			DELETE FROM drafts; IF FOUND THEN RAISE 'plan has drafts'; END IF;
			IF EXISTS (SELECT FROM logs WHERE tenant_id = NEW.id) THEN RAISE 'plan has logs'; END IF; RETURN NULL; END $$;
		CREATE TRIGGER check_plan AFTER INSERT ON plans FOR EACH ROW EXECUTE FUNCTION check_plan()`, "plans", "drafts")
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO logs VALUES ($1, 1), ($2, 2)", c.findCustomer(0), c.findCustomer(1))
	requireCode(t, "P0001", tryExecute(t, conn, "INSERT INTO plans VALUES (1)"))
	requireCode(t, "P0001", tryExecute(t, conn, "INSERT INTO plans VALUES (2)"))
	executeSQL(t, conn, "INSERT INTO plans VALUES (3)")
}

func TestRun_ReferenceTriggersGetIncomingRowsAndDepths(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, `CREATE TABLE logs (customer_id bigint, tenant_id bigint, entry text);
		CREATE TABLE regions (id integer PRIMARY KEY); INSERT INTO regions VALUES (1), (2);
		CREATE TABLE rates (id integer PRIMARY KEY, region_id integer REFERENCES regions ON UPDATE CASCADE ON DELETE CASCADE, version integer);
		INSERT INTO rates VALUES (1, 1), (2, 1), (3, 2);
		CREATE FUNCTION log_depth() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN UPDATE logs SET entry = entry || pg_trigger_depth(); RETURN NULL; END';
		CREATE TRIGGER log_depth AFTER UPDATE OR DELETE ON rates FOR EACH ROW EXECUTE FUNCTION log_depth();
		CREATE TABLE plans (id serial PRIMARY KEY, dropped integer, "Price" integer, tags text[], doubled integer GENERATED ALWAYS AS ("Price" * 2) STORED)
			PARTITION BY RANGE (id);
		CREATE TABLE all_plans PARTITION OF plans DEFAULT; ALTER TABLE plans DROP dropped;
		CREATE FUNCTION limit_price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			UPDATE logs SET entry = concat(entry, NEW."Price", NEW.tags[1], ' '); NEW."Price" := least(NEW."Price", 5); NEW.tags[1] := 'z'; RETURN NEW; END $$;
		CREATE TRIGGER limit_price BEFORE INSERT OR UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION limit_price();
		CREATE FUNCTION log_sum() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN UPDATE logs SET entry = entry || (SELECT sum(doubled) FROM plans); RETURN NULL; END';
		CREATE TRIGGER log_sum AFTER UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION log_sum();`, "regions", "rates", "plans")
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO logs VALUES ($1, 1), ($2, 1)", c.findCustomer(0), c.findCustomer(1))
	for _, scenario := range []struct{ sql, expected string }{
		{"UPDATE regions SET id = 3 WHERE id = 1", "11"},
		{"DELETE FROM regions", "111"},
		{`INSERT INTO plans ("Price", tags) VALUES (7, '{a}'), (3, NULL)`, "7a 3 "},
		{`UPDATE plans SET "Price" = id + 7, tags = '{b}'`, "8b 9b 2020"},
	} {
		executeSQL(t, conn, "UPDATE logs SET entry = ''")
		executeSQL(t, conn, scenario.sql)
		assert.Equal(t, []string{scenario.expected, scenario.expected}, queryColumn[string](t, conn, "SELECT entry FROM logs"), scenario)
	}
}

func TestRun_ReferenceCopiesStoreRowsOfOneStatementTogether(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, `CREATE TABLE logs (customer_id bigint, tenant_id bigint, entry text);
		CREATE TABLE keyed (id integer, region text DEFAULT 'a', value integer UNIQUE, PRIMARY KEY (region, id));
		CREATE TABLE keyless (id integer, value integer);
		CREATE TABLE divided (id integer PRIMARY KEY, value integer) PARTITION BY HASH (id);
		CREATE TABLE divided0 PARTITION OF divided FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE TABLE divided1 PARTITION OF divided FOR VALUES WITH (MODULUS 2, REMAINDER 1);
		CREATE FUNCTION append_sum() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			UPDATE logs SET entry = md5(concat(entry, OLD, NEW, current_setting('enable_seqscan'),
				(SELECT sum(value) FROM keyed), (SELECT sum(value) FROM keyless), (SELECT sum(value) FROM divided)));
			RETURN NULL; END $$;
		CREATE TRIGGER append_sum AFTER INSERT OR UPDATE OR DELETE ON keyed FOR EACH ROW EXECUTE FUNCTION append_sum();
		CREATE TRIGGER append_sum AFTER INSERT OR UPDATE OR DELETE ON keyless FOR EACH ROW EXECUTE FUNCTION append_sum();
		CREATE TRIGGER append_sum AFTER INSERT OR UPDATE OR DELETE ON divided FOR EACH ROW EXECUTE FUNCTION append_sum()`,
		"keyed", "keyless", "divided")
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO logs VALUES ($1, 1, ''), ($2, 1, '')", c.findCustomer(0), c.findCustomer(1))
	for _, table := range []string{"keyed", "keyless", "divided"} {
		for _, sql := range []string{
			"INSERT INTO %s (id, value) SELECT -n, n FROM generate_series(1, 9) AS n",
			"UPDATE %s SET value = value - 1",
			"WITH deleted AS (DELETE FROM %s WHERE id < -6) UPDATE %[1]s SET value = value + 100 WHERE id > -3",
			"DELETE FROM %s",
		} {
			executeSQL(t, conn, fmt.Sprintf(sql, table))
			require.Len(t, queryColumn[string](t, conn, "SELECT DISTINCT entry FROM logs"), 1, sql, table)
		}
	}
	executeSQL(t, conn, "INSERT INTO keyless SELECT n / 2, 0 FROM generate_series(0, 252) AS n")
	requireCode(t, "0A000", tryExecute(t, conn, "UPDATE keyless SET value = 1 WHERE id = 0"))
	executeSQL(t, conn, "INSERT INTO keyed SELECT generate_series(0, 252, 2)")
	requireCode(t, "0A000", tryExecute(t, conn, "INSERT INTO keyed SELECT generate_series(0, 252) ON CONFLICT (region, id) DO UPDATE SET value = NULL"))
}

func TestRun_ReferenceTriggerKeepsGeneratedKeysUnique(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, `CREATE TABLE plans (id integer PRIMARY KEY);
		CREATE TABLE offers (id bigserial PRIMARY KEY, customer_id bigint, tenant_id bigint);
		CREATE FUNCTION renumber_offers() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE offers SET id = abs(NEW.id - id); RETURN NULL; END';
		CREATE TRIGGER renumber_offers AFTER INSERT ON plans FOR EACH ROW EXECUTE FUNCTION renumber_offers()`, "plans")
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO offers VALUES (1, $1, 1), (3, $2, 1)", c.findCustomer(0), c.findCustomer(1))
	executeSQL(t, conn, "INSERT INTO plans VALUES (4)")
	requireCode(t, "23505", tryExecute(t, conn, "INSERT INTO plans VALUES (2)"))
	require.Equal(t, []int64{3, 1}, queryColumn[int64](t, conn, "SELECT id FROM offers ORDER BY customer_id = $1 DESC", c.findCustomer(0)))
}
