// Package localcluster runs a whole cluster on one machine, in one data directory.
package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"go.yaml.in/yaml/v3"

	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/host/replica"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// FormatVersion is the version of the layout of a data directory. Version 2 has the result of configureSingleMachine.
const FormatVersion = 2

// The entries of a data directory.
const (
	manifestFileName    = "local.yaml"
	credentialsFileName = "credentials.yaml"
	logsDirectoryName   = "logs"
	nodesDirectoryName  = "nodes"
)

var entryNames = []string{nodesDirectoryName, logsDirectoryName, credentialsFileName, config.ClusterFileName, manifestFileName}

// manifest records what a local cluster was created with.
type manifest struct {
	FormatVersion int `yaml:"format_version"`
	// IsInitialized is false until the first `up` has stored the map.
	IsInitialized   bool     `yaml:"is_initialized"`
	ShardCount      int      `yaml:"shard_count"`
	ReplicaCount    int      `yaml:"replica_count"`
	KeyColumns      []string `yaml:"key_columns"`
	SchemaSHA256    string   `yaml:"schema_sha256"`
	ReferenceTables []string `yaml:"reference_tables"`
}

// dataDirectory is an absolute path without symbolic links. It identifies the cluster's processes.
type dataDirectory string

func openDirectory(path string) (dataDirectory, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("%s does not exist; create a cluster there with `pgrekey cluster up` or `pgrekey cluster attach`", path)
	}
	return dataDirectory(resolved), err
}

// openCluster is openDirectory for a directory that must contain a cluster.
func openCluster(path string) (dataDirectory, error) {
	directory, err := openDirectory(path)
	if err != nil {
		return "", err
	}
	if _, err = directory.readManifest(); errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("%s contains no cluster; create one with `pgrekey cluster up` or `pgrekey cluster attach`", directory)
	}
	return directory, err
}

func (d dataDirectory) getPath(elements ...string) string {
	return filepath.Join(string(d), filepath.Join(elements...))
}

func (d dataDirectory) getLogPath(name string) string {
	return d.getPath(logsDirectoryName, name+".log")
}

func (d dataDirectory) loadNode() (*config.Node, error) {
	return config.LoadNode(d.getPath(config.ClusterFileName), "")
}

func (d dataDirectory) readManifest() (*manifest, error) {
	path := d.getPath(manifestFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	// Another version may have other keys, so the version is read leniently first.
	var header struct {
		FormatVersion int `yaml:"format_version"`
	}
	if yaml.Unmarshal(content, &header) != nil || header.FormatVersion < 1 || header.FormatVersion > FormatVersion {
		return nil, fmt.Errorf("%s has format version %d, but this pgrekey reads version %d; use the release that created it, "+
			"or another --data-dir",
			path, header.FormatVersion, FormatVersion)
	}
	stored := &manifest{}
	return stored, config.ReadYAML(path, stored)
}

// upgradeFormat converts a directory whose manifest is stored to FormatVersion. It is idempotent.
func (d dataDirectory) upgradeFormat(stored *manifest) error {
	if stored.FormatVersion < FormatVersion {
		stored.FormatVersion = FormatVersion
		if err := config.WriteYAML(d.getPath(manifestFileName), stored); err != nil {
			return err
		}
	}
	return d.configureSingleMachine()
}

// acquireLock excludes a concurrent `up` or `down` until the returned file is closed.
func (d dataDirectory) acquireLock() (*os.File, error) {
	file, err := os.Open(string(d))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil { //nolint:gosec // A descriptor fits in an int.
		return nil, errors.Join(fmt.Errorf("another `pgrekey cluster` command is using %s; wait for it to finish: %w", d, err), file.Close())
	}
	return file, nil
}

// removeEntries deletes the cluster's files, the manifest last, and keeps any others.
func (d dataDirectory) removeEntries() error {
	for _, name := range entryNames {
		if err := os.RemoveAll(d.getPath(name)); err != nil {
			return err
		}
	}
	return nil
}

// getInstance returns an instance that can be found and stopped, but not started.
func (d dataDirectory) getInstance(host, shard string) *postgres.Instance {
	return &postgres.Instance{Directory: d.getPath(nodesDirectoryName, host, replica.ShardsDirectoryName, shard)}
}

// listInstances returns every instance that has a directory.
func (d dataDirectory) listInstances() []*postgres.Instance {
	paths, _ := fs.Glob(os.DirFS(d.getPath(nodesDirectoryName)), "*/"+replica.ShardsDirectoryName+"/*") // The pattern is valid.
	instances := make([]*postgres.Instance, len(paths))
	for index, path := range paths {
		elements := strings.Split(path, "/")
		instances[index] = d.getInstance(elements[0], elements[2])
	}
	return instances
}
