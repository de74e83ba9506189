package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/cli/localcluster"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// releaseVersion is set by `make release`. Other builds have the version that Go derives from the repository.
var releaseVersion string

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the version, and those of the stored formats", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			version, commit := readBuildVersion()
			_, err := fmt.Fprintf(command.OutOrStdout(),
				"pgrekey %s\ncommit: %s\nbuilt with: %s %s/%s\nformats: etcd %d, database schema %d, local data directory %d\n",
				version, commit, runtime.Version(), runtime.GOOS, runtime.GOARCH, shardmap.FormatVersion, fence.FormatVersion,
				localcluster.FormatVersion)
			return err
		},
	}
}

func readBuildVersion() (version, commit string) {
	settings := map[string]string{}
	if build, isKnown := debug.ReadBuildInfo(); isKnown {
		version = build.Main.Version
		for _, setting := range build.Settings {
			settings[setting.Key] = setting.Value
		}
	}
	if commit = cmp.Or(settings["vcs.revision"], "unknown"); settings["vcs.modified"] == "true" {
		commit += " (modified)"
	}
	return cmp.Or(releaseVersion, version, "unknown"), commit
}
