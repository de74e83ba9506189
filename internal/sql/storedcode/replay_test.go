package storedcode_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/sql/storedcode"
)

func TestCheckReplayable_AcceptsOnlyTheAllowList(t *testing.T) {
	t.Parallel()
	conn := postgrestest.StartServer(t).Connect(t)
	const (
		after    = "AFTER UPDATE ON currencies FOR EACH ROW"
		before   = "BEFORE UPDATE ON currencies FOR EACH ROW"
		copyRate = "UPDATE invoices SET total = NEW.rate"
	)
	for _, test := range []struct{ firing, statements, expected string }{
		{after + " WHEN (NEW.rate <> OLD.rate)", copyRate + " FROM countries WHERE code = current_setting('app.country')", ""},
		{after, "UPDATE lines SET changed_at = now(); PERFORM pg_notify('rates', NEW.code)", ""},
		{before, "ASSERT NOT EXISTS (SELECT FROM invoices WHERE currency = OLD.code)", ""},
		{before, "NEW.rate := random(); DELETE FROM countries", ""},
		{before, copyRate, "is not a trigger AFTER"},
		{"AFTER UPDATE ON currencies", "DELETE FROM totals", "is not a trigger AFTER"},
		{"AFTER UPDATE ON currencies REFERENCING NEW TABLE AS changed FOR EACH ROW", copyRate, "has a transition table"},
		{after, "BEGIN " + copyRate + "; EXCEPTION WHEN OTHERS THEN NULL; END", "has an exception handler"},
		{after, copyRate + " * random()", "calls random"},
		{after + " WHEN (random() < 0.5)", copyRate, "calls random"},
		{after + " WHEN (NOT 1 <= pg_trigger_depth())", copyRate, "calls pg_trigger_depth"},
		{after, copyRate + " FROM pg_class", "uses relation pg_class"},
		{after, "SET LOCAL app.rate = 1;" + copyRate, "can depend on a setting"},
		{after, copyRate + "; DELETE FROM countries", `also deletes from table "public"."countries"`},
		{after, "INSERT INTO countries SELECT currency FROM invoices", `also inserts into table "public"."countries"`},
		{after, copyRate + " / (SELECT sum(rate) FROM currencies)", "while the statement changes that table"},
		{after, "EXECUTE 'DELETE FROM ' || NEW.code", "runs dynamic SQL"},
	} {
		tables, definitions := loadSchema(t, conn, formatTrigger(test.firing, "BEGIN "+test.statements+"; RETURN NEW; END"))
		code := storedcode.NewAnalyzer(tables, definitions).Summarize(definitions.ImplicitCode[0])
		err := storedcode.CheckReplayable(code, &storedcode.ReplayedWrite{
			ChangedTables: []string{code.Code.Table}, ReferenceCode: []*storedcode.Summary{code},
			IsVolatileBuiltin: func(name string) bool { return name == "random" },
		})
		if test.expected == "" {
			assert.NoError(t, err, test)
		} else {
			assert.ErrorContains(t, err, test.expected, test)
		}
	}
}

func TestSummary_IsIdempotent(t *testing.T) {
	t.Parallel()
	conn := postgrestest.StartServer(t).Connect(t)
	for statement, expected := range map[string]bool{
		"NEW.changed_at := now()":             true,
		"ASSERT NEW.amount > 0":               true,
		"NEW.amount := OLD.amount + 1":        false,
		"NEW.amount := (OLD).amount + 1":      false,
		"INSERT INTO history VALUES (NEW.id)": false,
	} {
		tables, definitions := loadSchema(t, conn, formatTrigger(beforeRow, "BEGIN "+statement+"; RETURN NEW; END"))
		assert.Equal(t, expected, storedcode.NewAnalyzer(tables, definitions).Summarize(definitions.ImplicitCode[0]).IsIdempotent(), statement)
	}
}
