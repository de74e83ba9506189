package clusterstatus

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/pgrekey/pgrekey/internal/cluster/health"
)

// Print writes the status as tables, without passwords.
func (s *Status) Print(output io.Writer) error {
	var text strings.Builder
	text.WriteString(s.formatHeading() + "\n\nNODE\tADDRESS\tPID\tSTATE\n")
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
				shard.Name, shard.Layout, replica.Role, cmp.Or(replica.Host, shard.AgentHost), replica.Address,
				formatPID(replica.PID), s.formatReplicaState(shard, replica))
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, text.String()); err != nil {
		return err
	}
	return table.Flush()
}

func (s *Status) formatHeading() string {
	if s.Epoch == 0 {
		return "The controllers have no map. Run `pgrekey cluster init` or `attach`, or `restore` if they have lost their disks."
	}
	return fmt.Sprintf("Map epoch %d, sharded by (%s)", s.Epoch, strings.Join(s.KeyColumns, ", "))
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

// formatAttachedState uses the leader's probes, because no agent reports on an attached server.
func (s *Status) formatAttachedState(shardName string, replica Replica) string {
	if s.Health != nil {
		observed := s.Health.FindShard(shardName)
		if observed != nil && (slices.Contains(observed.SilentStandbys, replica.Address) ||
			replica.Role == RolePrimary && observed.State == health.StateNoPrimary) {
			return "not ready"
		}
	}
	return "attached"
}

func (s *Status) formatReplicaState(shard Shard, r Replica) string {
	switch {
	case r.Host == "":
		return s.formatAttachedState(shard.Name, r)
	case r.Error != "":
		return strings.Join(strings.Fields(r.Error), " ")
	case shard.IsElecting:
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
