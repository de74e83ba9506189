package replica

import (
	"context"
	"log/slog"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// maxPauseDuration is how long a primary's postmaster may be stopped by a signal. Its
// sessions keep answering the controller's probes meanwhile, but no client can connect.
const maxPauseDuration = 1200 * time.Millisecond

// primaryRole creates, serves and hands over the primary.
type primaryRole struct {
	manager    *Manager
	logger     *slog.Logger
	instance   *postgres.Instance
	self       *groupMember
	files      *dataFiles
	settings   *configurator
	supervisor *supervisor
	slots      *slotKeeper
	template   *templateCopier
	// failedSwitchoverID is replicastep.Observation.FailedSwitchoverID.
	failedSwitchoverID string
}

// createPrimary creates and publishes the first primary of a new group.
func (p *primaryRole) createPrimary(ctx context.Context, group *shardmap.Group) error {
	if p.instance.HasData() && !p.files.hasMarker(unpublishedMarker) {
		return newForeignDataError(p.instance.Directory)
	}
	if !p.instance.HasData() {
		if err := p.template.copyTemplate(ctx, group.LastTimeline); err != nil {
			return err
		}
	}
	if p.settings.firstConnectionCount == 0 {
		// An earlier agent may have started the instance with another count.
		if p.supervisor.server.postmaster != nil {
			return p.supervisor.killServer()
		}
		p.settings.firstConnectionCount = p.manager.measureMachine().ComputeConnectionCount()
	}
	if err := p.ensurePrimary(ctx, group); err != nil {
		return err
	}
	timeline := max(p.files.getDataDirectory().FindLastTimeline(), 1)
	return p.self.updateGroup(ctx, failover.PublishFirstPrimary(group.Term, timeline, p.settings.firstConnectionCount))
}

// ensurePrimary starts the instance as a primary. That is safe only if no other replica can have newer data.
func (p *primaryRole) ensurePrimary(ctx context.Context, group *shardmap.Group) error {
	if p.supervisor.server.postmaster == nil {
		if err := p.supervisor.killServer(); err != nil {
			return err
		}
		if err := p.supervisor.startServer(group, ""); err != nil {
			return err
		}
	}
	return p.supervisor.waitUntilAccepting(ctx)
}

// servePrimary keeps a running primary configured.
func (p *primaryRole) servePrimary(ctx context.Context, group *shardmap.Group) error {
	p.supervisor.server.isAccepting = true
	if !p.supervisor.server.isConfigured {
		return p.supervisor.reloadConfiguration(group, "")
	}
	if err := p.slots.releaseVacuum(ctx, group); err != nil {
		p.logger.Debug("cannot check the slots of the standbys", "error", err)
	}
	return nil
}

func (p *primaryRole) isPausedTooLong() bool {
	if !p.supervisor.server.postmaster.IsPaused() {
		p.supervisor.server.pausedSince = time.Time{}
		return false
	}
	if p.supervisor.server.pausedSince.IsZero() {
		p.supervisor.server.pausedSince = time.Now()
	}
	return time.Since(p.supervisor.server.pausedSince) > maxPauseDuration
}
