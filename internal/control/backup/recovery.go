package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/model/maprestore"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	// shardsDirectoryName is where an agent finds its instances. A shard is recovered in recoveryDirectoryName, beside it.
	shardsDirectoryName   = "shards"
	recoveryDirectoryName = "recovery"
	// pointFileName is beside a recovered data directory, and has the name of its Point, so that a repeated command skips the shard.
	pointFileName        = "restore_point"
	recoveryLogName      = "recovery.log"
	recoveryPollInterval = 100 * time.Millisecond
)

// Recovery creates the data directories from which bootstrap.Session.RestoreMap rebuilds a cluster. It needs no running node.
type Recovery struct {
	Repository   Repository
	Point        *Point
	Cluster      *config.Cluster
	Installation *postgres.Installation
	// RestoreCommand is PostgreSQL's restore_command. It finds the shard's name in $PGREKEY_SHARD.
	RestoreCommand string
	JobCount       int
	Progress       io.Writer

	// layoutSearch sets lastLayoutID and layoutErr to the results of findLastArchivedLayout.
	layoutSearch sync.Once
	lastLayoutID int
	layoutErr    error
}

// RecoverHosts recovers the shards that belong to hosts. It deletes nothing but the remains of its own interrupted call.
func (r *Recovery) RecoverHosts(ctx context.Context, hosts []string) error {
	for _, host := range hosts {
		if !r.hasHost(host) {
			return fmt.Errorf("the configuration has no host %q", host)
		}
	}
	if err := r.checkNodesAreEmpty(hosts); err != nil {
		return err
	}
	shardPoints, shards := map[string]ShardPoint{}, []string{}
	for index, point := range r.Point.Shards {
		if !r.hasHost(point.Host) { // Every machine makes the same choice.
			point.Host = r.Cluster.Hosts[index%len(r.Cluster.Hosts)].Name
		}
		if slices.Contains(hosts, point.Host) {
			shardPoints[point.Shard], shards = point, append(shards, point.Shard)
		}
	}
	return runJobs(ctx, shards, r.JobCount, r.Progress, "recovered", func(ctx context.Context, shard string) error {
		return r.recoverShard(ctx, shardPoints[shard])
	})
}

func (r *Recovery) hasHost(name string) bool {
	return slices.ContainsFunc(r.Cluster.Hosts, func(host config.Host) bool { return host.Name == name })
}

// checkNodesAreEmpty refuses hosts, and any controller of this machine, with files that a recovery to Point has not written.
func (r *Recovery) checkNodesAreEmpty(hosts []string) error {
	names := slices.Clone(hosts)
	for _, controller := range r.Cluster.Controllers {
		names = append(names, controller.Name)
	}
	for _, name := range names {
		directory := filepath.Join(r.Cluster.DataDirectory, name)
		entries, _ := os.ReadDir(directory) // A missing directory is empty.
		instances, _ := os.ReadDir(filepath.Join(directory, shardsDirectoryName))
		isOtherEntry := func(entry fs.DirEntry) bool {
			return entry.Name() != shardsDirectoryName && entry.Name() != recoveryDirectoryName
		}
		isOtherInstance := func(entry fs.DirEntry) bool {
			return !r.isRecovered(filepath.Join(directory, shardsDirectoryName, entry.Name()))
		}
		if slices.ContainsFunc(entries, isOtherEntry) || slices.ContainsFunc(instances, isOtherInstance) {
			return fmt.Errorf("%s is not empty; stop all nodes of the cluster, and move away the contents of %s on every machine",
				directory, r.Cluster.DataDirectory)
		}
	}
	return nil
}

func (r *Recovery) isRecovered(instanceDirectory string) bool {
	name, _ := os.ReadFile(filepath.Join(instanceDirectory, pointFileName)) // A missing file names no point.
	return string(name) == r.Point.Name
}

func (r *Recovery) recoverShard(ctx context.Context, point ShardPoint) error {
	hostDirectory := filepath.Join(r.Cluster.DataDirectory, point.Host)
	finalDirectory := filepath.Join(hostDirectory, shardsDirectoryName, point.Shard)
	if r.isRecovered(finalDirectory) {
		return nil
	}
	instance := &postgres.Instance{Installation: r.Installation, Directory: filepath.Join(hostDirectory, recoveryDirectoryName, point.Shard)}
	if err := r.copyBase(ctx, instance, point.Shard); err != nil {
		return err
	}
	if err := r.replayArchive(ctx, instance, point); err != nil {
		logPath := filepath.Join(instance.Directory, recoveryLogName)
		return fmt.Errorf("the recovery to %s has failed: %w; check --restore-command and the archive. %s ends with:\n%s",
			r.Point.Name, err, logPath, postgres.ReadLogTail(logPath))
	}
	r.layoutSearch.Do(func() { r.lastLayoutID, r.layoutErr = r.findLastArchivedLayout(ctx, instance) })
	//nolint:gosec // The OS user of PostgreSQL must be able to enter it.
	err := errors.Join(r.layoutErr, os.MkdirAll(filepath.Dir(finalDirectory), 0o755),
		os.WriteFile(filepath.Join(instance.Directory, maprestore.LastLayoutFileName), []byte(strconv.Itoa(r.lastLayoutID)), 0o600),
		os.WriteFile(filepath.Join(instance.Directory, pointFileName), []byte(r.Point.Name), 0o600), fileutil.SyncFileSystem(instance.Directory))
	if err != nil {
		return err
	}
	return fileutil.RenameDurably(instance.Directory, finalDirectory)
}

// copyBase gives instance a verified copy of the base backup, which starts an archive recovery.
func (r *Recovery) copyBase(ctx context.Context, instance *postgres.Instance, shard string) error {
	if err := errors.Join(os.RemoveAll(instance.Directory), instance.CreateDirectory()); err != nil {
		return err
	}
	if err := os.CopyFS(instance.GetDataPath(), os.DirFS(r.Repository.getPath(baseDirectoryName, r.Point.BaseName, shard))); err != nil {
		return fmt.Errorf("copy base backup %s: %w", r.Point.BaseName, err)
	}
	// The contents of a directory change their owner before it does, so the OS user of PostgreSQL cannot replace one with a link meanwhile.
	var paths []string
	err := filepath.WalkDir(instance.GetDataPath(), func(path string, entry fs.DirEntry, err error) error {
		if paths = append(paths, path); err != nil {
			return err
		} else if entry.IsDir() {
			return os.Chmod(path, 0o700) //nolint:gosec // It is a directory.
		}
		return os.Chmod(path, 0o600) //nolint:gosec // The tree is not yet the OS user's.
	})
	for _, path := range slices.Backward(paths) {
		err = errors.Join(err, postgres.SetOwner(path))
	}
	if err != nil {
		return err
	}
	verifier, err := instance.CreateCommand(ctx, "pg_verifybackup")
	if err != nil {
		return err
	}
	if err := verifier.Execute("--quiet", "--no-parse-wal", filepath.Join(verifier.Directory, postgres.DataDirectoryName)); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(instance.GetDataPath(postgres.StandbySignalName)), instance.WriteDataFile("recovery.signal", ""))
}

// replayArchive runs a server that no client can reach until it has promoted itself at the point. PostgreSQL exits if the WAL ends before.
func (r *Recovery) replayArchive(ctx context.Context, instance *postgres.Instance, point ShardPoint) error {
	server, err := instance.CreateCommand(ctx, "postgres")
	if err != nil {
		return err
	}
	logFile, err := os.Create(filepath.Join(instance.Directory, recoveryLogName))
	if err != nil {
		return err
	}
	defer logFile.Close()
	server.Stdout, server.Stderr, server.Env = logFile, logFile, append(server.Env, "PGREKEY_SHARD="+point.Shard)
	arguments := []string{"-D", filepath.Join(server.Directory, postgres.DataDirectoryName)}
	for _, setting := range []string{
		"listen_addresses=", "unix_socket_directories=.", "ssl=off", "logging_collector=off", "log_destination=stderr", "shared_buffers=128MB",
		"archive_mode=off", "hot_standby=off", "autovacuum=off", "restart_after_crash=off", "restore_command=" + r.RestoreCommand,
		"recovery_target_name=" + r.Point.Name, fmt.Sprint("recovery_target_timeline=", point.Timeline), "recovery_target_action=promote",
	} {
		arguments = append(arguments, "-c", setting)
	}
	exited := make(chan error, 1)
	go func() { exited <- server.RunWithArguments(arguments...) }()
	for {
		select {
		case err := <-exited:
			return errors.Join(errors.New("the server has exited"), err)
		case <-time.After(recoveryPollInterval):
		}
		content, _ := os.ReadFile(instance.GetDataPath("postmaster.pid")) // The server creates it soon.
		var pid int
		if _, err := fmt.Sscan(string(content), &pid); err == nil && strings.HasSuffix(strings.TrimSpace(string(content)), "\nready") {
			return errors.Join(syscall.Kill(pid, syscall.SIGINT), <-exited)
		}
	}
}
