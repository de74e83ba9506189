package move

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/test/deployment"
	"github.com/pgrekey/pgrekey/test/peer"
)

// configureAttachedServers returns a temporary directory, which the caller must remove.
func (o *options) configureAttachedServers() (string, error) {
	if o.local.Cluster.ConfigPath == "" || len(o.deployment.LoadMachines) == 0 {
		return "", errors.New("--attached needs the workers of a deployment; pass --config and --load-machines")
	}
	directory, err := os.MkdirTemp("", "pgrekey-servers-")
	o.deployment.Attached = &deployment.AttachedServers{
		OldHosts: o.oldHosts, NewHosts: o.newHosts, TargetShardCount: o.targetShardCount, FilePath: filepath.Join(directory, "servers.yaml"),
	}
	return directory, err
}

// buildAttachedPass is buildPass for --attached.
func (o *options) buildAttachedPass(script string, loads []experiment.Load) (pass experiment.Pass, err error) {
	servers := o.deployment.Attached
	if script == peer.Name {
		pass = peer.BuildPass(peer.Options{
			Shape: o.local.Dataset.Shape, TargetShardCount: o.targetShardCount, StartTargets: servers.StartTargets,
		}, loads)
	} else {
		pass = experiment.Pass{Name: script, Loads: loads, Prepare: func(ctx context.Context, _ *experiment.Connection) error {
			_, err := servers.StartTargets(ctx)
			return err
		}}
		pass.Steps, err = experiment.ParseScript(script, o.targetShardCount, "--targets", servers.FilePath)
	}
	if o.undoesPasses || pass.Undo != nil {
		pass.Undo = o.undoAnyPass
	}
	return pass, err
}

// undoAnyPass removes what a pass of either system has left, also an interrupted one.
func (o *options) undoAnyPass(ctx context.Context, connection *experiment.Connection) error {
	if err := experiment.UndoMove(ctx, connection); err != nil {
		return err
	}
	if o.deployment.Attached != nil {
		if err := o.deployment.Attached.DeleteTargets(ctx); err != nil {
			return err
		}
	}
	return peer.RestoreSources(ctx, connection)
}
