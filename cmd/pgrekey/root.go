package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func newRootCommand() *cobra.Command {
	root := newCommandGroup("pgrekey", "Change the shard key and the shard count of a live PostgreSQL cluster")
	root.SilenceUsage, root.SilenceErrors = true, true
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		if unknown, isUnknown := errors.AsType[*pflag.NotExistError](err); isUnknown && unknown.GetSpecifiedShortnames() != "" {
			err = fmt.Errorf("unknown shorthand flag: -%s", unknown.GetSpecifiedName()) // The rest can be a password, as in -pSECRET.
		}
		return fmt.Errorf("%w; see `%s --help`", err, command.CommandPath())
	})
	root.AddCommand(
		newReshardCommand(),
		newClusterCommand(),
		newExplainCommand(),
		newConsoleCommand(),
		newAuditCommand(),
		newControllerCommand(),
		newAgentCommand(),
		newRouterCommand(),
		newDemoCommand(),
		newVersionCommand(),
	)
	useDecimalFlags(root)
	return root
}

// newCommandGroup returns a command that only has subcommands, and that fails on an unknown one.
func newCommandGroup(name, description string) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
}
