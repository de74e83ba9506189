package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
)

// No content of a disk can prove that it is not an old copy, but a copy cannot reproduce what the kernel
// knows about the original files. So a voter records a disk ID, and a restart that finds the same ID has
// forgotten nothing. Every doubt, such as a reboot, changes the ID. See journal/decisions/etcd-membership.md.

const (
	// identityFileName is an empty file beside the Raft log, which etcd ignores.
	identityFileName = "identity"
	// initializedFileName is an empty file beside it. It exists once the store has the settings.
	initializedFileName = "initialized"
	// The following files are in the node's directory.
	diskIDFileName = "disk-id"
	trustFileName  = "trust-disk"
)

const initializationPollInterval = 200 * time.Millisecond

// TrustDisk lets the waiting controller of node vote with its disk although another member is absent. It does not affect a later process.
func TrustDisk(node *config.Node) error {
	if _, err := node.FindController(); err != nil {
		return err
	}
	if err := fileutil.WriteDurably(filepath.Join(node.GetDirectory(), trustFileName), nil); err != nil {
		return fmt.Errorf("%w; run the command on the machine of %s, as its user", err, node.Name)
	}
	return nil
}

func (m *Member) getNodePath(name string) string { return filepath.Join(m.node.GetDirectory(), name) }

func (m *Member) getLogPath(name string) string {
	return filepath.Join(datadir.ToWALDir(m.getDataDirectory()), name)
}

// readDiskID returns "" if there is none. The ID includes the peer URL, because a member at another address must join anew.
func (m *Member) readDiskID() string {
	identity := fileutil.ReadIdentity(m.getLogPath(identityFileName))
	if identity == "" {
		return ""
	}
	return identity + " " + formatPeerURL(m.controller)
}

// recordDisk requires that the member is a voter.
func (m *Member) recordDisk() error {
	if path := m.getLogPath(identityFileName); !fileutil.IsPresent(path) {
		if err := os.WriteFile(path, nil, 0o600); err != nil {
			return err
		}
	}
	return fileutil.WriteDurably(m.getNodePath(diskIDFileName), []byte(m.readDiskID()))
}

// checkRecordedDisk reports whether the log is the one that recordDisk saw. It must run before etcd writes to the log.
func (m *Member) checkRecordedDisk() bool {
	recordedID, _ := os.ReadFile(m.getNodePath(diskIDFileName)) // A missing file proves nothing.
	// A restore in place skips the identity file, which is unchanged, but not the last segment.
	paths, _ := filepath.Glob(m.getLogPath("*.wal")) // Without a match, there is no proof.
	return len(recordedID) > 0 && string(recordedID) == m.readDiskID() && len(paths) > 0 && fileutil.IsWrittenInPlace(paths[len(paths)-1])
}

// recordInitialization creates initializedFileName when the started member's own store has the settings.
func (m *Member) recordInitialization(ctx context.Context) {
	for ok := true; ok; ok = timeutil.Sleep(ctx, initializationPollInterval) == nil {
		response, err := m.server.Load().Server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(settingsKey), Serializable: true})
		if err == nil && len(response.Kvs) > 0 && os.WriteFile(m.getLogPath(initializedFileName), nil, 0o600) == nil {
			return
		}
	}
}

// invalidateDisk makes the next start join as a learner, which repairs a member that etcd rejects. It returns cause.
func (m *Member) invalidateDisk(cause error) error {
	return errors.Join(cause, os.RemoveAll(m.getNodePath(diskIDFileName)))
}
