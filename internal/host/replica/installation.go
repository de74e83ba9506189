package replica

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// SelectInstallation returns the installation for the instances of the host node, after it has accepted node's settings.
// A running instance ignores a configuration file with any error, so it could never detach from its primary or vote.
func SelectInstallation(ctx context.Context, node *config.Node) (*postgres.Installation, error) {
	installation, err := postgres.OpenInstallation(node.Postgres.BinDirectory)
	if err != nil {
		return nil, err
	}
	if versions := listMajorVersions(node); len(versions) > 0 && !slices.Contains(versions, installation.MajorVersion) {
		mismatch := fmt.Errorf("the instances in %s are of PostgreSQL %d, but %s has version %d; "+
			"set postgres.bin_directory to the programs of their version",
			node.GetDirectory(), versions[0], installation.BinDirectory, installation.MajorVersion)
		if node.Postgres.BinDirectory != "" {
			return nil, mismatch
		}
		if installation = postgres.FindInstallationOfVersion(versions[0]); installation == nil {
			return nil, mismatch
		}
	}
	if err := installation.CheckSettings(ctx, node.Postgres.Settings); err != nil {
		return nil, fmt.Errorf("PostgreSQL %d refuses postgres.settings: %w", installation.MajorVersion, err)
	}
	checker := &postgres.Instance{
		Installation: installation, Credentials: node.Credentials, Directory: filepath.Join(node.GetDirectory(), "library_check"),
	}
	if err := checker.CheckLibraries(ctx, node.Postgres.Settings); err != nil {
		return nil, fmt.Errorf("PostgreSQL %d refuses the libraries of postgres.settings: %w", installation.MajorVersion, err)
	}
	return installation, nil
}

// listMajorVersions returns the version of each data directory of the host that has a readable one.
func listMajorVersions(node *config.Node) (versions []int) {
	directory := filepath.Join(node.GetDirectory(), ShardsDirectoryName)
	entries, _ := os.ReadDir(directory) // A new host has no such directory.
	for _, entry := range entries {
		content, _ := os.ReadFile(filepath.Join(directory, entry.Name(), postgres.DataDirectoryName, identityFileName)) // It can be missing.
		if version, err := strconv.Atoi(strings.TrimSpace(string(content))); err == nil {
			versions = append(versions, version)
		}
	}
	return versions
}
