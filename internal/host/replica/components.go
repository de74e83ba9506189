package replica

import (
	"path/filepath"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// newReplica creates each component after those that it uses.
func newReplica(manager *Manager, state *shardmap.State, group *shardmap.Group, member shardmap.Replica, index int) *replica {
	r := &replica{shard: group.Name, group: group, cancelTerm: func() {}, groupChanged: make(chan struct{}, 1)}
	r.manager, r.logger = manager, manager.Logger.With("shard", group.Name)
	r.instance = manager.newInstance(filepath.Join(manager.getShardsDirectory(), group.Name), state.FormatReplicaAddress(member))
	r.archive = newWALArchive(r.instance, group.Name, manager.Node.Postgres.Settings)
	r.self = &groupMember{manager: r.manager, shard: group.Name, database: state.Settings.Database, member: member, index: index}
	r.health = &health{logger: r.logger}
	r.files = &dataFiles{shard: group.Name, instance: r.instance, view: manager.View}
	timelines := &historyFiles{instance: r.instance}
	r.settings = &configurator{manager: r.manager, instance: r.instance, self: r.self}
	spareSlot := &spareSlotFile{manager: r.manager, logger: r.logger, instance: r.instance, self: r.self}
	r.supervisor = &supervisor{
		manager: r.manager, logger: r.logger, instance: r.instance, self: r.self, files: r.files, timelines: timelines,
		settings: r.settings, spareSlot: spareSlot,
	}
	r.disk = &diskIdentity{logger: r.logger, instance: r.instance, self: r.self, supervisor: r.supervisor}
	slots := &slotKeeper{self: r.self, supervisor: r.supervisor}
	r.fetcher = &walFetcher{
		logger: r.logger, self: r.self, files: r.files, timelines: timelines, supervisor: r.supervisor, disk: r.disk, slots: slots,
	}
	detacher := &detacher{
		manager: r.manager, logger: r.logger, instance: r.instance, self: r.self, files: r.files, timelines: timelines,
		supervisor: r.supervisor, disk: r.disk, fetcher: r.fetcher, archive: r.archive,
	}
	r.voter = &voter{
		logger: r.logger, archive: r.archive, self: r.self, files: r.files, timelines: timelines, supervisor: r.supervisor,
		disk: r.disk, slots: slots, fetcher: r.fetcher, detacher: detacher,
	}
	rebuilder := &rebuilder{
		manager: r.manager, logger: r.logger, instance: r.instance, self: r.self, files: r.files, supervisor: r.supervisor,
		slots: slots, fetcher: r.fetcher,
	}
	rewinder := &rewinder{
		manager: r.manager, logger: r.logger, instance: r.instance, self: r.self, files: r.files, timelines: timelines,
		supervisor: r.supervisor, disk: r.disk,
	}
	r.restarter = &restarter{
		manager: r.manager, logger: r.logger, self: r.self, health: r.health, spareSlot: spareSlot, supervisor: r.supervisor,
	}
	r.replacer = &replacer{logger: r.logger, self: r.self, supervisor: r.supervisor, knownReplicas: group.Replicas}
	r.standby = &standbyRole{
		manager: r.manager, logger: r.logger, instance: r.instance, self: r.self, files: r.files, supervisor: r.supervisor,
		slots: slots, fetcher: r.fetcher, detacher: detacher, rebuilder: rebuilder, rewinder: rewinder, restarter: r.restarter,
		replacer: r.replacer, requestReconciliation: func() { sendWithoutBlocking(r.groupChanged) },
	}
	template := &templateCopier{manager: r.manager, instance: r.instance, self: r.self, files: r.files}
	r.primary = &primaryRole{
		manager: r.manager, logger: r.logger, instance: r.instance, self: r.self, files: r.files, settings: r.settings,
		supervisor: r.supervisor, slots: slots, template: template,
	}
	return r
}
