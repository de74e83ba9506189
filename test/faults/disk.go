package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
)

// memoryDiskOptions lets a tmpfs grow to half of the memory.
const memoryDiskOptions = "size=50%,mode=755"

func mountMemoryDisk(path string) error {
	if err := syscall.Mount("tmpfs", path, "tmpfs", 0, memoryDiskOptions); err != nil {
		return fmt.Errorf("mount a tmpfs at %s: %w", path, err)
	}
	return nil
}

// moveToHostDisks restarts the cluster with the directory of each host on its own tmpfs.
func (c *Cluster) moveToHostDisks(ctx context.Context) error {
	if _, err := c.RunCommand(ctx, "cluster", "down"); err != nil {
		return err
	}
	for _, host := range c.ListHosts() {
		directory := c.getNodeDirectory(host)
		original := directory + ".original"
		if err := errors.Join(os.Rename(directory, original), os.Mkdir(directory, 0o700), mountMemoryDisk(directory)); err != nil {
			return err
		}
		if err := errors.Join(runProgram("", "cp", "--archive", original+"/.", directory), os.RemoveAll(original)); err != nil {
			return err
		}
	}
	return c.Start(ctx)
}

// FillDisk leaves no free block on the disk of host. The cluster must have ClusterOptions.HasHostDisks.
func (c *Cluster) FillDisk(host string) (Heal, error) {
	directory := c.getNodeDirectory(host)
	resize := func(options string) error { return syscall.Mount("", directory, "", syscall.MS_REMOUNT, options) }
	for {
		var disk unix.Statfs_t
		if err := unix.Statfs(directory, &disk); err != nil {
			return nil, err
		}
		// A tmpfs refuses a size below its usage, which may have grown since Statfs.
		err := resize(fmt.Sprintf("nr_blocks=%d", disk.Blocks-disk.Bfree))
		if !errors.Is(err, syscall.EINVAL) || !isMountPoint(directory) {
			return func() error { return resize(memoryDiskOptions) }, err
		}
	}
}

func isMountPoint(path string) bool {
	var stat unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, 0, 0, &stat) == nil && stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

// Disk is the data directory of one replica or etcd member.
type Disk struct {
	Name      string
	directory string
	// user accepts the processes that have the directory open, and manager those that may write to it besides.
	user, manager Selector
}

// GetInstanceDisk returns the disk of instance.
func (c *Cluster) GetInstanceDisk(instance Instance) Disk {
	return Disk{
		Name: instance.String(), directory: c.getInstanceDirectory(instance), user: c.SelectInstance(instance),
		manager: SelectNode(instance.Host),
	}
}

// GetControllerDisk returns the disk of the etcd member of controller.
func (c *Cluster) GetControllerDisk(controller string) Disk {
	return Disk{
		Name: controller, directory: filepath.Join(c.getNodeDirectory(controller), "etcd"), user: SelectNode(controller),
		manager: SelectNode(controller),
	}
}

// HasFile reports whether relativePath exists, relative to the data directory.
func (d Disk) HasFile(relativePath string) bool {
	return fileutil.IsPresent(filepath.Join(d.directory, relativePath))
}

func (d Disk) getSnapshotPath() string { return d.directory + ".snapshot" }

// TakeSnapshot saves a crash-consistent copy of the disk for RestoreSnapshot.
func (d Disk) TakeSnapshot() error {
	resume, err := Pause(SelectAny(d.user, d.manager))
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(d.getSnapshotPath()), runProgram("", "cp", "--archive", d.directory, d.getSnapshotPath()), resume())
}

// RestoreSnapshot crashes the disk's user, and rolls the disk back to the last TakeSnapshot.
func (d Disk) RestoreSnapshot() (Heal, error) {
	return d.replaceContent(func() error { return os.Rename(d.getSnapshotPath(), d.directory) })
}

// Wipe crashes the disk's user, and deletes the disk's content.
func (d Disk) Wipe() (Heal, error) { return d.replaceContent(func() error { return nil }) }

// replaceContent changes the directory while its user is stopped, because a killed user is restarted at once.
func (d Disk) replaceContent(createContent func() error) (Heal, error) {
	resume, err := Pause(SelectAny(d.user, d.manager))
	if err != nil {
		return nil, err
	}
	users, listErr := ListProcesses(d.user)
	lostPath := d.directory + ".lost"
	err = errors.Join(listErr, os.Rename(d.directory, lostPath), createContent())
	signalProcesses(users, syscall.SIGKILL)
	return healNothing, errors.Join(err, resume(), os.RemoveAll(lostPath))
}
