package localcluster

import (
	"context"
	"fmt"

	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
)

// GetStatus returns the status of the cluster in path. It has the pid of every process, even of a paused one.
func GetStatus(ctx context.Context, path string) (*clusterstatus.Status, error) {
	directory, err := openCluster(path)
	if err != nil {
		return nil, err
	}
	node, err := directory.loadNode()
	if err != nil {
		return nil, err
	}
	status, collectErr := clusterstatus.CollectStatus(ctx, node.BuildClient(), node.Cluster)
	pids, err := findPIDs(append(directory.listChildren(node.Cluster), directory.getSupervisor())...)
	switch {
	case err != nil:
		return nil, err
	case len(pids) == 0:
		return nil, fmt.Errorf("the cluster in %s is not running; start it with `pgrekey cluster up --data-dir %[1]s`", path)
	case collectErr != nil:
		return nil, collectErr
	}
	status.SupervisorPID = pids[supervisorName]
	for index := range status.Controllers {
		status.Controllers[index].PID = pids[status.Controllers[index].Name]
	}
	for index := range status.Agents {
		status.Agents[index].PID = pids[status.Agents[index].Name]
	}
	for index := range status.Routers {
		status.Routers[index].PID = pids[status.Routers[index].Name]
	}
	for _, shard := range status.Shards {
		for index := range shard.Replicas {
			replica := &shard.Replicas[index]
			if shard.AgentHost != "" {
				break
			}
			instance := directory.getInstance(replica.Host, shard.Name)
			replica.PID, replica.DataDirectory = instance.FindPostmasterPID(), instance.GetDataPath()
		}
	}
	return status, nil
}
