package tempcluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/pgrekey/pgrekey/internal/demo/example"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
)

const (
	destroyTimeout = 3 * time.Minute
	// interruptTimeout is the time between SIGINT and SIGKILL for a cancelled command.
	interruptTimeout = 30 * time.Second
	logTailLineCount = 15
)

// ClusterOptions describes a cluster with the example schema on workload.OldKey.
type ClusterOptions struct {
	// Binary is the path of the pgrekey program.
	Binary     string
	ShardCount int
	// ReplicaCount and RouterCount default to 3 and 2.
	ReplicaCount, RouterCount int
	// ParentDirectory defaults to the system's temporary directory.
	ParentDirectory string
	// Schema replaces the example schema. It must have the same reference tables.
	Schema string
	// ExtraSchema is SQL that follows the example schema.
	ExtraSchema string
	// ExtraArguments are passed to `cluster up`.
	ExtraArguments []string
	// Environment has NAME=VALUE entries that are added to the environment of every command.
	Environment []string
	// ConfigPath, unless empty, selects the deployed cluster with this configuration file instead of a local one.
	// Start then initializes it, and Destroy leaves it running.
	ConfigPath string
	// ShardLogin, unless nil, replaces the login in the DSN of each replica, which is no superuser on an attached shard.
	ShardLogin *url.Userinfo
}

// Cluster is a local cluster in a temporary directory.
type Cluster struct {
	// DataDirectory is the value of --data-dir.
	DataDirectory string
	options       ClusterOptions
	directory     string
}

// CreateCluster creates the directory of a cluster that has not started. The caller must call Destroy.
func CreateCluster(options ClusterOptions) (*Cluster, error) {
	directory, err := os.MkdirTemp(options.ParentDirectory, "pgrekey-cluster-")
	if err != nil {
		return nil, err
	}
	c := &Cluster{DataDirectory: filepath.Join(directory, "data"), options: options, directory: directory}
	err = errors.Join(
		os.Chmod(directory, 0o711), //nolint:gosec // As root, PostgreSQL runs as another user, which must traverse it.
		os.WriteFile(c.getSchemaPath(), []byte(cmp.Or(options.Schema, example.Schema)+"\n"+options.ExtraSchema), 0o600))
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return c, nil
}

// GetConfigPath returns the path of the cluster's configuration file.
func (c *Cluster) GetConfigPath() string {
	return cmp.Or(c.options.ConfigPath, filepath.Join(c.DataDirectory, "cluster.yaml"))
}

func (c *Cluster) getSchemaPath() string { return filepath.Join(c.directory, "schema.sql") }

// Start runs `cluster up`, which also restarts a stopped cluster, or `cluster init` on a deployed cluster.
func (c *Cluster) Start(ctx context.Context) error {
	arguments := []string{"cluster", "up", "--routers", strconv.Itoa(cmp.Or(c.options.RouterCount, 2))}
	if c.options.ConfigPath != "" {
		arguments = []string{"cluster", "init"}
	}
	arguments = append(arguments, "--shards", strconv.Itoa(c.options.ShardCount), "--key", workload.OldKey, "--schema", c.getSchemaPath(),
		"--replicas", strconv.Itoa(cmp.Or(c.options.ReplicaCount, 3)))
	for _, table := range example.ReferenceTables {
		arguments = append(arguments, "--reference-table", table)
	}
	_, err := c.RunCommand(ctx, append(arguments, c.options.ExtraArguments...)...)
	return err
}

// RunCommand runs pgrekey with arguments on the cluster, and returns its standard
// output. The error of a failed command contains both of its output streams.
func (c *Cluster) RunCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	location := []string{"--data-dir", c.DataDirectory}
	if c.options.ConfigPath != "" {
		location = []string{"--config", c.options.ConfigPath}
	}
	command := exec.CommandContext(ctx, c.options.Binary, slices.Concat(arguments, location)...)
	command.Env = append(os.Environ(), c.options.Environment...)
	var standardOutput, standardError bytes.Buffer
	command.Stdout, command.Stderr = &standardOutput, &standardError
	// In its own process group, `cluster down` survives a repeated Ctrl-C.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.WaitDelay = interruptTimeout
	if err := command.Run(); err != nil {
		return nil, fmt.Errorf("`pgrekey %s` failed: %w\n%s%s", strings.Join(arguments, " "), cmp.Or(context.Cause(ctx), err),
			&standardOutput, &standardError)
	}
	return standardOutput.Bytes(), nil
}

// Destroy stops the cluster and deletes its directory. If it cannot stop the cluster, it keeps the directory.
func (c *Cluster) Destroy() error {
	ctx, cancel := context.WithTimeout(context.Background(), destroyTimeout)
	defer cancel()
	if entries, _ := os.ReadDir(c.DataDirectory); len(entries) > 0 {
		if _, err := c.RunCommand(ctx, "cluster", "down"); err != nil {
			return fmt.Errorf("the cluster in %s may still be running: %w", c.DataDirectory, err)
		}
	}
	return os.RemoveAll(c.directory)
}

// CopyLogs copies every log file of the cluster to outputDirectory, which must exist.
func (c *Cluster) CopyLogs(outputDirectory string) (errs error) {
	for path, content := range c.readLogs {
		name := strings.ReplaceAll(strings.TrimPrefix(path, c.DataDirectory+"/"), "/", "_")
		errs = errors.Join(errs, os.WriteFile(filepath.Join(outputDirectory, name), content, 0o600)) //nolint:gosec // name has no separator.
	}
	return errs
}

// readLogs iterates over the log files. It skips an unreadable entry, because the logs only illustrate another failure.
func (c *Cluster) readLogs(yield func(path string, content []byte) bool) {
	_ = filepath.WalkDir(c.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Ext(path) != ".log" {
			return nil
		}
		if content, err := os.ReadFile(path); err == nil && !yield(path, content) { //nolint:gosec // The harness created the directory.
			return filepath.SkipAll
		}
		return nil
	})
}

// FormatLogTails returns the last warnings and errors of each log file of the cluster.
func (c *Cluster) FormatLogTails() string {
	var tails strings.Builder
	for path, content := range c.readLogs {
		lines := slices.DeleteFunc(strings.Split(string(content), "\n"), isRoutineLogLine)
		if len(lines) > 0 {
			fmt.Fprintf(&tails, "==> %s <==\n%s\n", path, strings.Join(lines[max(len(lines)-logTailLineCount, 0):], "\n"))
		}
	}
	return tails.String()
}

var (
	problemPattern = regexp.MustCompile(`WARN|ERROR|FATAL|PANIC|panic:|fatal error:`)
	// routinePattern matches the fence's refusals, which routers retry, and the probes of a starting server.
	routinePattern = regexp.MustCompile(`(ERROR|FATAL):  (this shard does not|.*range .*frozen|the database system is (starting|not yet))`)
)

func isRoutineLogLine(line string) bool {
	return !problemPattern.MatchString(line) || routinePattern.MatchString(line)
}

// WithBinary returns the same cluster, driven through the program at path.
func (c *Cluster) WithBinary(path string) *Cluster {
	other := *c
	other.options.Binary = path
	return &other
}
