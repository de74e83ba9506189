package main

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// getErrorOutput returns what a command prints that must fail on its input.
func getErrorOutput(t *testing.T, arguments ...string) string {
	t.Helper()
	for _, name := range []string{"PGREKEY_DATA_DIR", "PGREKEY_CONFIG", "PGREKEY_ENDPOINTS"} {
		t.Setenv(name, "")
	}
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(io.Discard)
	err := root.ExecuteContext(t.Context())
	require.Error(t, err, arguments)
	return formatError(err)
}

func writeInputFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestAttachFile_ErrorNamesCauseWithoutPassword(t *testing.T) {
	for content, expected := range map[string]string{
		"roles:\n  - {name: web, password:\"SECRET\"}":                  "line 2: unknown key",
		"roles:\n  - {name: web, password: a,SECRET}":                   "line 2: unknown key",
		"roles:\n  - {name: web, password: a,SECRET: b}":                "line 2: unknown key",
		"roles:\n  - {name: web, SECRET}":                               "line 2: unknown key",
		"roles:\n  - {name: web, SECRET, SECRET}":                       "line 2: the key is already defined",
		"roles:\n  - {name: web, pasword: SECRET}":                      "line 2: field pasword not found",
		"roles:\n  - {name: web password:SECRET}":                       "line 2: the value of name contains a password",
		"roles:\n  - {name: web SECRET}":                                "role 0 lacks",
		"roles:\n  - web:SECRET":                                        "line 2: the value has the wrong type",
		"roles:\n  - name: web\n    password: *SECRET":                  "invalid alias",
		"roles:\n  - name: web\n    password: !SECRET":                  "line 3: invalid tag",
		"roles:\n  - name: web\n    password: !!int SECRET":             "invalid tag",
		"roles:\n  - name: web\n    password: {SECRET}":                 "line 3: expected a string",
		"roles:\n\t- name: web":                                         "line 2 is indented with a tab",
		"roles:\n  - name: web\n\tpassword: SECRET":                     "line 3 is indented with a tab",
		"key: id\n# caf\xe9\nroles: []":                                 "line 2 is not valid UTF-8",
		"key: id\n---\nroles: []":                                       "more than one YAML document",
		"buckets: [0, 010]":                                             "line 1: buckets is 010",
		"key:\u00a0id\nroles: []":                                       "line 1 has a no-break space",
		"```yaml\nkey: id\n```":                                         "line 1 is a Markdown code fence",
		"default_shard: 1.5":                                            "line 1: default_shard is 1.5",
		"default_shard: 1,5":                                            "line 1: expected an integer",
		"shards: SECRET":                                                "line 1: expected a list",
		"function: modulo\n  - postgres://mover:SECRET@127.0.0.1/shop":  "line 1: the value of function contains a password",
		"shards: ['postgres://mover:12/SECRET@127.0.0.1/shop']":         "percent-encoded",
		"shards: ['postgres://mover:a@SECRET@127.0.0.1/shop']":          "percent-encoded",
		"shards: ['postgres://mover:a@SECRET/b@127.0.0.1/shop']":        "percent-encoded",
		"shards: ['postgres://mover:%SECRET@127.0.0.1/shop']":           "percent-encoded",
		"shards: ['postgres://mover@127.0.0.1/shop&password=SECRET']":   "percent-encoded",
		"shards: ['host=127.0.0.1 dbname=shop;password=SECRET']":        "percent-encoded",
		"shards: ['host=127.0.0.1 dbname=shop user= password=SECRET']":  "percent-encoded",
		"shards: ['host=127.0.0.1 dbname=shop password=a SECRET port']": "percent-encoded",
	} {
		path := writeInputFile(t, content)
		output := getErrorOutput(t, "cluster", "attach", "--file", path, "--shard", "postgres://mover@127.0.0.1/shop")
		assert.Contains(t, output, expected, content)
		assert.NotContains(t, output, "SECRET", content)
	}
}

func TestFlags_ErrorNamesCauseWithoutPassword(t *testing.T) {
	const dsn = "postgres://mover:SECRET@127.0.0.1/shop" //nolint:gosec // An example.
	directory := filepath.Join(t.TempDir(), "cluster")
	for expected, arguments := range map[string][]string{
		"unknown command":               {"cluster", "attach", dsn},
		`"password=***`:                 {"cluster", "attach", "--shard", "host=127.0.0.1", "password='a SECRET'"},
		"no such file":                  {"cluster", "attach", "--file", dsn},
		"unknown shorthand flag":        {"cluster", "attach", "-pSECRET"},
		"unknown flag: --password":      {"cluster", "attach", "--password=SECRET"},
		"role 0 lacks":                  {"cluster", "attach", "--shard", "postgres://mover@127.0.0.1/shop", "--role", "web:SECRET"},
		"expected an integer":           {"reshard", "plan", "--shards", dsn},
		`"1,5MB" for "--max-rate"`:      {"reshard", "throttle", "--max-rate", "1,5MB"},
		`"100Mb/s" for "--min-rate"`:    {"reshard", "throttle", "--min-rate", "100Mb/s"},
		`"1,500GB" for "--disk-reserve`: {"reshard", "throttle", "--disk-reserve", "1,500GB"},
		`"1,5ms" for "--latency-margin`: {"reshard", "throttle", "--latency-margin", "1,5ms"},
		"--routers is 0":                {"cluster", "up", "--data-dir", directory, "--shards", "1", "--key", "id", "--routers", "0"},
		"has no statement":              {"cluster", "up", "--data-dir", directory, "--schema", writeInputFile(t, "\uFEFF-- Comment\r\n")},
	} {
		output := getErrorOutput(t, arguments...)
		assert.Contains(t, output, expected)
		assert.NotContains(t, output, "SECRET")
	}
}

func TestFlags_IntegerIsDecimal(t *testing.T) {
	command, _, err := newRootCommand().Find([]string{"reshard", "cutover"})
	require.NoError(t, err)
	require.NoError(t, command.ParseFlags([]string{"--percent", "050"}))
	require.Equal(t, "50", command.Flag("percent").Value.String())
}
