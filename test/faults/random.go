package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/host/replica"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// ActiveFault is a fault that the caller must heal after Duration.
type ActiveFault struct {
	Event
	Duration time.Duration
	Heal     Heal
}

// ListRepeatableKinds returns the kinds that may hit a cluster before it has recovered from the previous fault.
func ListRepeatableKinds() []Kind {
	return slices.DeleteFunc(slices.Clone(Kinds), func(kind Kind) bool { return kind.isDiskLoss || kind.Name == kindFillDisk })
}

// InjectRandomFault injects one of kinds into a running target. The cluster need not be healthy.
func (c *Cluster) InjectRandomFault(ctx context.Context, kinds []Kind, random *rand.Rand) (*ActiveFault, error) {
	c.updateTargets(ctx)
	for ctx.Err() == nil {
		fault := &injection{Kind: chooseElement(random, kinds), cluster: c, random: random}
		fault.event.Kind, fault.event.Class = fault.Name, fault.Class
		heal, err := fault.inject(fault)
		if err == nil {
			return &ActiveFault{Event: fault.event, Duration: fault.chooseDuration(), Heal: heal}, nil
		} else if !errors.Is(err, ErrNoTarget) {
			return nil, fmt.Errorf("inject %s into %s: %w", fault.Name, fault.event.Target, err)
		}
	}
	return nil, context.Cause(ctx)
}

func (i *injection) chooseDuration() time.Duration {
	switch {
	case i.isCrash:
		return crashDuration
	case i.Class == ClassPrimarySilence || i.isSilence:
		return silenceDuration
	default:
		return chooseDuration(i.random, minFaultDuration, maxFaultDuration)
	}
}

// updateTargets sets what CheckHealth would, without requiring health. It keeps the last leader if none is known.
func (c *Cluster) updateTargets(ctx context.Context) {
	directories := map[Instance]string{}
	for shard := range c.View.GetState().Groups {
		for _, instance := range c.ListInstances(shard) {
			directories[instance] = filepath.Join(c.GetReplicaDirectory(instance), postgres.DataDirectoryName)
		}
	}
	c.instanceDirectories.Store(&directories)
	ctx, cancel := context.WithTimeout(ctx, reportTimeout/4)
	defer cancel()
	if leader, err := c.FindLeader(ctx); err == nil {
		c.leader.Store(&leader)
	}
}

// GetReplicaDirectory returns the directory with the data and the log of instance.
func (c *Cluster) GetReplicaDirectory(instance Instance) string {
	return filepath.Join(c.getNodeDirectory(instance.Host), replica.ShardsDirectoryName, instance.Shard)
}

// KeepShardsInMemory puts the future instances of hosts, which must have none yet, on a tmpfs.
func (c *Cluster) KeepShardsInMemory(hosts []string) (err error) {
	for _, host := range hosts {
		directory := filepath.Join(c.getNodeDirectory(host), replica.ShardsDirectoryName)
		err = errors.Join(err, os.MkdirAll(directory, 0o700), mountMemoryDisk(directory))
	}
	return err
}
