package bootstrap_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/pgrekey/pgrekey/internal/control/bootstrap"
)

const dump = `CREATE ROLE Existing;
ALTER TABLE public.café OWNER TO "Billing ""Team""";
ALTER FUNCTION public.f(a integer) OWNER TO existing;
GRANT SELECT ON TABLE public.café TO reporting WITH GRANT OPTION;
GRANT USAGE ON SCHEMA public TO PUBLIC;
REVOKE ALL ON SCHEMA public FROM reporting;
ALTER DEFAULT PRIVILEGES FOR ROLE migrator GRANT SELECT ON TABLES TO auditor;
`

func TestParseScript(t *testing.T) {
	t.Parallel()
	withCRLF := strings.ReplaceAll(dump, "\n", "\r\n")
	inUTF16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(withCRLF)
	require.NoError(t, err)
	for _, content := range []string{dump, withCRLF, "\uFEFF" + dump, inUTF16} {
		script, err := bootstrap.ParseScript([]byte(content))
		require.NoError(t, err)
		require.Equal(t, &bootstrap.Script{SQL: dump, Roles: []string{`Billing "Team"`, "auditor", "migrator", "reporting"}}, script)
	}
}

func TestParseScript_NamesCause(t *testing.T) {
	t.Parallel()
	for content, expected := range map[string]string{
		"":                 "has no statement",
		"PGDMP\x01\x10":    "pg_restore",
		"\x1f\x8b\x08\x00": "uncompressed",
		"CREATE DATABASE shop;\n\\connect shop\n": "without --create",
	} {
		_, err := bootstrap.ParseScript([]byte(content))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseScript(f *testing.F) {
	f.Add([]byte(dump))
	f.Add([]byte("\xff\xfeA\x00"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if script, err := bootstrap.ParseScript(content); err == nil {
			require.NotContains(t, script.SQL, "\x00")
			require.NotContains(t, script.Roles, "")
		}
	})
}

func TestParseScript_RefusesOnlyValuesWithAnAmbiguousLineBreak(t *testing.T) {
	t.Parallel()
	const function = "CREATE FUNCTION f() RETURNS text LANGUAGE plpgsql AS "
	for sql, expectedError := range map[string]string{
		"-- it's\n/* a\n' */ COMMENT ON TABLE t IS 'a\nb';\n":                      "",
		"COPY \"T\" FROM stdin;\nit's\n\"\n\\.\nSELECT 'a',\nE'\\'',\n'b';\n":      "",
		function + "$_$\nBEGIN -- it's\nRAISE 'a\nb';\nEXECUTE 'a\nb'; END $_$;\n": "",
		function + "'BEGIN\nq := ''SELECT 1\nFROM t'';\nRETURN ''a''; END';\n":     "",
		"DO $$\nBEGIN END\n$$;\n":                         "",
		"SELECT 1;\nINSERT INTO t VALUES ('a\nb');\n":     "on line 2",
		"CREATE TABLE t (a text DEFAULT $x$a\nb$x$);\n":   "on line 1",
		function + "$$\nBEGIN\nRETURN 'a\nb'; END $$;\n":  "on line 3",
		"COPY t FROM stdin CSV;\n1\n\"a\nb\"\n\\.\n":      "on line 3",
		"COPY t FROM stdin;\nit's\n\\.\nSELECT 'a\nb';\n": "on line 4",
	} {
		script, err := bootstrap.ParseScript([]byte(strings.ReplaceAll(sql, "\n", "\r\n")))
		if expectedError != "" {
			require.ErrorContains(t, err, expectedError, sql)
			script, err = bootstrap.ParseScript([]byte(sql))
		}
		require.NoError(t, err, sql)
		require.Equal(t, sql, script.SQL)
	}
}
