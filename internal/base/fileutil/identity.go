package fileutil

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const bootIDPath = "/proc/sys/kernel/random/boot_id"

// identifiableFileSystems cannot return to a snapshot while they are mounted, unlike Btrfs, ZFS and network file systems.
var identifiableFileSystems = []int64{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC}

// ReadIdentity returns a value that changes with a reboot, a new mount, and any change or
// replacement of the file at path, so that no copy of the file has it. It returns "" if there is none.
func ReadIdentity(path string) string {
	var file unix.Statx_t
	var fileSystem unix.Statfs_t
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil || unix.Statfs(path, &fileSystem) != nil || !slices.Contains(identifiableFileSystems, fileSystem.Type) ||
		unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BASIC_STATS|unix.STATX_MNT_ID_UNIQUE, &file) != nil ||
		file.Mask&unix.STATX_MNT_ID_UNIQUE == 0 {
		return ""
	}
	return fmt.Sprintf("%s/%d/%d/%d.%d", strings.TrimSpace(string(bootID)), file.Mnt_id, file.Ino, file.Ctime.Sec, file.Ctime.Nsec)
}

// IsWrittenInPlace reports whether the last change of the file at path was an ordinary write.
// A restore such as rsync's sets the modification time, which then differs from the change time.
func IsWrittenInPlace(path string) bool {
	var file unix.Stat_t
	return unix.Stat(path, &file) == nil && file.Mtim == file.Ctim
}
