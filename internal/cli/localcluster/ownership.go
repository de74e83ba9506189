package localcluster

import (
	"fmt"
	"net"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/process"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
)

const ownershipDialTimeout = time.Second

// CheckOwnership fails if the addresses in the directory path lead to the processes of another directory.
// A copy of a data directory has the addresses and the credentials of its original.
func CheckOwnership(path string, cluster *config.Cluster) error {
	directory, err := openDirectory(path)
	if err != nil {
		return err
	}
	if _, err := directory.readManifest(); err != nil {
		return nil //nolint:nilerr // Without a manifest, the processes are not a supervisor's.
	}
	if pids, err := process.List(directory.isOwnProcess); err != nil || len(pids) > 0 {
		return err
	}
	dialer := net.Dialer{Timeout: ownershipDialTimeout}
	for _, controller := range cluster.Controllers {
		if conn, err := dialer.Dial("tcp", controller.FormatAPIAddress()); err == nil {
			_ = conn.Close() // Nothing was sent.
			return fmt.Errorf("the cluster in %s is not running, but another process listens on %s of its %s; "+
				"if the directory is a copy or an original, stop the other one with `pgrekey cluster down`",
				directory, controller.FormatAPIAddress(), controller.Name)
		}
	}
	return nil
}
