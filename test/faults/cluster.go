package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// The size of every move.
const (
	OldShardCount = 2
	NewShardCount = 3
)

// maxInstanceCount is the number of ports from a host's first PostgreSQL port that belong to the host.
const maxInstanceCount = 32

const closeTimeout = 10 * time.Second

// ClusterOptions describes a cluster with 3 replicas of each shard, and 2 routers.
type ClusterOptions struct {
	// Binary is a pgrekey that was built with FailpointTag.
	Binary      string
	ExtraSchema string
	// ExtraArguments are passed to `cluster up`.
	ExtraArguments []string
	// DatasetBytes is the logical size of the seeded rows.
	DatasetBytes int64
	// Dataset, unless zero, replaces DatasetBytes of workload.ShapeText on OldShardCount shards.
	Dataset workload.DatasetOptions
	// UsesRealDisk keeps the cluster on the file system of the sandbox's directory, instead of a tmpfs.
	UsesRealDisk bool
	// HasHostDisks gives each host a tmpfs of its own, which FillDisk needs.
	HasHostDisks bool
}

// Cluster is the local cluster of a sandbox, with the means to inject faults into it.
type Cluster struct {
	*tempcluster.Testbed
	// Config has the cluster's nodes and credentials.
	Config *config.Node
	// View follows the cluster's state. No network fault affects it.
	View *shardmap.View
	// RouterDSNs is indexed like Config.Routers.
	RouterDSNs []string

	directory, failpointDirectory string
	nodes                         map[string]*node
	classifier                    *classifier
	stopClassifier                context.CancelFunc
	dialer                        *rpc.Dialer
	lastRuleID                    atomic.Int32
	// partitionCount is the number of calls of DropPackets that have not been healed.
	partitionCount atomic.Int64
	// leader and instanceDirectories are what the last successful CheckHealth found.
	leader              atomic.Pointer[string]
	instanceDirectories atomic.Pointer[map[Instance]string]
}

// node is a controller, host or router as the network sees it.
type node struct {
	class   int
	address string
	// ports is the elements of an nftables set.
	ports string
	// selector accepts all of the node's processes.
	selector Selector
}

// StartCluster starts and seeds the cluster of this sandbox. It needs no shutdown, but Close
// releases what the sandbox's exit would not. If the result is not nil, SaveLogs works despite an error.
func StartCluster(ctx context.Context, options ClusterOptions) (*Cluster, error) {
	directory, err := getSandboxDirectory()
	if err != nil {
		return nil, err
	}
	// No fault stops the kernel, so a tmpfs loses nothing, and parallel clusters do not share a disk queue.
	if !options.UsesRealDisk {
		if err := mountMemoryDisk(directory); err != nil {
			return nil, err
		}
	}
	c := &Cluster{directory: directory, failpointDirectory: filepath.Join(directory, "failpoints")}
	err = errors.Join(os.Mkdir(c.failpointDirectory, 0o700), os.Setenv(failpointVariable, c.failpointDirectory),
		configureRouting(), runProgram(markRules, "nft", "-f", "-"))
	if err != nil {
		return nil, err
	}
	dataset := cmp.Or(options.Dataset,
		workload.DatasetOptions{Shape: workload.ShapeText, ByteCount: options.DatasetBytes, ShardCount: OldShardCount})
	c.Testbed, err = tempcluster.CreateTestbedWithDataset(tempcluster.ClusterOptions{
		Binary: options.Binary, ParentDirectory: directory, ExtraSchema: ProbeSchema + options.ExtraSchema,
		ExtraArguments: options.ExtraArguments,
	}, dataset)
	if err != nil {
		return nil, err
	}
	return c, c.startNodes(ctx, options)
}

func (c *Cluster) startNodes(ctx context.Context, options ClusterOptions) (err error) {
	if err := c.Start(ctx); err != nil {
		return err
	}
	if c.Config, err = config.LoadNode(filepath.Join(c.DataDirectory, config.ClusterFileName), ""); err != nil {
		return err
	}
	if options.HasHostDisks {
		if err := c.moveToHostDisks(ctx); err != nil {
			return err
		}
	}
	c.indexNodes()
	if c.classifier, err = newClassifier(filepath.Join(c.directory, "cgroups"), c.findClass); err != nil {
		return err
	}
	if err := c.classifier.classifyProcesses(); err != nil {
		return fmt.Errorf("move the nodes to their cgroups: %w", err)
	}
	var classifierCtx context.Context
	classifierCtx, c.stopClassifier = context.WithCancel(ctx)
	go c.classifier.run(classifierCtx)
	if err := c.connectToNodes(ctx); err != nil {
		return err
	}
	if err := c.SeedDataset(ctx); err != nil {
		return err
	}
	return c.WaitUntilHealthy(ctx)
}

func (c *Cluster) connectToNodes(ctx context.Context) error {
	c.dialer = rpc.NewDialer(c.Config.Credentials)
	store, err := etcdstore.Open(c.Config, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	if c.View, err = store.Watch(ctx); err != nil {
		return err
	}
	status, err := c.GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	for _, router := range status.Routers {
		c.RouterDSNs = append(c.RouterDSNs, router.DSN)
	}
	return nil
}

func (c *Cluster) indexNodes() {
	c.nodes = map[string]*node{}
	addNode := func(name, address, ports string, selector Selector) {
		c.nodes[name] = &node{class: len(c.nodes) + 1, address: address, ports: ports, selector: selector}
	}
	for _, entry := range c.Config.Controllers {
		addNode(entry.Name, entry.Address, fmt.Sprintf("%d, %d, %d", entry.APIPort, entry.EtcdClientPort, entry.EtcdPeerPort),
			SelectNode(entry.Name))
	}
	for _, entry := range c.Config.Hosts {
		ports := fmt.Sprintf("%d, %d-%d", entry.AgentPort, entry.FirstPostgresPort, entry.FirstPostgresPort+maxInstanceCount-1)
		addNode(entry.Name, entry.Address, ports, c.SelectHost(entry.Name))
	}
	for _, entry := range c.Config.Routers {
		addNode(entry.Name, entry.Address, fmt.Sprint(entry.Port), SelectNode(entry.Name))
	}
}

func (c *Cluster) findClass(process procfs.Proc) int {
	for _, candidate := range c.nodes {
		if candidate.selector(process) {
			return candidate.class
		}
	}
	return 0
}

// RunScript runs the steps of an experiment.ParseScript script until one fails.
func (c *Cluster) RunScript(ctx context.Context, script string) error {
	steps, err := experiment.ParseScript(script+";", NewShardCount) // Without the semicolon, "rollback" names a whole script.
	for index := 0; err == nil && index < len(steps); index++ {
		err = steps[index].Run(ctx, c.Cluster)
	}
	return err
}

// SaveLogs ends every node with a dump of its goroutines, and copies all log files to outputDirectory.
func (c *Cluster) SaveLogs(outputDirectory string) error {
	nodes, err := ListProcesses(func(process procfs.Proc) bool { return getNodeName(process) != "" })
	signalProcesses(nodes, syscall.SIGCONT)
	signalProcesses(nodes, syscall.SIGQUIT)
	time.Sleep(200 * time.Millisecond)
	return errors.Join(err, os.MkdirAll(outputDirectory, 0o700), c.CopyLogs(outputDirectory))
}

// Close kills every other process of the sandbox, so that their cgroups can be removed.
func (c *Cluster) Close() {
	if c.stopClassifier == nil {
		return
	}
	c.stopClassifier()
	for deadline := time.Now().Add(closeTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		processes, _ := ListProcesses(func(process procfs.Proc) bool { return process.PID != 1 }) // The sandbox's exit kills what this misses.
		if signalProcesses(processes, syscall.SIGKILL); len(processes) == 0 {
			break
		}
	}
	c.classifier.removeCgroups()
}
