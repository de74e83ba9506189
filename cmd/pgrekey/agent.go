package main

import (
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/base/memory"
	"github.com/pgrekey/pgrekey/internal/host/agent"
)

// agentGCPercent is the default GOGC. It spaces the collections of a small heap through which every copied byte passes.
const agentGCPercent = 400

// minAgentMemoryLimit is the lowest default GOMEMLIMIT. Without one, the heap grows to twice the buffered rows.
const minAgentMemoryLimit = 400 << 20

func newAgentCommand() *cobra.Command {
	command := newRoleCommand("agent", "Run the agent of a host: its PostgreSQL instances and their part of a move", agent.Run)
	command.PreRun = func(*cobra.Command, []string) {
		if os.Getenv("GOMEMLIMIT") != "" {
			return
		}
		go memory.MaintainSoftLimit(command.Context(), minAgentMemoryLimit)
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(agentGCPercent)
		}
	}
	return command
}
