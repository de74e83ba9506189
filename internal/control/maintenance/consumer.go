package maintenance

import (
	"context"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/consumer"
)

func (o *Operator) readConsumerSlots(ctx context.Context, shard string, replica shardmap.Replica) ([]consumer.Slot, error) {
	ctx, cancel := context.WithTimeout(ctx, o.ReadyTimeout)
	defer cancel()
	state := o.View.GetState()
	return consumer.ReadSlots(ctx, o.Connector.WithShardName(shard).BuildConfig(state.FormatReplicaAddress(replica), state.Settings.Database))
}

// checkConsumers refuses the slots of replica for which describeEffect does not return "".
func (o *Operator) checkConsumers(replica shardmap.Replica, slots []consumer.Slot, describeEffect func(string, consumer.Slot) string) error {
	return consumer.CheckDisruptions(consumer.SlotsByLocation{"host " + replica.Host: slots}.ListDisruptions(describeEffect), o.IgnoredSlots)
}

// checkFailoverSlots refuses a switchover of group while its primary has a slot that no standby synchronizes.
func (o *Operator) checkFailoverSlots(ctx context.Context, group *shardmap.Group) error {
	slots, err := o.readConsumerSlots(ctx, group.Name, group.GetPrimary())
	if err != nil {
		return err
	}
	return o.checkConsumers(group.GetPrimary(), slots, func(_ string, slot consumer.Slot) string {
		if slot.IsFailover {
			return ""
		}
		return "would be missing on the new primary; give it failover = true, which needs PostgreSQL 17, or drop it"
	})
}

// checkSlotCopies returns nil if targetHost has a copy of each slot of the primary that has reached its element of startPositions.
// It adds the present position of a slot without one, since the copy of a slot that keeps advancing is always behind.
func (o *Operator) checkSlotCopies(ctx context.Context, group *shardmap.Group, targetHost string, startPositions map[string]int64) error {
	targetIndex := group.FindReplicaIndex(targetHost)
	if targetIndex < 0 || targetIndex == group.PrimaryIndex {
		return nil
	}
	slots, err := o.readConsumerSlots(ctx, group.Name, group.GetPrimary())
	if err != nil || len(slots) == 0 {
		return err
	}
	copies, err := o.readConsumerSlots(ctx, group.Name, group.Replicas[targetIndex])
	if err != nil {
		return err
	}
	return o.checkConsumers(group.GetPrimary(), slots, func(_ string, slot consumer.Slot) string {
		if startPositions[slot.Name] == 0 {
			startPositions[slot.Name] = slot.ConfirmedPosition
		}
		if slices.ContainsFunc(copies, func(other consumer.Slot) bool {
			return other.IsCopy && other.Name == slot.Name && other.ConfirmedPosition >= startPositions[slot.Name]
		}) {
			return ""
		}
		return "is not yet synchronized to host " + targetHost + "; let its consumer advance it"
	})
}

// checkReplacedConsumers refuses to delete the replica of group on host while it answers, and has a slot that exists only there.
func (o *Operator) checkReplacedConsumers(ctx context.Context, group *shardmap.Group, host string) error {
	index := group.FindReplicaIndex(host)
	if index < 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	slots, _ := o.readConsumerSlots(ctx, group.Name, group.Replicas[index]) // The host may be down, which has already ended its feeds.
	return o.checkConsumers(group.Replicas[index], slots, func(_ string, slot consumer.Slot) string {
		if slot.IsFailover {
			return ""
		}
		return "would be deleted with its replica; move its consumer to a slot with failover = true, and drop it"
	})
}
