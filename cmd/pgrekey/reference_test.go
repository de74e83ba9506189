package main

import (
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/config"
)

const (
	referencePath   = "../../docs/reference.md"
	referenceHeader = `# Command reference

Every command and flag, generated from the binary's help by ` + "`make reference`" + `. The [runbook](runbook.md) puts them in order,
and [cluster.md](cluster.md#configuration) has the keys of the configuration file. A name in parentheses is the flag's environment variable.

A command with **cluster flags** names its cluster by one of the first three:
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
	return fmt.Sprintf("| `%s` | %s | %s |\n", strings.TrimSpace("--"+option.Name+" "+valueName), defaultValue, strings.ReplaceAll(usage, "|", `\|`))
}

// writeCommandReference omits the flags of clusterFlags, if command has them all.
func writeCommandReference(output *strings.Builder, command *cobra.Command, clusterFlags *pflag.FlagSet) {
	if !command.HasAvailableSubCommands() || command.LocalNonPersistentFlags().Lookup("config") != nil {
		flags := command.LocalFlags()
		flags.AddFlagSet(command.InheritedFlags())
		fmt.Fprintf(output, "\n## %s\n\n%s.", strings.TrimSuffix(command.UseLine(), " [flags]"), command.Short)
		hasClusterFlags := flags.Lookup("endpoints") != nil
		if hasClusterFlags {
			output.WriteString(" Takes the cluster flags.")
		}
		var rows string
		flags.VisitAll(func(option *pflag.Flag) {
			if !option.Hidden && (!hasClusterFlags || clusterFlags.Lookup(option.Name) == nil) {
				rows += formatFlagRow(option)
			}
		})
		if output.WriteString("\n"); rows != "" {
			output.WriteString(flagTableHeader + rows)
		}
	}
	for _, child := range command.Commands() {
		if child.IsAvailableCommand() {
			writeCommandReference(output, child, clusterFlags)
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
	expected.WriteString(referenceHeader + flagTableHeader)
	client := &cobra.Command{}
	client.PersistentFlags().SortFlags = false
	addClientFlags(client)
	client.PersistentFlags().VisitAll(func(option *pflag.Flag) { expected.WriteString(formatFlagRow(option)) })
	root := newRootCommand()
	root.InitDefaultCompletionCmd()
	writeCommandReference(&expected, root, client.PersistentFlags())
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
	content, err := os.ReadFile("../../docs/cluster.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(content), "\n## Configuration\n")
	section, _, _ = strings.Cut(section, "\n## ")
	requireDocumentedKeys(t, section, reflect.TypeFor[config.Cluster]())
}
