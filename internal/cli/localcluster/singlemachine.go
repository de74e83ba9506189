package localcluster

import (
	"maps"
	"strings"

	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// walSegmentMegabytes saves 24 MB or more of disk space in each instance.
const walSegmentMegabytes = 4

// configureSingleMachine adds to the configuration file what many servers on one machine need, unless it has that.
func (d dataDirectory) configureSingleMachine() error {
	path, cluster := d.getPath(config.ClusterFileName), &config.Cluster{}
	if err := config.ReadYAML(path, cluster); err != nil || cluster.IsSingleMachine {
		return err
	}
	settings, err := addSingleMachineSettings(cluster, cluster.Postgres.Settings)
	if err != nil {
		return err
	}
	cluster.IsSingleMachine, cluster.Postgres.WALSegmentMegabytes, cluster.Postgres.Settings = true, walSegmentMegabytes, settings
	return config.WriteYAML(path, cluster)
}

// addSingleMachineSettings returns the postgres.settings of cluster if the user has chosen userSettings.
func addSingleMachineSettings(cluster *config.Cluster, userSettings map[string]string) (map[string]string, error) {
	installation, err := postgres.OpenInstallation(cluster.Postgres.BinDirectory)
	if err != nil {
		return nil, err
	}
	settings := installation.BuildSingleMachineSettings()
	for name := range userSettings {
		delete(settings, strings.ToLower(name))
	}
	maps.Copy(settings, userSettings)
	return settings, nil
}
