package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// StateStore reads the cluster's state linearizably.
type StateStore interface {
	LoadState(ctx context.Context) (*shardmap.State, error)
}

// Operator runs the commands that need a running cluster.
type Operator struct {
	Store     StateStore
	View      *shardmap.View
	Connector *postgres.Connector
	// Repository may be empty for SetRestorePoint.
	Repository Repository
	// PointTimeout bounds SetRestorePoint, including its wait for the archives.
	PointTimeout time.Duration
	Progress     io.Writer
}

var errNoMap = errors.New("the cluster has no shards; run `pgrekey cluster init` or `pgrekey cluster attach`")

// checkArchiving refuses the managed ones of shards unless they archive their WAL, and with a Repository also the attached ones.
func (o *Operator) checkArchiving(ctx context.Context, state *shardmap.State, shards []string) error {
	primaries := &shardconn.Primaries{View: o.View, Connector: o.Connector}
	return primaries.RunOnShards(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		if group := state.Groups[shard]; group != nil && group.Attachment != nil {
			if o.Repository == "" {
				return nil
			}
			return errors.New("it is attached, so its own tools take its base backups; run `pgrekey cluster restore-point` without --directory")
		}
		var isArchiving bool
		if err := conn.QueryRow(ctx, "SELECT current_setting('archive_mode') <> 'off'").Scan(&isArchiving); err != nil || isArchiving {
			return err
		}
		return errors.New("it does not archive its WAL; set archive_mode and archive_command in postgres.settings, and restart the instances")
	})
}

// TakeBaseBackup adds a base backup of every shard to Repository, of jobCount shards at a time.
func (o *Operator) TakeBaseBackup(ctx context.Context, installation *postgres.Installation, jobCount int) error {
	state := o.View.GetState()
	if state.Map == nil || state.Map.IsDetached {
		return errNoMap
	} else if move := state.Map.Move; isEnding(move) {
		return fmt.Errorf("the move is %s; repeat the command when it has ended", move.Phase)
	}
	shards, name := listShards(state.Map), formatName(time.Now())
	if err := o.checkArchiving(ctx, state, shards); err != nil {
		return err
	}
	incompletePath := o.Repository.getPath(baseDirectoryName, "."+name)
	if err := os.MkdirAll(incompletePath, 0o700); err != nil {
		return err
	}
	defer os.RemoveAll(incompletePath) //nolint:errcheck // A remainder is never used.
	err := runJobs(ctx, shards, jobCount, o.Progress, "backed up", func(ctx context.Context, shard string) error {
		return o.copyShard(ctx, installation, shard, filepath.Join(incompletePath, shard))
	})
	if err != nil {
		return err
	}
	return errors.Join(fileutil.Sync(incompletePath), fileutil.RenameDurably(incompletePath, o.Repository.getPath(baseDirectoryName, name)))
}

// runJobs calls run for jobCount of shards at a time, until one fails, and reports each success with verb.
func runJobs(ctx context.Context, shards []string, jobCount int, progress io.Writer, verb string, run func(context.Context, string) error) error {
	jobs, ctx := errgroup.WithContext(ctx)
	jobs.SetLimit(jobCount)
	var mutex sync.Mutex
	finishedCount := 0
	for _, shard := range shards {
		jobs.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			} else if err := run(ctx, shard); err != nil {
				return fmt.Errorf("shard %s: %w", shard, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			finishedCount++
			fmt.Fprintf(progress, "%s %s (%d of %d)\n", verb, shard, finishedCount, len(shards))
			return nil
		})
	}
	return jobs.Wait()
}

// copyShard tries the standbys before the primary. Only a backup of the primary ends the report of a gap in the archive.
func (o *Operator) copyShard(ctx context.Context, installation *postgres.Installation, shard, outputDirectory string) error {
	state := o.View.GetState()
	group, err := state.FindGroup(shard)
	if err != nil {
		return err
	}
	addresses := state.ListServerAddresses(group)
	if group.HasArchiveGap {
		addresses = addresses[:1]
	}
	var errs []error
	for _, address := range slices.Backward(addresses) {
		if err := os.RemoveAll(outputDirectory); err != nil {
			return err
		}
		conn, err := o.Connector.WithShardName(shard).Connect(ctx, address, state.Map.Database) // pg_basebackup accepts any shard.
		if err != nil {
			errs = append(errs, fmt.Errorf("connect to %s: %w", address, err))
			continue
		}
		_ = conn.Close(ctx) // It has served its purpose.
		output, err := installation.CreateClientCommand(ctx, o.Connector, address, state.Map.Database, "pg_basebackup",
			"--pgdata", outputDirectory, "--checkpoint", "fast", "--no-password").CombinedOutput()
		if err == nil {
			return nil
		}
		errs = append(errs, fmt.Errorf("pg_basebackup of %s: %w: %s", address, err, bytes.TrimSpace(output)))
	}
	return errors.Join(errs...)
}
