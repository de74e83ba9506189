package audit_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/test/faults"
)

// injector injects one fault, or two that overlap, into a healthy cluster, independently of the operator's commands.
type injector struct {
	cluster *faults.Cluster
	random  *rand.Rand
	// snapshot is the disk whose snapshot a later fault restores, or nil.
	snapshot *faults.Disk
	// recordSwitchover is called when a switchover that began at start has succeeded without a fault.
	recordSwitchover func(start time.Time)
	// limits has the class, the target and the failed shards of each single fault, by name. The others have no time limit.
	limits map[string]faults.Event
	events []faults.Event
}

// fault is a name and the function that begins the fault.
type fault struct {
	name   string
	inject func() (faults.Heal, error)
}

func chooseElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

// limitFault records the time limit of f, and returns f.
func (i *injector) limitFault(f fault, class faults.Class, target string, failedShards ...string) fault {
	i.limits[f.name] = faults.Event{Class: class, Target: target, FailedShards: failedShards}
	return f
}

// chooseFault prefers the primaries of the shards that are in use.
func (i *injector) chooseFault(ctx context.Context, leader string, logEvent func(string)) fault {
	c, shardMap := i.cluster, i.cluster.View.GetState().Map
	shards := shardMap.Current.Shards
	if shardMap.Move.IsFencedByRange() && i.random.IntN(2) == 0 {
		shards = shardMap.Move.Target.Shards
	}
	instances := c.ListInstances(chooseElement(i.random, shards...))
	if *isExtended && i.random.IntN(5) == 0 {
		return i.chooseRebuildFault(instances, logEvent)
	}
	primary, standby, router := instances[0], instances[1+i.random.IntN(2)], chooseElement(i.random, c.ListRouters()...)
	signalProcesses := func(name string, selector faults.Selector) fault {
		return chooseElement(i.random,
			fault{"kill " + name, func() (faults.Heal, error) { return faults.Kill(selector) }},
			fault{"pause " + name, func() (faults.Heal, error) { return faults.Pause(selector) }})
	}
	isolateNodes := func(names ...string) fault {
		return fault{"isolate " + strings.Join(names, " and "), func() (faults.Heal, error) {
			return c.Partition(faults.Link{From: names, To: c.ListOtherNodes(names...)})
		}}
	}
	// A switchover is refused while transactions stay open, or after a fault, so its error is only logged.
	switchPrimary := func() bool {
		_, err := c.RunCommand(ctx, "cluster", "switchover", "--shard", primary.Shard, "--allow-recopy", "--timeout", "15s")
		if err != nil {
			logEvent(err.Error())
		}
		return err == nil
	}
	switchover := fault{"switch over " + primary.String(), func() (faults.Heal, error) {
		if start := time.Now(); switchPrimary() {
			i.recordSwitchover(start)
		}
		return nil, nil
	}}
	killPrimary := fault{"kill the primary " + primary.String(), func() (faults.Heal, error) { return faults.Kill(c.SelectInstance(primary)) }}
	controller := chooseElement(i.random, c.ListControllers()...)
	disk := chooseElement(i.random, c.GetInstanceDisk(primary), c.GetInstanceDisk(standby), c.GetControllerDisk(leader))
	i.limits = map[string]faults.Event{}
	limitFailover := func(f fault) fault {
		if strings.HasPrefix(f.name, "kill") {
			return i.limitFault(f, faults.ClassPrimaryCrash, "", primary.Shard)
		}
		return i.limitFault(f, faults.ClassPrimarySilence, "", primary.Shard)
	}
	limitProcess := func(f fault, failedRouter string) fault { return i.limitFault(f, faults.ClassProcess, failedRouter) }
	return chooseElement(i.random,
		limitFailover(signalProcesses("the primary "+primary.String(), c.SelectInstance(primary))),
		limitFailover(signalProcesses("the postmaster of "+primary.String(), c.SelectPostmaster(primary))),
		limitProcess(signalProcesses("the standby "+standby.String(), c.SelectInstance(standby)), ""),
		limitProcess(signalProcesses("the agent "+primary.Host, faults.SelectNode(primary.Host)), ""),
		i.limitFault(signalProcesses("all of "+primary.Host, c.SelectHost(primary.Host)),
			faults.ClassPrimarySilence, "", c.ListPrimaryShards(primary.Host)...),
		limitProcess(signalProcesses("the leader "+leader, faults.SelectNode(leader)), ""),
		limitProcess(signalProcesses(router, faults.SelectNode(router)), router),
		isolateNodes(primary.Host, router), isolateNodes(primary.Host, router, leader), limitProcess(isolateNodes(leader), ""),
		limitProcess(fault{"keep the map from " + router, func() (faults.Heal, error) {
			return c.Partition(faults.Link{From: []string{router}, To: c.ListControllers()})
		}}, router),
		fault{
			"stop the replication of " + primary.String() + " and kill it", func() (faults.Heal, error) {
				return i.killUnreplicatedPrimary(primary)
			},
		},
		fault{"wipe " + disk.Name, disk.Wipe},
		i.chooseSnapshotFault(disk),
		i.overlapFaults(chooseElement(i.random, signalProcesses(controller, faults.SelectNode(controller)),
			fault{"wipe " + controller, c.GetControllerDisk(controller).Wipe}),
			chooseElement(i.random, killPrimary, fault{
				"kill the leader " + leader, func() (faults.Heal, error) { return faults.Kill(faults.SelectNode(leader)) },
			})),
		switchover, switchover,
		i.overlapFaults(fault{switchover.name, func() (faults.Heal, error) {
			done := make(chan bool, 1)
			go func() { done <- switchPrimary() }()
			return func() error { <-done; return nil }, nil
		}}, chooseElement(i.random, killPrimary, signalProcesses("all of "+standby.Host, c.SelectHost(standby.Host)),
			signalProcesses(leader, faults.SelectNode(leader)))),
		i.overlapFaults(chooseElement(i.random, signalProcesses("the standby "+standby.String(), c.SelectInstance(standby)),
			fault{"wipe " + standby.String(), c.GetInstanceDisk(standby).Wipe}), killPrimary))
}

// overlapFaults returns a fault that begins first, and second up to 0.6 s later.
func (i *injector) overlapFaults(first, second fault) fault {
	return combineFaults(first, func() { time.Sleep(time.Duration(i.random.IntN(600)) * time.Millisecond) }, second)
}

// combineFaults returns a fault that begins first, and second when wait has returned. It heals second before first.
func combineFaults(first fault, wait func(), second fault) fault {
	return fault{first.name + ", then " + second.name, func() (faults.Heal, error) {
		firstHeal, firstErr := first.inject()
		wait()
		secondHeal, secondErr := second.inject()
		return func() (err error) {
			for _, heal := range []faults.Heal{secondHeal, firstHeal} {
				if heal != nil {
					err = errors.Join(err, heal())
				}
			}
			return err
		}, errors.Join(firstErr, secondErr)
	}}
}

// killUnreplicatedPrimary kills a primary that has commits which no standby has.
func (i *injector) killUnreplicatedPrimary(primary faults.Instance) (faults.Heal, error) {
	heal, err := i.cluster.Partition(i.cluster.GetReplicationLink(primary.Shard))
	if err != nil {
		return nil, err
	}
	time.Sleep(400 * time.Millisecond)
	_, err = faults.Kill(i.cluster.SelectInstance(primary))
	return heal, err
}

// chooseSnapshotFault restores the last snapshot or, without one, takes a snapshot of disk.
func (i *injector) chooseSnapshotFault(disk faults.Disk) fault {
	if old := i.snapshot; old != nil {
		return fault{"restore the snapshot of " + old.Name, func() (faults.Heal, error) {
			i.snapshot = nil
			return old.RestoreSnapshot()
		}}
	}
	return fault{"take a snapshot of " + disk.Name, func() (faults.Heal, error) {
		i.snapshot = &disk
		return nil, disk.TakeSnapshot()
	}}
}

// injectFaults runs until stop is closed, and leaves the cluster healthy.
func (i *injector) injectFaults(ctx context.Context, stop <-chan struct{}, logEvent func(string)) error {
	for {
		err := errors.Join(timeutil.Sleep(ctx, time.Duration(500+i.random.IntN(2500))*time.Millisecond), i.cluster.WaitUntilHealthy(ctx))
		if err != nil {
			return err
		}
		if count := len(i.events); count > 0 && i.events[count-1].EndTime == 0 {
			i.events[count-1].EndTime = faults.GetTime()
		}
		select {
		case <-stop:
			return nil
		default:
		}
		leader, err := i.cluster.FindLeader(ctx)
		if err != nil {
			continue
		}
		next := i.chooseFault(ctx, leader, logEvent)
		logEvent("fault: " + next.name)
		event := i.limits[next.name]
		event.Kind, event.StartTime = next.name, faults.GetTime()
		i.events = append(i.events, event)
		heal, err := next.inject()
		if err != nil && !errors.Is(err, faults.ErrNoTarget) {
			return fmt.Errorf("%s: %w", next.name, err)
		}
		if heal != nil {
			if err := errors.Join(timeutil.Sleep(ctx, time.Duration(i.random.IntN(4000))*time.Millisecond), heal()); err != nil {
				return err
			}
		}
	}
}
