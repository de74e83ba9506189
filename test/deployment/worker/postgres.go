package worker

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/model/sizing"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// Database is the application's database on the servers of StartServers.
const Database = "app"

const retentionBytes = 16 << 30

// ServerRequest describes a PostgreSQL server that pgrekey does not manage.
type ServerRequest struct {
	// Directory is relative to the data directory of the configuration.
	Directory string
	// Addresses has the host:port of each server of the shard, the primary first. This server is at Index.
	Addresses []string
	Index     int
	// MachineServerCount is the number of servers that share the machine's memory.
	MachineServerCount int
}

func (s *Server) openInstance(directory, address string) (*postgres.Instance, error) {
	if !filepath.IsLocal(directory) {
		return nil, fmt.Errorf("the directory %q is outside of data_directory", directory)
	}
	installation, err := postgres.OpenInstallation(s.node.Postgres.BinDirectory)
	return &postgres.Instance{
		DirectLogins: []auth.DirectLogin{{Role: auth.AllRoles, Network: "0.0.0.0/0"}},
		Installation: installation, Credentials: s.node.Credentials, Directory: filepath.Join(s.node.DataDirectory, directory), Address: address,
	}, err
}

func (s *Server) startServers(ctx context.Context, requests []ServerRequest) (Empty, error) {
	var group errgroup.Group
	for _, request := range requests {
		group.Go(func() error { return s.startServer(ctx, request) })
	}
	return false, group.Wait()
}

func (s *Server) startServer(ctx context.Context, request ServerRequest) error {
	instance, err := s.openInstance(request.Directory, request.Addresses[request.Index])
	if err != nil {
		return err
	}
	if request.Index == 0 {
		err = s.initializePrimary(ctx, instance)
	} else {
		err = takeBaseBackup(ctx, instance, request)
	}
	if err != nil {
		return err
	}
	if err := instance.WriteConfiguration(s.buildSettings(instance, request)); err != nil {
		return err
	}
	postmaster, err := instance.Start()
	if err != nil {
		return err
	}
	return instance.WaitUntilReady(ctx, postmaster)
}

func (s *Server) initializePrimary(ctx context.Context, instance *postgres.Instance) error {
	if err := instance.Initialize(ctx, Database); err != nil {
		return err
	}
	command, err := instance.CreateCommand(ctx, "pg_resetwal")
	if err != nil {
		return err
	}
	dataPath := filepath.Join(command.Directory, postgres.DataDirectoryName)
	return command.Execute("--wal-segsize", strconv.Itoa(s.node.Postgres.WALSegmentMegabytes), dataPath)
}

func formatStandbyName(index int) string { return fmt.Sprint("standby", index) }

func takeBaseBackup(ctx context.Context, instance *postgres.Instance, request ServerRequest) error {
	connector, err := postgres.NewConnector(instance.Credentials)
	if err := errors.Join(err, instance.CreateDirectory()); err != nil {
		return err
	}
	command, err := instance.CreateCommand(ctx, "pg_basebackup")
	if err != nil {
		return err
	}
	connector.AddConnection(command.Cmd, request.Addresses[0], Database)
	err = command.Execute("--pgdata", filepath.Join(command.Directory, postgres.DataDirectoryName),
		"--checkpoint=fast", "--status-interval=1", "--create-slot", "--slot", formatStandbyName(request.Index))
	if err != nil {
		return err
	}
	return instance.WriteDataFile(postgres.StandbySignalName, "")
}

// buildSettings returns the settings of a managed instance, so that only the way of the move differs.
func (s *Server) buildSettings(instance *postgres.Instance, request ServerRequest) map[string]string {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // It fails only for an invalid pointer.
	//nolint:gosec // Below 2^63 bytes.
	machine := sizing.Machine{MemoryBytes: int64(system.Totalram) * int64(system.Unit), InstanceCount: int64(request.MachineServerCount)}
	_, machine.DiskBytes, _ = fileutil.MeasureFileSystem(instance.Directory) // The directory was just created.
	settings := instance.Installation.BuildDefaultSettings(postgres.Limits{
		SharedBufferBytes: machine.ComputeSharedBufferBytes(), MaxWALBytes: machine.ComputeMaxWALBytes(),
		RetentionBytes: retentionBytes, ConnectionCount: sizing.MinConnectionCount,
	})
	maps.Copy(settings, s.node.Postgres.Settings)
	var names []string
	for index := 1; index < len(request.Addresses); index++ {
		names = append(names, formatStandbyName(index))
	}
	if len(names) > 0 {
		settings["synchronous_standby_names"] = fmt.Sprintf("ANY %d (%s)", len(request.Addresses)/2, strings.Join(names, ", "))
	}
	if name := formatStandbyName(request.Index); request.Index > 0 {
		settings["backend_flush_after"] = postgres.BulkFlushSize
		settings["primary_conninfo"], settings["primary_slot_name"] = instance.FormatPrimaryConnection(request.Addresses[0], Database, name), name
	}
	return settings
}

func (s *Server) deleteServers(_ context.Context, requests []ServerRequest) (Empty, error) {
	for _, request := range requests {
		instance, err := s.openInstance(request.Directory, "")
		if err == nil {
			err = instance.Kill()
		}
		if err == nil {
			err = os.RemoveAll(instance.Directory)
		}
		if err != nil {
			return false, err
		}
	}
	return false, nil
}
