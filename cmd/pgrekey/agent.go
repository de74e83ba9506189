package main

import (
	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/agent"
)

func newAgentCommand() *cobra.Command {
	return newRoleCommand("agent", "Run the agent of a host: its PostgreSQL instances and their part of a move", agent.Run)
}
