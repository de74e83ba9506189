package endurance

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/test/faults"
)

// recoveryDuration is the time after a fault in which the rate of the hot rows does not count. It exceeds the limit of a failover.
const recoveryDuration = 5 * time.Second

// transactionSafePattern matches the kinds of fault that end no open transaction of a client.
var transactionSafePattern = regexp.MustCompile(`-(controller|leader|agent|standby)$`)

func (b *benchmark) injectFaults(ctx context.Context) error {
	random := rand.New(rand.NewPCG(b.seed, 0))
	for previousTime := time.Now(); b.faultInterval > 0; {
		interval := time.Duration((0.8 + 0.4*random.Float64()) * float64(b.faultInterval))
		if err := timeutil.Sleep(ctx, interval-time.Since(previousTime)); err != nil {
			return err
		}
		previousTime = time.Now()
		if err := b.runExclusively(func() error { return b.injectFault(ctx, random) }); err != nil {
			return err
		}
	}
	return nil
}

// runExclusively calls inject while no other short fault is active.
func (b *benchmark) runExclusively(inject func() error) error {
	b.faultMutex.Lock()
	defer b.faultMutex.Unlock()
	b.recoveryTime.Store(math.MaxInt64)
	defer func() { b.recoveryTime.Store(history.GetTime() + int64(recoveryDuration)) }()
	return inject()
}

func (b *benchmark) injectFault(ctx context.Context, random *rand.Rand) error {
	kinds := slices.DeleteFunc(faults.ListRepeatableKinds(), func(kind faults.Kind) bool {
		return b.isTransactionOpen.Load() && !transactionSafePattern.MatchString(kind.Name)
	})
	fault, err := b.cluster.InjectRandomFault(ctx, kinds, random)
	if err != nil {
		return err
	}
	b.faultCount++
	reportProgress("fault %s %s", fault.Kind, fault.Target)
	return errors.Join(timeutil.Sleep(ctx, fault.Duration), fault.Heal())
}

// waitForEvent returns at startShare of the duration, but not before the copy has begun.
func (b *benchmark) waitForEvent(ctx context.Context, startShare float64) error {
	_, err := b.cluster.View.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Map.Move.IsFencedByRange() })
	return errors.Join(err, b.sleepUntil(ctx, startShare))
}

// removeNewHost kills a host of the new shards, and isolates what the supervisor restarts.
func (b *benchmark) removeNewHost(ctx context.Context) error {
	if err := b.waitForEvent(ctx, absenceStart); err != nil {
		return err
	}
	host, duration := b.cluster.ListHosts()[replicaCount], b.scaleDuration(eventShare)
	var heal faults.Heal
	err := b.runExclusively(func() (err error) {
		if heal, err = b.cluster.Partition(faults.Link{From: []string{host}, To: b.cluster.ListOtherNodes(host)}); err == nil {
			_, err = faults.Kill(b.cluster.SelectHost(host))
		}
		return err
	})
	if err != nil && !errors.Is(err, faults.ErrNoTarget) {
		return err
	}
	reportProgress("event: %s is absent for %s", host, duration)
	defer reportProgress("event: %s is back", host)
	return errors.Join(timeutil.Sleep(ctx, duration), heal())
}

func (b *benchmark) wipeHotReplica(ctx context.Context) error {
	err := b.waitForEvent(ctx, wipeStart)
	for err == nil {
		err = b.runExclusively(func() error {
			standby := b.cluster.ListInstances(b.hotShard)[1]
			reportProgress("event: wiping the standby %s", standby)
			_, err := b.cluster.GetInstanceDisk(standby).Wipe()
			return err
		})
		if !errors.Is(err, faults.ErrNoTarget) && !errors.Is(err, fs.ErrNotExist) { // An earlier fault may have removed either.
			break
		}
		err = timeutil.Sleep(ctx, time.Second)
	}
	return err
}
