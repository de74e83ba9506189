package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/cli/localcluster"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/control/attach"
	"github.com/pgrekey/pgrekey/internal/control/bootstrap"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

// attachmentFile is the value of `cluster attach --file`.
type attachmentFile struct {
	attach.Servers         `yaml:",inline"`
	placement.ExistingRule `yaml:",inline"`
	preflight.Assumptions  `yaml:",inline"`
	Key                    string   `yaml:"key"`
	TableKeys              []string `yaml:"table_keys"`
	ReferenceTables        []string `yaml:"reference_tables"`
}

func newClusterAttachCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "attach", Short: "Adopt running PostgreSQL servers as the shards of a new local or deployed cluster", Args: cobra.NoArgs,
	}
	cluster, buildRequest, flags := addClientFlags(command), addAttachFlags(command), command.Flags()
	options := &localcluster.Options{
		IsFlagSet: func(name string) bool { return name != "key" && name != "reference-table" && flags.Changed(name) },
	}
	flags.IntVar(&options.ReplicaCount, "replicas", 3, "number of PostgreSQL instances of each managed shard of a later move")
	flags.IntVar(&options.RouterCount, "routers", 2, "number of routers of a local cluster")
	flags.IntVar(&options.FirstRouterPort, "port", 0, "port of the first router of a local cluster (default: free ports)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		request, err := buildRequest()
		if err != nil {
			return err
		}
		request.ReplicaCount = options.ReplicaCount
		options.ShardCount, options.KeyColumns, options.Schema = len(request.Servers.Attachments), request.KeyColumns, &bootstrap.Script{}
		if err := bootstrap.ValidateReplicaCount(request.ReplicaCount); err != nil {
			return err
		}
		options.Attach = func(ctx context.Context, session *bootstrap.Session) error {
			return session.RunAudited(ctx, "cluster attach", func() error {
				warnings, err := session.AttachShards(ctx, request)
				for _, warning := range warnings {
					command.PrintErrln("warning:", warning)
				}
				if err != nil {
					return err
				}
				state, err := session.GetStore().LoadState(ctx)
				if err == nil {
					command.PrintErr(state.DescribeAttachedRows())
				}
				return err
			})
		}
		if cluster.applyEnvironment(); cluster.dataDirectory == "" || cluster.configPath != "" {
			err = cluster.runInSession(command.Context(), options.Attach)
		} else if options.Executable, err = os.Executable(); err == nil {
			options.DataDirectory = cluster.dataDirectory
			err = localcluster.StartCluster(command.Context(), options)
		}
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "%d shards are attached. `pgrekey cluster status` lists the routers.\n", options.ShardCount)
		}
		return err
	}
	return command
}

// addAttachFlags adds the flags that describe existing shards, and returns a function that reads them. They add to --file.
func addAttachFlags(command *cobra.Command) func() (*bootstrap.AttachRequest, error) {
	flags := command.Flags()
	path := flags.String("file", "", "YAML file that describes the shards and their key function")
	addServers := addServerFlags(command, "shard")
	key := flags.String("key", "", "column of the existing shard key")
	function := flags.String("function", "", "existing key function: partition_hash, modulo, crc32, murmur3, murmur3_signed or range")
	readTableKeys := addTableKeyFlag(command)
	referenceTables := flags.StringArray("reference-table", nil, "table that every shard has a copy of (repeatable)")
	var assumed preflight.Assumptions
	addAssumptionFlags(command, &assumed)
	return func() (_ *bootstrap.AttachRequest, err error) {
		var file attachmentFile
		if *path != "" {
			if err := config.ReadYAML(*path, &file); err != nil {
				return nil, err
			}
		}
		file.Function = cmp.Or(keyspace.FunctionName(*function), file.Function)
		request := &bootstrap.AttachRequest{Rule: file.ExistingRule, ReferenceTables: append(file.ReferenceTables, *referenceTables...)}
		request.Assumed.Unique = slices.Concat(file.Unique, assumed.Unique)
		request.Assumed.Colocated = slices.Concat(file.Colocated, assumed.Colocated)
		if request.Servers, err = addServers(file.Servers); err != nil {
			return nil, err
		}
		if file.Function == "" {
			return request, nil // It can only update attached shards.
		}
		if request.KeyColumns, err = catalog.ParseKey(cmp.Or(*key, file.Key)); err != nil {
			return nil, fmt.Errorf("key: %w", err)
		}
		if request.TableKeys, err = readTableKeys(file.TableKeys...); err != nil {
			return nil, err
		}
		return request, nil
	}
}

// addServerFlags adds the flags that describe existing servers, and returns a function that adds their values to those of a file.
func addServerFlags(command *cobra.Command, dsnFlag string) func(attach.Servers) (*shardmap.ServerSet, error) {
	flags := command.Flags()
	dsns := flags.StringArray(dsnFlag, nil,
		"DSN of one existing shard, with all its hosts; the password comes from PGPASSWORD or ~/.pgpass (repeatable)")
	roles := flags.StringArray("role", nil, "NAME=VARIABLE: an application role, and the environment variable with its password (repeatable)")
	isWaived := flags.Bool("allow-asynchronous-failover", false, "accept existing shards whose failover can lose acknowledged writes")
	return func(servers attach.Servers) (*shardmap.ServerSet, error) {
		for _, dsn := range *dsns {
			if attach.HasPassword(dsn) {
				return nil, errors.New("other users can read the password in --" + dsnFlag + "; put it in PGPASSWORD, ~/.pgpass or the YAML file")
			}
			servers.Shards = append(servers.Shards, dsn)
		}
		for _, role := range *roles {
			name, variable, _ := strings.Cut(role, "=")
			servers.Roles = append(servers.Roles, attach.Role{Name: name, PasswordVariable: variable})
		}
		servers.AllowAsynchronousFailover = servers.AllowAsynchronousFailover || *isWaived
		return servers.ResolveServerSet()
	}
}

// addTargetFlags adds the flags that describe attached targets. The returned function returns nil if none is listed.
func addTargetFlags(command *cobra.Command) func() (*shardmap.ServerSet, error) {
	path := command.Flags().String("targets", "", "YAML file that lists existing empty databases as the new shards")
	addServers := addServerFlags(command, "target")
	return func() (*shardmap.ServerSet, error) {
		var servers attach.Servers
		if *path != "" {
			if err := config.ReadYAML(*path, &servers); err != nil {
				return nil, err
			}
		} else if !command.Flags().Changed("target") {
			return nil, nil
		}
		return addServers(servers)
	}
}
