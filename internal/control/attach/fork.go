package attach

import (
	"context"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// A drill beside a primary that has stopped since looks like a failover. They differ in the WAL of the other standbys:
// after a drill, they have acknowledged commits beyond the point at which the promoted server's timeline forked.

// listUnprovenStandbys returns the addresses of the other standbys of group that can have WAL which the server at promotedAddress lacks.
// That server is on timeline. A standby that does not answer is among them.
func (m *Monitor) listUnprovenStandbys(ctx context.Context, group *shardmap.Group, promotedAddress string, timeline uint32) (unproven []string) {
	var addresses []string
	for index, address := range group.Attachment.Addresses {
		if index != group.PrimaryIndex && address != promotedAddress {
			addresses = append(addresses, address)
		}
	}
	if len(addresses) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, commitProbeTimeout)
	defer cancel()
	ancestorEnds, err := m.readAncestorEnds(ctx, group.Attachment, promotedAddress, timeline)
	if err != nil {
		return addresses
	}
	isContained := fanout.CollectResults(addresses, func(address string) (bool, error) {
		conn, err := m.connectForReplication(ctx, group.Attachment, address)
		if err != nil {
			return false, err
		}
		defer conn.Close(ctx)
		// A restarted standby reports the end of its WAL only once it has replayed that, and has requested more.
		var hasReportedEnd bool
		err = conn.QueryRow(ctx, "SELECT pg_is_in_recovery() AND pg_last_wal_receive_lsn() IS NOT NULL").Scan(&hasReportedEnd)
		if err != nil || !hasReportedEnd {
			return false, err
		}
		system, err := pglogrepl.IdentifySystem(ctx, conn.PgConn())
		standbyTimeline := uint32(system.Timeline) //nolint:gosec // It is positive.
		return system.SystemID == group.Attachment.SystemID &&
			(standbyTimeline == timeline || walpos.LSN(system.XLogPos) <= ancestorEnds[standbyTimeline]), err
	})
	for _, address := range addresses {
		if !isContained[address] {
			unproven = append(unproven, address)
		}
	}
	return unproven
}

// readAncestorEnds returns the position at which each ancestor of timeline ends on the server at address.
func (m *Monitor) readAncestorEnds(ctx context.Context, attachment *shardmap.Attachment, address string, timeline uint32,
) (map[uint32]walpos.LSN, error) {
	conn, err := m.connectForReplication(ctx, attachment, address)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	file, err := pglogrepl.TimelineHistory(ctx, conn.PgConn(), int32(timeline)) //nolint:gosec // The replication protocol's representation.
	return postgres.ParseTimelineHistory(string(file.Content)), err
}

func (m *Monitor) connectForReplication(ctx context.Context, attachment *shardmap.Attachment, address string) (*pgx.Conn, error) {
	connConfig := m.Connector.WithLogin(&attachment.Login).BuildConfig(address, m.View.GetState().Settings.Database)
	connConfig.RuntimeParams["replication"], connConfig.DefaultQueryExecMode = "database", pgx.QueryExecModeSimpleProtocol
	return pgx.ConnectConfig(ctx, connConfig)
}
