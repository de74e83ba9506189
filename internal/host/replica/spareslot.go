package replica

import (
	"context"
	"log/slog"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/spareslot"
)

const spareSlotTimeout = 2 * time.Second

// spareSlotFile creates the spare slot of a stopped standby.
type spareSlotFile struct {
	manager  *Manager
	logger   *slog.Logger
	instance *postgres.Instance
	self     *groupMember
}

// lacksSpareSlotFile is true only on a version whose standbys get a logical slot from a file, when they start.
func (s *spareSlotFile) lacksSpareSlotFile(group *shardmap.Group) bool {
	return s.manager.Installation.MajorVersion < spareslot.FirstStandbyDecodingVersion &&
		spareslot.IsRequired(s.manager.View.GetState().Map, group) &&
		!fileutil.IsPresent(s.instance.GetDataPath("pg_replslot", spareslot.Name))
}

// prepareSpareSlot saves a stopped standby the later restartForSpareSlot.
func (s *spareSlotFile) prepareSpareSlot(group *shardmap.Group, primaryAddress string) {
	if primaryAddress == "" || !s.lacksSpareSlotFile(group) {
		return
	}
	if err := s.writeSpareSlot(primaryAddress); err != nil {
		s.logger.Warn("cannot create the spare slot; the standby will restart for it", "error", err)
	}
}

func (s *spareSlotFile) writeSpareSlot(primaryAddress string) error {
	ctx, cancel := context.WithTimeout(context.Background(), spareSlotTimeout)
	defer cancel()
	primary, err := s.self.buildConnector().Connect(ctx, primaryAddress, s.self.database)
	if err != nil {
		return err
	}
	defer primary.Close(ctx)
	return spareslot.WriteStateFile(ctx, primary, s.instance)
}
