package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/cli/localcluster"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/control/api"
	"github.com/pgrekey/pgrekey/internal/control/bootstrap"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

// sessionTimeout limits the wait for a majority of the controllers.
const sessionTimeout = 30 * time.Second

// clientFlags name a cluster in one of three ways.
type clientFlags struct {
	dataDirectory, configPath, endpoints, credentialsPath string
}

// addClientFlags adds the flags that name a cluster to command and its subcommands.
func addClientFlags(command *cobra.Command) *clientFlags {
	f, flags := &clientFlags{}, command.PersistentFlags()
	flags.StringVar(&f.dataDirectory, "data-dir", "", "directory of a local cluster (PGREKEY_DATA_DIR)")
	flags.StringVar(&f.configPath, "config", "", "configuration file of a deployed cluster (PGREKEY_CONFIG)")
	flags.StringVar(&f.endpoints, "endpoints", "", "comma-separated host:port of the controllers' admin API (PGREKEY_ENDPOINTS)")
	flags.StringVar(&f.credentialsPath, "credentials", "", "credentials file, for --endpoints (PGREKEY_CREDENTIALS)")
	return f
}

// applyEnvironment reads the variables unless a flag names the cluster.
func (f *clientFlags) applyEnvironment() {
	if f.dataDirectory == "" && f.configPath == "" && f.endpoints == "" {
		f.dataDirectory, f.configPath, f.endpoints = os.Getenv("PGREKEY_DATA_DIR"), os.Getenv("PGREKEY_CONFIG"), os.Getenv("PGREKEY_ENDPOINTS")
	}
	f.credentialsPath = cmp.Or(f.credentialsPath, os.Getenv("PGREKEY_CREDENTIALS"))
}

func (f *clientFlags) loadClient() (*config.Client, error) {
	f.applyEnvironment()
	configPath := f.configPath
	switch {
	case f.dataDirectory != "" && f.configPath == "" && f.endpoints == "":
		if configPath = filepath.Join(f.dataDirectory, config.ClusterFileName); !fileutil.IsPresent(configPath) {
			return nil, fmt.Errorf("%s contains no cluster; create one with `pgrekey cluster up` or `pgrekey cluster attach`", f.dataDirectory)
		}
	case f.configPath != "" && f.dataDirectory == "" && f.endpoints == "":
	case f.endpoints != "" && f.dataDirectory == "" && f.configPath == "":
		if f.credentialsPath == "" {
			return nil, errors.New("--endpoints needs the cluster's credentials file; pass --credentials")
		}
		credentials, err := config.LoadCredentials(f.credentialsPath)
		return &config.Client{Endpoints: strings.Split(strings.ReplaceAll(f.endpoints, " ", ""), ","), Credentials: credentials}, err
	default:
		return nil, errors.New("name the cluster with exactly one of --data-dir, --config and --endpoints")
	}
	node, err := config.LoadNode(configPath, "")
	if err == nil && f.dataDirectory != "" {
		err = localcluster.CheckOwnership(f.dataDirectory, node.Cluster)
	}
	if err != nil {
		return nil, err
	}
	return node.BuildClient(), nil
}

func (f *clientFlags) createAPIClient() (*api.Client, error) {
	configuration, err := f.loadClient()
	if err != nil {
		return nil, err
	}
	return api.NewClient(configuration), nil
}

// runInSession calls run with a session of the cluster. Such a session needs the configuration file, which --endpoints does not give.
func (f *clientFlags) runInSession(ctx context.Context, run func(context.Context, *bootstrap.Session) error) error {
	if _, err := f.loadClient(); err != nil {
		return err
	} else if f.endpoints != "" {
		return errors.New("this command connects to etcd and to the shards; name the cluster with --config or --data-dir")
	}
	node, err := config.LoadNode(cmp.Or(f.configPath, filepath.Join(f.dataDirectory, config.ClusterFileName)), "")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(sessionTimeout, func() { cancel(errors.New("check that the controllers are running")) })
	session, err := bootstrap.OpenSession(ctx, node)
	if timer.Stop(); err != nil {
		return err
	}
	return run(ctx, session)
}

// addConfigFlag adds --config, and returns a function that loads the configuration of the node called name.
func addConfigFlag(command *cobra.Command) func(name string) (*config.Node, error) {
	path := command.Flags().String("config", os.Getenv("PGREKEY_CONFIG"), "configuration file of the cluster (PGREKEY_CONFIG)")
	return func(name string) (*config.Node, error) {
		if *path == "" {
			return nil, errors.New("pass the cluster's configuration file as --config")
		}
		if command.Name() == routerRole {
			return config.LoadRouterNode(*path, name)
		}
		return config.LoadNode(*path, name)
	}
}

// addTableKeyFlag adds --table-key, and returns a function that parses its values after those of a file.
func addTableKeyFlag(command *cobra.Command) func(fileTexts ...string) ([]catalog.TableKey, error) {
	texts := command.Flags().StringArray("table-key", nil,
		"TABLE=COLUMNS for a table that names the key's columns differently, or TABLE= for one that stays on one shard (repeatable)")
	return func(fileTexts ...string) ([]catalog.TableKey, error) {
		keys, err := catalog.ParseTableKeys(append(fileTexts, *texts...))
		if err != nil {
			return nil, fmt.Errorf("--table-key: %w", err)
		}
		return keys, nil
	}
}

// addAssumptionFlags adds the flags with which the first layout accepts what its shards cannot enforce.
func addAssumptionFlags(command *cobra.Command, assumed *preflight.Assumptions) {
	command.Flags().StringArrayVar(&assumed.Unique, "assume-unique", nil,
		"a unique constraint without the shard key that the application enforces, or all")
	command.Flags().StringArrayVar(&assumed.Colocated, "assume-colocated", nil,
		"a foreign key, trigger or other code whose rows always have equal values of the shard key, or all")
}

func parseKeyFlag(text string) ([]string, error) {
	columns, err := catalog.ParseKey(text)
	if err != nil {
		return nil, fmt.Errorf("--key: %w", err)
	}
	return columns, nil
}

func addIgnoredSlotsFlag(command *cobra.Command, names *[]string) {
	command.Flags().StringSliceVar(names, "ignore-slot", nil, "`names` of logical consumers' slots whose feed the command may end or duplicate")
}
