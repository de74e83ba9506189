package main

import (
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/config"
)

const (
	referencePath   = "../../docs/reference.md"
	referenceHeader = `# Command reference

Every command and flag, generated from the binary's help by ` + "`make reference`" + `. [Resharding](resharding.md) puts them in order.
A name in parentheses is the flag's environment variable. Flags that several commands share are listed once, in these groups.
`
	flagTableHeader = "\n| Flag | Default | Meaning |\n|---|---|---|\n"
)

var isUpdating = flag.Bool("update", false, "rewrite "+referencePath)

func formatFlagRow(option *pflag.Flag) string {
	valueName, usage := pflag.UnquoteUsage(option)
	defaultValue := "`" + option.DefValue + "`"
	switch {
	case option.Name == "name":
		defaultValue = "the host name"
	case slices.Contains([]string{"", "false", "0", "0s", "[]"}, option.DefValue):
		defaultValue = ""
	}
	return fmt.Sprintf("| `%s` | %s | %s |\n", strings.TrimSpace("--"+option.Name+" "+valueName), defaultValue,
		strings.ReplaceAll(usage, "|", `\|`))
}

// flagGroup has the table rows of flags that several commands share.
type flagGroup struct {
	name string
	rows []string
}

func listFlags(command *cobra.Command) *pflag.FlagSet {
	flags := command.LocalFlags()
	flags.AddFlagSet(command.InheritedFlags())
	return flags
}

func buildFlagGroups(t *testing.T, root *cobra.Command) (groups []flagGroup) {
	t.Helper()
	for _, definition := range []struct{ name, commandPath, flagNames string }{
		{"Cluster", "audit", "data-dir config endpoints credentials"},
		{"Node", "agent", "config name log-format log-level monitoring-listen"},
		{"Output", "reshard verify", "json"},
		{"Switchover", "cluster switchover", "allow-recopy force timeout"},
		{"Plan", "reshard run", "key shards table-key lookup no-default-lookups hosts targets target role plan " +
			"assume-colocated assume-unique allow-asynchronous-failover allow-broken-traffic ignore-disk-space"},
	} {
		command, _, err := root.Find(strings.Fields(definition.commandPath))
		require.NoError(t, err)
		group := flagGroup{name: definition.name}
		for name := range strings.FieldsSeq(definition.flagNames) {
			option := listFlags(command).Lookup(name)
			require.NotNil(t, option, "command %q has no flag --%s", definition.commandPath, name)
			group.rows = append(group.rows, formatFlagRow(option))
		}
		groups = append(groups, group)
	}
	return groups
}

// formatCommand refers to each of groups whose rows command has all, and lists its other flags.
func formatCommand(command *cobra.Command, groups []flagGroup) string {
	var rows, groupLinks []string
	listFlags(command).VisitAll(func(option *pflag.Flag) {
		if !option.Hidden {
			rows = append(rows, formatFlagRow(option))
		}
	})
	for _, group := range groups {
		otherRows := slices.DeleteFunc(slices.Clone(rows), func(row string) bool { return slices.Contains(group.rows, row) })
		if len(otherRows)+len(group.rows) == len(rows) {
			rows = otherRows
			groupLinks = append(groupLinks, fmt.Sprintf("[%[1]s](#%[1]s-flags)", strings.ToLower(group.name)))
		}
	}
	text := fmt.Sprintf("\n## %s\n\n%s.", strings.TrimSuffix(command.UseLine(), " [flags]"), command.Short)
	if len(groupLinks) > 0 {
		text += " Takes the " + english.WordSeries(groupLinks, "and") + " flags."
	}
	if len(rows) == 0 {
		return text + "\n"
	}
	return text + "\n" + flagTableHeader + strings.Join(rows, "")
}

func writeCommandReference(output *strings.Builder, command *cobra.Command, groups []flagGroup) {
	if !command.HasAvailableSubCommands() || command.LocalNonPersistentFlags().Lookup("config") != nil {
		output.WriteString(formatCommand(command, groups))
	}
	for _, child := range command.Commands() {
		if child.IsAvailableCommand() {
			writeCommandReference(output, child, groups)
		}
	}
}

func TestReference_HasEveryCommandAndFlag(t *testing.T) {
	for _, variable := range os.Environ() { // They are the defaults of flags.
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "PGREKEY_") {
			t.Setenv(name, "")
		}
	}
	var expected strings.Builder
	expected.WriteString(referenceHeader)
	root := newRootCommand()
	root.InitDefaultCompletionCmd()
	groups := buildFlagGroups(t, root)
	for _, group := range groups {
		fmt.Fprintf(&expected, "\n## %s flags\n%s%s", group.name, flagTableHeader, strings.Join(group.rows, ""))
	}
	writeCommandReference(&expected, root, groups)
	if *isUpdating {
		require.NoError(t, os.WriteFile(referencePath, []byte(expected.String()), 0o644))
	}
	actual, err := os.ReadFile(referencePath)
	require.NoError(t, err)
	require.Equal(t, strings.Split(expected.String(), "\n"), strings.Split(string(actual), "\n"), "run `make reference`")
}

func requireDocumentedKeys(t *testing.T, documentation string, valueType reflect.Type) {
	t.Helper()
	if valueType.Kind() == reflect.Slice {
		valueType = valueType.Elem()
	}
	if valueType.Kind() != reflect.Struct {
		return
	}
	for field := range valueType.Fields() {
		if key, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); key != "" {
			require.Regexp(t, "[`.]"+key+`[`+"`"+`.\[]`, documentation, "the configuration table lacks the key %s", key)
			requireDocumentedKeys(t, documentation, field.Type)
		}
	}
}

func TestReference_HasEveryConfigurationKey(t *testing.T) {
	t.Parallel()
	content, err := os.ReadFile("../../docs/deployment.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(content), "\n## Configuration\n")
	section, _, _ = strings.Cut(section, "\n## ")
	requireDocumentedKeys(t, section, reflect.TypeFor[config.Cluster]())
}
