package clusterstatus

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// Print writes the status as tables, without passwords.
func (s *Status) Print(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "Map epoch %d, sharded by (%s)\n\nNODE\tADDRESS\tPID\tSTATE\n", s.Epoch, strings.Join(s.KeyColumns, ", "))
	for _, controller := range s.Controllers {
		state := controller.formatState()
		if controller.IsLeader {
			state = "leader"
		}
		fmt.Fprintf(&text, "%s\t%s\t%s\t%s\n", controller.Name, controller.Address, formatPID(controller.PID), state)
	}
	for _, agent := range s.Agents {
		fmt.Fprintf(&text, "%s\t%s\t%s\t%s\n", agent.Name, agent.Address, formatPID(agent.PID), agent.formatState())
	}
	for _, router := range s.Routers {
		fmt.Fprintf(&text, "%s\t%s\t%s\t-\n", router.Name, router.Address, formatPID(router.PID))
	}
	text.WriteString("\nSHARD\tLAYOUT\tROLE\tHOST\tADDRESS\tPID\tSTATE\n")
	for _, shard := range s.Shards {
		for _, replica := range shard.Replicas {
			fmt.Fprintf(&text, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
				shard.Name, shard.Layout, replica.Role, cmp.Or(replica.Host, shard.AgentHost), replica.Address, formatPID(replica.PID), replica.formatState(shard.IsElecting))
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, text.String()); err != nil {
		return err
	}
	return table.Flush()
}

func formatPID(pid int) string {
	if pid == 0 {
		return "-"
	}
	return fmt.Sprint(pid)
}

func (n Node) formatState() string {
	if n.IsReachable {
		return "ready"
	}
	return "unreachable"
}

func (r Replica) formatState(isElecting bool) string {
	switch {
	case r.Host == "":
		return "attached"
	case r.Error != "":
		return strings.Join(strings.Fields(r.Error), " ")
	case isElecting:
		return "electing"
	case r.IsReady:
		return "ready"
	default:
		return "not ready"
	}
}

// FindReplicaError returns the first error that an agent reports and that waiting will not resolve, or nil.
func (s *Status) FindReplicaError() error {
	for _, shard := range s.Shards {
		for _, replica := range shard.Replicas {
			if replica.Error != "" && !replica.IsWaitingForPeer {
				return fmt.Errorf("the replica of %s on %s fails: %s", shard.Name, replica.Host, replica.Error)
			}
		}
	}
	return nil
}
