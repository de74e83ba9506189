package faults

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// markRules copies the class of a connection's client to its conntrack mark, which the server's packets then have too.
const markRules = `table ip clients {
	chain output {
		type filter hook output priority -160
		ct direction original meta cgroup != 0 ct mark set meta cgroup
	}
}
`

// Link is the packets from each node of From to each node of To, by name. A host is its agent and its instances.
type Link struct {
	From, To []string
	// Port, unless 0, restricts the link to the connections to that port.
	Port int
}

// Reverse returns the link in the other direction.
func (l Link) Reverse() Link { return Link{From: l.To, To: l.From, Port: l.Port} }

// GetReplicationLink returns the link from the primary of shard to the hosts of its standbys. It excludes the agents' ports.
func (c *Cluster) GetReplicationLink(shard string) Link {
	primary := c.View.GetState().Groups[shard].GetPrimary()
	standbyHosts := slices.DeleteFunc(c.ListHosts(), func(host string) bool { return host == primary.Host })
	return Link{From: []string{primary.Host}, To: standbyHosts, Port: primary.Port}
}

// Partition drops the packets between the nodes of link, in both directions.
func (c *Cluster) Partition(link Link) (Heal, error) { return c.DropPackets(link, link.Reverse()) }

// DropPackets drops the packets of links on arrival, so that the sender sees no error.
func (c *Cluster) DropPackets(links ...Link) (Heal, error) {
	removeRules, err := c.addRules(c.allocateRuleID(), "type filter hook input priority 0", "drop", links)
	if err != nil {
		return nil, err
	}
	c.partitionCount.Add(1)
	return sync.OnceValue(func() error {
		defer c.partitionCount.Add(-1)
		return removeRules()
	}), nil
}

// DelayPackets delays the packets of links.
func (c *Cluster) DelayPackets(delay time.Duration, links ...Link) (Heal, error) {
	id := c.allocateRuleID()
	stopDevice, err := startDelayDevice(id, delay)
	if err != nil {
		return nil, err
	}
	removeRules, err := c.addRules(id, "type route hook output priority -150", fmt.Sprintf("meta mark set %d", id), links)
	if err != nil {
		return nil, errors.Join(err, stopDevice())
	}
	return sync.OnceValue(func() error { return errors.Join(removeRules(), stopDevice()) }), nil
}

func (c *Cluster) allocateRuleID() int { return int(c.lastRuleID.Add(1)) }

// addRules applies action to the packets of links, in a table of its own. A client is identified by its class, and a server by its ports.
func (c *Cluster) addRules(id int, hook, action string, links []Link) (Heal, error) {
	var rules strings.Builder
	for _, link := range links {
		formatPorts := func(server *node) string {
			if link.Port != 0 {
				return strconv.Itoa(link.Port)
			}
			return server.ports
		}
		for _, senderName := range link.From {
			for _, receiverName := range link.To {
				sender, receiver := c.nodes[senderName], c.nodes[receiverName]
				if sender == nil || receiver == nil {
					return nil, fmt.Errorf("the link from %q to %q names a node that the cluster does not have", senderName, receiverName)
				}
				fmt.Fprintf(&rules, "ct direction original ct mark %d ip daddr %s tcp dport { %s } %s\n",
					sender.class, receiver.address, formatPorts(receiver), action)
				fmt.Fprintf(&rules, "ct direction reply ct mark %d ip saddr %s tcp sport { %s } %s\n",
					receiver.class, sender.address, formatPorts(sender), action)
			}
		}
	}
	table := fmt.Sprintf("table ip fault%d", id)
	err := runProgram(fmt.Sprintf("%s {\nchain links {\n%s\n%s}\n}\n", table, hook, &rules), "nft", "-f", "-")
	return sync.OnceValue(func() error { return runProgram("delete "+table+"\n", "nft", "-f", "-") }), err
}

func (l Link) String() string { return fmt.Sprintf("from %v to %v", l.From, l.To) }

// checkRetransmissions fails while a connection waits to retransmit. TCP backs
// off exponentially, so a partition stalls connections for seconds after its end.
func checkRetransmissions() error {
	const localAddressField, retransmissionCountField = 1, 6
	table, err := os.ReadFile("/proc/net/tcp")
	for index, line := range slices.Collect(strings.Lines(string(table))) {
		if fields := strings.Fields(line); index > 0 && strings.Trim(fields[retransmissionCountField], "0") != "" {
			return fmt.Errorf("the TCP connection from %s (hexadecimal) is retransmitting", fields[localAddressField])
		}
	}
	return err
}
