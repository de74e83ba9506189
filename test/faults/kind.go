package faults

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// Class says which limit applies to the writes during a fault.
type Class string

// The classes. A fault without one has no limit but the move's completion.
const (
	// ClassProcess is the failure of a controller, an agent or a router.
	ClassProcess Class = "process"
	// ClassPrimaryCrash and ClassPrimarySilence are the failures of one primary, or of its whole host.
	ClassPrimaryCrash   Class = "primary-crash"
	ClassPrimarySilence Class = "primary-silence"
)

// Kind is one type of fault.
type Kind struct {
	Name  string
	Class Class
	// extraWeight is the number of additional chances to be drawn.
	extraWeight int
	// isCrash is true if the fault has no duration.
	isCrash bool
	// isSilence is true if the fault must outlast a failover, like those of ClassPrimarySilence.
	isSilence bool
	// isDiskLoss is true if the fault destroys data. Only a healthy cluster gets such a fault, and only one at a time.
	isDiskLoss bool
	// chooseDisk, if set, returns the disk whose snapshot the fault restores.
	chooseDisk func(*injection) Disk
	inject     func(*injection) (Heal, error)
}

const kindFillDisk = "fill-disk"

// Kinds has every fault but the failpoints.
var Kinds = []Kind{
	{Name: "kill-controller", Class: ClassProcess, isCrash: true, inject: signalNode(Kill, (*injection).chooseController)},
	{Name: "pause-controller", Class: ClassProcess, inject: signalNode(Pause, (*injection).chooseController)},
	{Name: "kill-leader", Class: ClassProcess, isCrash: true, inject: signalNode(Kill, (*injection).chooseLeader)},
	{Name: "pause-leader", Class: ClassProcess, inject: signalNode(Pause, (*injection).chooseLeader)},
	{Name: "kill-agent", Class: ClassProcess, isCrash: true, inject: signalNode(Kill, (*injection).chooseHost)},
	{Name: "pause-agent", Class: ClassProcess, inject: signalNode(Pause, (*injection).chooseHost)},
	{Name: "kill-router", Class: ClassProcess, isCrash: true, inject: signalNode(Kill, (*injection).chooseRouter)},
	{Name: "pause-router", Class: ClassProcess, inject: signalNode(Pause, (*injection).chooseRouter)},

	{Name: "kill-primary", Class: ClassPrimaryCrash, extraWeight: 3, isCrash: true, inject: func(i *injection) (Heal, error) {
		return Kill(i.cluster.SelectPostmaster(i.chooseInstance(0)))
	}},
	{Name: "pause-primary", Class: ClassPrimarySilence, extraWeight: 1, inject: func(i *injection) (Heal, error) {
		return Pause(i.cluster.SelectInstance(i.chooseInstance(0)))
	}},
	{Name: "kill-standby", isCrash: true, inject: func(i *injection) (Heal, error) {
		return Kill(i.cluster.SelectPostmaster(i.chooseInstance(1 + i.random.IntN(2))))
	}},
	{Name: "pause-standby", inject: func(i *injection) (Heal, error) {
		return Pause(i.cluster.SelectInstance(i.chooseInstance(1 + i.random.IntN(2))))
	}},
	// The agent that could confirm the primary's exit is gone too, so the other nodes see only silence.
	{Name: "kill-host", Class: ClassPrimarySilence, isCrash: true, inject: func(i *injection) (Heal, error) {
		return Kill(i.cluster.SelectHost(i.chooseWholeHost()))
	}},
	{Name: "pause-host", Class: ClassPrimarySilence, inject: func(i *injection) (Heal, error) {
		return Pause(i.cluster.SelectHost(i.chooseWholeHost()))
	}},

	{Name: "isolate-host", Class: ClassPrimarySilence, inject: func(i *injection) (Heal, error) {
		return i.cluster.Partition(i.linkToOthers(i.chooseWholeHost()))
	}},
	// The router still reaches the deposed primaries, and only its read lease keeps it from serving their stale rows.
	{Name: "isolate-host-with-router", isSilence: true, inject: func(i *injection) (Heal, error) {
		names := []string{i.chooseHost(), i.chooseRouter()}
		i.event.Target = strings.Join(names, " and ")
		return i.cluster.Partition(Link{From: names, To: i.cluster.ListOtherNodes(names...)})
	}},
	{Name: "isolate-leader", Class: ClassProcess, inject: func(i *injection) (Heal, error) {
		return i.cluster.Partition(i.linkToOthers(i.chooseLeader()))
	}},
	{Name: "isolate-router-from-map", Class: ClassProcess, inject: func(i *injection) (Heal, error) {
		return i.cluster.Partition(Link{From: []string{i.chooseRouter()}, To: i.cluster.ListControllers()})
	}},
	{Name: "partition", inject: func(i *injection) (Heal, error) { return i.cluster.Partition(i.chooseLink()) }},
	{Name: "partition-one-way", inject: func(i *injection) (Heal, error) { return i.cluster.DropPackets(i.chooseLink()) }},
	{Name: "delay", inject: func(i *injection) (Heal, error) {
		delay, link := chooseDuration(i.random, 5*time.Millisecond, 400*time.Millisecond), i.chooseLink()
		i.event.Target += " by " + delay.String()
		return i.cluster.DelayPackets(delay, link, link.Reverse())
	}},

	{Name: kindFillDisk, inject: func(i *injection) (Heal, error) { return i.cluster.FillDisk(i.chooseHost()) }},
	{Name: "wipe-replica", isCrash: true, isDiskLoss: true, inject: func(i *injection) (Heal, error) { return i.chooseInstanceDisk().Wipe() }},
	{
		Name: "wipe-controller", isCrash: true, isDiskLoss: true, inject: func(i *injection) (Heal, error) {
			return i.chooseControllerDisk().Wipe()
		},
	},
	{
		Name: "roll-back-replica", isCrash: true, isDiskLoss: true, chooseDisk: (*injection).chooseInstanceDisk,
		inject: (*injection).restoreSnapshot,
	},
	{
		Name: "roll-back-controller", isCrash: true, isDiskLoss: true, chooseDisk: (*injection).chooseControllerDisk,
		inject: (*injection).restoreSnapshot,
	},
}

// injection is one planned fault. Its choose methods record their result in event.
type injection struct {
	Kind
	cluster *Cluster
	random  *rand.Rand
	event   Event
	// disk has the snapshot of a Kind with chooseDisk.
	disk Disk
}

func signalNode(signal func(Selector) (Heal, error), chooseName func(*injection) string) func(*injection) (Heal, error) {
	return func(i *injection) (Heal, error) { return signal(SelectNode(chooseName(i))) }
}

func chooseElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func chooseDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return (minimum + time.Duration(random.Int64N(int64(maximum-minimum)+1))).Round(time.Millisecond)
}

func (i *injection) chooseName(names []string) string {
	i.event.Target = chooseElement(i.random, names)
	return i.event.Target
}

func (i *injection) chooseController() string { return i.chooseName(i.cluster.ListControllers()) }
func (i *injection) chooseLeader() string     { return i.chooseName([]string{*i.cluster.leader.Load()}) }
func (i *injection) chooseHost() string       { return i.chooseName(i.cluster.ListHosts()) }
func (i *injection) chooseRouter() string     { return i.chooseName(i.cluster.ListRouters()) }

func (i *injection) chooseWholeHost() string {
	host := i.chooseHost()
	i.event.FailedShards = i.cluster.ListPrimaryShards(host)
	return host
}

// ListPrimaryShards returns the shards whose primary is on host.
func (c *Cluster) ListPrimaryShards(host string) []string {
	return slices.DeleteFunc(c.listHealthyShards(), func(shard string) bool { return c.ListInstances(shard)[0].Host != host })
}

// chooseInstance returns the replica at roleIndex of Cluster.ListInstances of a random shard.
func (i *injection) chooseInstance(roleIndex int) Instance {
	instance := i.cluster.ListInstances(chooseElement(i.random, i.cluster.listHealthyShards()))[roleIndex]
	i.event.Target = instance.String()
	if roleIndex == 0 {
		i.event.FailedShards = []string{instance.Shard}
	}
	return instance
}

func (i *injection) chooseInstanceDisk() Disk {
	// Half of the losses hit a primary.
	return i.cluster.GetInstanceDisk(i.chooseInstance(chooseElement(i.random, []int{0, 0, 1, 2})))
}

func (i *injection) chooseControllerDisk() Disk {
	return i.cluster.GetControllerDisk(i.chooseController())
}

func (i *injection) restoreSnapshot() (Heal, error) { return i.disk.RestoreSnapshot() }

func (i *injection) linkToOthers(name string) Link {
	return Link{From: []string{name}, To: i.cluster.ListOtherNodes(name)}
}

// chooseLink returns a link between 1 to 3 random nodes and some or all of the others.
func (i *injection) chooseLink() Link {
	names := i.cluster.ListOtherNodes()
	i.random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
	fromCount := 1 + i.random.IntN(3)
	link := Link{From: names[:fromCount], To: names[fromCount : len(names)-i.random.IntN(4)]}
	if i.random.IntN(2) == 0 {
		link = link.Reverse()
	}
	slices.Sort(link.From)
	slices.Sort(link.To)
	i.event.Target = link.String()
	return link
}
