// Command bench has every benchmark as a subcommand. bench/README.md defines their figures.
package main

import (
	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/bench/internal/benchcmd"
	"github.com/pgrekey/pgrekey/bench/internal/commands"
	"github.com/pgrekey/pgrekey/bench/internal/endurance"
	"github.com/pgrekey/pgrekey/bench/internal/faultmoves"
	"github.com/pgrekey/pgrekey/bench/internal/fence"
	"github.com/pgrekey/pgrekey/bench/internal/lookup"
	"github.com/pgrekey/pgrekey/bench/internal/move"
	"github.com/pgrekey/pgrekey/bench/internal/retention"
	"github.com/pgrekey/pgrekey/bench/internal/router"
	"github.com/pgrekey/pgrekey/bench/internal/stream"
)

func main() {
	root := &cobra.Command{Use: "bench", Short: "Measure pgrekey and its peer, and check their results"}
	root.AddCommand(move.NewCommands()...)
	root.AddCommand(commands.NewCommand(), endurance.NewCommand(), faultmoves.NewCommand(), fence.NewCommand(), lookup.NewCommand(),
		retention.NewCommand(), router.NewCommand(), stream.NewCommand())
	benchcmd.Execute(root)
}
