package bootstrap

import (
	"context"
	"fmt"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
	"github.com/pgrekey/pgrekey/internal/shard/spareslot"
)

const slotRemovalTimeout = 5 * time.Second

// dropSpareSlots drops the spare slot on every listed server of groups, because no agent does so after their detachment.
// It calls warn for each server that can have kept one.
func (s *Session) dropSpareSlots(ctx context.Context, shardMap *shardmap.Map, groups []*shardmap.Group, warn func(text string)) {
	if shardMap.LastMove == nil {
		return
	}
	for _, group := range groups {
		for _, address := range group.Attachment.Addresses {
			if err := s.dropSpareSlot(ctx, shardMap, group, address); err != nil {
				warn(fmt.Sprintf("server %s of shard %s can have a slot that retains its WAL (%v); "+
					"when it is back, run SELECT pg_drop_replication_slot('%s') there", address, group.Name, err, spareslot.Name))
			}
		}
	}
}

func (s *Session) dropSpareSlot(ctx context.Context, shardMap *shardmap.Map, group *shardmap.Group, address string) error {
	ctx, cancel := context.WithTimeout(ctx, slotRemovalTimeout)
	defer cancel()
	conn, err := shardconn.BuildGroupConnector(s.Connector, shardMap, group).Connect(ctx, address, shardMap.Database)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return spareslot.DropSlots(ctx, conn)
}
