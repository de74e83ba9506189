package attach

import (
	"context"
	"maps"
	"slices"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// A snapshot can be newer than every probe, so no knownPosition shows that a new primary is complete. Only standbys that kept running do,
// because a restore restarts a server. See journal/decisions/restore-repair.md.

// maxShutdownCheckpointBytes covers the record of a shutdown checkpoint and a page header within it. No commit fits in the remainder.
const maxShutdownCheckpointBytes = 160

// knownStandby is one start of a standby.
type knownStandby struct {
	Incarnation string `json:"incarnation"`
	// RequiredBytes is a flush position of the recorded primary after that start, or 0 before its next probe.
	// A standby that has reached it has every commit that it has ever acknowledged, even if it started from an old disk.
	RequiredBytes int64 `json:"required_bytes,omitempty"`
}

// isContinuedBy reports whether result is a probe of the same start, and shows every commit that the standby has acknowledged.
func (s knownStandby) isContinuedBy(result *probe) bool {
	return s.Incarnation == result.Incarnation && s.RequiredBytes > 0 && max(result.ReceivedWALBytes, result.RecoveredWALBytes) >= s.RequiredBytes
}

// recordStandbys updates knownPosition.Standbys by result, the probe of address. earlierStandbys is its value before that probe began.
func (h *walHistory) recordStandbys(group *shardmap.Group, address string, result *probe, earlierStandbys map[string]knownStandby) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	position := h.positions[group.Name]
	standbys := map[string]knownStandby{}
	maps.Copy(standbys, position.Standbys)
	if result.Timeline == 0 && standbys[address].Incarnation != result.Incarnation {
		standbys[address] = knownStandby{Incarnation: result.Incarnation}
	}
	if result.Timeline != 0 && result.Incarnation == group.Attachment.Incarnation {
		for standbyAddress, standby := range earlierStandbys {
			if standby.RequiredBytes == 0 && standbys[standbyAddress] == standby {
				standbys[standbyAddress] = knownStandby{Incarnation: standby.Incarnation, RequiredBytes: result.FlushedWALBytes}
			}
		}
	}
	position.Standbys = standbys
	h.positions[group.Name] = position
}

// isHistoryProven reports whether result, the primary at address that replaces the recorded one of group, is known to be no copy.
// It must have kept running as a standby, or have the WAL of enough standbys that did to include one that has acknowledged each commit.
func (m *Monitor) isHistoryProven(ctx context.Context, group *shardmap.Group, address string, result *probe) bool {
	attachment, standbys := group.Attachment, m.history.getPosition(group.Name).Standbys
	if attachment.Incarnation == "" || attachment.Incarnation == result.Incarnation || standbys[address].isContinuedBy(result) {
		return true
	}
	addresses := slices.Delete(slices.Clone(attachment.Addresses), group.PrimaryIndex, group.PrimaryIndex+1)
	ctx, cancel := context.WithTimeout(ctx, commitProbeTimeout)
	defer cancel()
	isProven := fanout.CollectResults(addresses, func(standbyAddress string) (bool, error) {
		if standbyAddress == address || standbys[standbyAddress].RequiredBytes == 0 {
			return false, nil
		}
		return m.hasWALOfStandby(ctx, attachment, address, result, standbyAddress, standbys[standbyAddress])
	})
	unprovenCount := len(slices.DeleteFunc(addresses, func(standbyAddress string) bool { return isProven[standbyAddress] }))
	return unprovenCount+max(attachment.UnlistedStandbyCount, len(attachment.UnlistedNames.SeenNames)) < attachment.SynchronousStandbyCount
}

// hasWALOfStandby reports whether the server at standbyAddress is still known, and has no WAL that primary, the probe of address, lacks.
func (m *Monitor) hasWALOfStandby(ctx context.Context, attachment *shardmap.Attachment, address string, primary *probe,
	standbyAddress string, known knownStandby,
) (bool, error) {
	connector, database := m.Connector.WithLogin(&attachment.Login), m.View.GetState().Settings.Database
	conn, err := connector.Connect(ctx, standbyAddress, database)
	if err != nil {
		return false, err
	}
	defer conn.Close(ctx)
	first, err := readProbe(ctx, conn)
	if err != nil || first.Timeline != 0 || !known.isContinuedBy(&first) {
		return false, err
	}
	endBytes := primary.RecoveredWALBytes
	if !primary.HasRecovered {
		endBytes += maxShutdownCheckpointBytes
	}
	if first.ReceivedWALBytes <= endBytes {
		return true, nil
	}
	// The standby has commits that the primary has lost, or already follows it. Only in the second case can it replay a further record.
	primaryConn, err := connector.Connect(ctx, address, database)
	if err != nil {
		return false, err
	}
	defer primaryConn.Close(ctx)
	if _, err := fence.EmitBarrier(ctx, primaryConn); err != nil {
		return false, err
	}
	for {
		later, err := readProbe(ctx, conn)
		if err != nil || later.RecoveredWALBytes > first.ReceivedWALBytes || timeutil.Sleep(ctx, primaryRetryInterval) != nil {
			return err == nil && later.RecoveredWALBytes > first.ReceivedWALBytes, err
		}
	}
}
