package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/control/bootstrap"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	// startTimeout is generous, because an instance may have a long crash recovery.
	startTimeout = 15 * time.Minute
	// maxExitCount is the number of exits of one process after which a start has failed.
	maxExitCount         = 5
	failureCheckInterval = 500 * time.Millisecond
	routerPollInterval   = 20 * time.Millisecond
	routerTimeout        = 5 * time.Second
)

// StartCluster creates or restarts the cluster that options names, and returns when its routers answer.
// If it fails, it stops what it started, and it deletes a cluster that it was creating and that has no map yet.
func StartCluster(ctx context.Context, options *Options) error {
	if _, err := os.Stat(options.DataDirectory); errors.Is(err, fs.ErrNotExist) {
		if err := options.validateOptions(); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(options.DataDirectory, 0o755); err != nil { //nolint:gosec // The OS user of PostgreSQL must be able to enter it.
		return err
	}
	directory, err := openDirectory(options.DataDirectory)
	if err != nil {
		return err
	}
	lockFile, err := directory.acquireLock()
	if err != nil {
		return err
	}
	defer lockFile.Close()
	stored, err := directory.readManifest()
	if err == nil && !stored.IsInitialized {
		if err := directory.resolveFirstStart(ctx, options.Executable, stored); err != nil {
			return fmt.Errorf("an earlier first start was interrupted, and may have stored data in %s; "+
				"remove the cause or delete the directory: %w", directory, err)
		}
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = directory.checkUnused()
	case err == nil && stored.IsInitialized:
		return directory.restartCluster(ctx, options, stored)
	case err == nil:
		err = directory.destroyCluster() // An earlier first start was killed before it had stored the map.
	}
	if err != nil {
		return err
	}
	created := options.buildManifest()
	if err = directory.createCluster(ctx, options, created); err == nil {
		return nil
	} else if created.IsInitialized {
		return errors.Join(err, directory.stopProcesses())
	}
	return errors.Join(err, directory.destroyCluster())
}

// resolveFirstStart starts the processes of an interrupted first start, and marks stored as initialized if they have a map.
// Such a cluster has kept running, and can have taken writes.
func (d dataDirectory) resolveFirstStart(ctx context.Context, executable string, stored *manifest) error {
	if !fileutil.IsPresent(d.getPath(logsDirectoryName)) && len(d.listInstances()) == 0 { // No process has started.
		return nil
	}
	node, err := d.loadNode()
	if err != nil {
		return err
	}
	errResolved := errors.New("the map was read")
	err = d.startCluster(ctx, node, executable, func(_ context.Context, session *bootstrap.Session) error {
		if session.View.GetState().Map == nil {
			return errResolved
		}
		return cmp.Or(d.markInitialized(stored), errResolved)
	})
	if errors.Is(err, errResolved) {
		return nil
	}
	return err
}

func (d dataDirectory) markInitialized(stored *manifest) error {
	stored.IsInitialized = true
	return config.WriteYAML(d.getPath(manifestFileName), stored)
}

func (d dataDirectory) destroyCluster() error {
	if err := d.stopProcesses(); err != nil {
		return err
	}
	return d.removeEntries()
}

func (d dataDirectory) createCluster(ctx context.Context, options *Options, created *manifest) error {
	if err := options.validateOptions(); err != nil {
		return err
	}
	if err := d.writeConfiguration(options); err != nil {
		return err
	}
	if err := d.configureSingleMachine(); err != nil {
		return err
	}
	node, err := d.loadNode()
	if err != nil {
		return err
	}
	return d.startCluster(ctx, node, options.Executable, func(ctx context.Context, session *bootstrap.Session) (err error) {
		if options.Attach != nil {
			err = options.Attach(ctx, session)
		} else {
			err = session.InitializeCluster(ctx, &options.Request)
		}
		if err != nil {
			return err
		}
		return d.markInitialized(created)
	})
}

func (d dataDirectory) restartCluster(ctx context.Context, options *Options, stored *manifest) error {
	node, err := d.loadNode()
	if err != nil {
		return err
	}
	requested := *options
	if node.IsSingleMachine {
		requested.PostgresSettings, err = addSingleMachineSettings(node.Cluster, options.PostgresSettings)
		if err != nil {
			return err
		}
	}
	if err := requested.checkCompatibility(stored, node.Cluster); err != nil {
		return err
	}
	runningPIDs, err := findPIDs(d.listChildren(node.Cluster)...)
	if err == nil && len(runningPIDs) == 0 { // Running processes may be of a release that refuses the added keys.
		err = d.upgradeFormat(stored)
	}
	if err != nil {
		return err
	}
	err = d.startCluster(ctx, node, options.Executable, func(ctx context.Context, session *bootstrap.Session) error {
		if options.Attach != nil {
			return options.Attach(ctx, session)
		}
		warnings, err := session.RestoreMap(ctx)
		if err != nil {
			return err
		}
		for _, warning := range warnings {
			slog.Warn(warning)
		}
		state := session.View.GetState()
		if state.Map.IsDetached {
			return nil
		}
		current := state.Map.Current
		if !options.isLayoutCompatible(stored.ShardCount, stored.KeyColumns) &&
			!options.isLayoutCompatible(len(current.Shards), current.KeyColumns) {
			return fmt.Errorf("--shards or --key conflicts with the cluster in %s, which has %d shards by (%s); omit the flags, "+
				"or change the layout with `pgrekey reshard`",
				d, len(current.Shards), strings.Join(current.KeyColumns, ", "))
		}
		// After a retirement, the flags can be those of the first layout, whose keys are not recorded.
		if err := placement.CheckTableKeys(state.Map.Tables, options.TableKeys, current); err != nil && current.ID == 1 {
			return fmt.Errorf("%w in %s; omit the flag, or change the layout with `pgrekey reshard`", err, d)
		}
		return bootstrap.WaitUntilReady(ctx, session.View, session.Connector, listServingShards(state.Map))
	})
	if err != nil && len(runningPIDs) == 0 {
		return errors.Join(err, d.stopProcesses())
	}
	return err
}

// listServingShards returns the shards that can own a range.
func listServingShards(shardMap *shardmap.Map) []string {
	if shardMap.Move.IsFencedByRange() {
		return append(append([]string{}, shardMap.Current.Shards...), shardMap.Move.Target.Shards...)
	}
	return shardMap.GetServingLayout().Shards
}

// startCluster starts the supervisor unless it is running, calls prepare, and waits for the routers.
func (d dataDirectory) startCluster(ctx context.Context, node *config.Node, executable string,
	prepare func(context.Context, *bootstrap.Session) error,
) error {
	ctx, cancelTimeout := context.WithTimeoutCause(ctx, startTimeout, fmt.Errorf("the cluster was not ready after %s", startTimeout))
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if err := CheckOwnership(string(d), node.Cluster); err != nil {
		return err
	}
	checkFailure := d.newFailureCheck(node)
	pids, err := findPIDs(d.getSupervisor())
	if err == nil && len(pids) == 0 {
		_, err = d.startChild(executable, d.getSupervisor())
	}
	if err != nil {
		return err
	}
	go func() {
		for timeutil.Sleep(ctx, failureCheckInterval) == nil {
			if err := checkFailure(ctx); err != nil {
				cancel(err)
			}
		}
	}()
	session, err := bootstrap.OpenSession(ctx, node)
	if err == nil {
		err = prepare(ctx, session)
	}
	if err == nil {
		err = waitForRouters(ctx, node, session.View)
	}
	return err
}

// newFailureCheck returns a function that reports a process or an instance that keeps failing from now on.
func (d dataDirectory) newFailureCheck(node *config.Node) func(context.Context) error {
	children := d.listChildren(node.Cluster)
	initialExitCounts := make([]int, len(children))
	for index, c := range children {
		initialExitCounts[index] = d.countExits(c)
	}
	return func(ctx context.Context) error {
		for index, c := range children {
			if d.countExits(c)-initialExitCounts[index] >= maxExitCount {
				return fmt.Errorf("%s keeps exiting; its log ends with:\n%s", c.name, postgres.ReadLogTail(d.getLogPath(c.name)))
			}
		}
		if pids, err := findPIDs(d.getSupervisor()); err == nil && len(pids) == 0 {
			return fmt.Errorf("the supervisor has exited; its log ends with:\n%s", postgres.ReadLogTail(d.getLogPath(supervisorName)))
		}
		if status, err := clusterstatus.CollectStatus(ctx, node.BuildClient(), nil); err == nil {
			return status.FindReplicaError()
		}
		return nil
	}
}

func waitForRouters(ctx context.Context, node *config.Node, view *shardmap.View) error {
	for _, router := range node.Routers {
		for err := queryRouter(ctx, node, router, view); err != nil; err = queryRouter(ctx, node, router, view) {
			if cause := timeutil.Sleep(ctx, routerPollInterval); cause != nil {
				return fmt.Errorf("%s does not answer (%v): %w", router.Name, err, cause) //nolint:errorlint // The cause is the context's.
			}
		}
	}
	return nil
}

func queryRouter(ctx context.Context, node *config.Node, router config.Router, view *shardmap.View) error {
	shardMap := view.GetState().Map
	if shardMap == nil {
		return errors.New("the shard map has not arrived")
	} else if shardMap.IsDetached {
		return nil
	}
	dsn := clusterstatus.FormatRouterDSN(node.Credentials, shardMap.Roles, router.FormatAddress(), shardMap.Database)
	ctx, cancel := context.WithTimeout(ctx, routerTimeout)
	defer cancel()
	conn, err := pgx.Connect(ctx, dsn+"?sslmode=prefer")
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, "SELECT 1")
	return err
}
