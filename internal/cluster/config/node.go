package config

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/pgrekey/pgrekey/internal/base/auth"
)

// ClusterFileName is the name of the configuration file in the data directory of a local cluster.
const ClusterFileName = "cluster.yaml"

// Node is the configuration of one controller, agent or router process.
type Node struct {
	*Cluster
	// Name selects an entry of Controllers, Hosts or Routers.
	Name        string
	Credentials *auth.Credentials
	// CanForceNewCluster lets a controller continue from its own data when all the others have lost theirs.
	CanForceNewCluster bool
}

// Client is what a command needs to call the admin API.
type Client struct {
	// Endpoints has the host:port of the admin API of each controller.
	Endpoints   []string
	Credentials *auth.Credentials
}

// LoadNode reads the configuration file at path and the credentials that it names.
func LoadNode(path, name string) (*Node, error) { return loadNode(path, name, LoadCredentials) }

// LoadRouterNode is LoadNode, but also accepts a router's credentials.
func LoadRouterNode(path, name string) (*Node, error) {
	return loadNode(path, name, loadAnyCredentials)
}

func loadNode(path, name string, loadCredentials func(path string) (*auth.Credentials, error)) (*Node, error) {
	cluster, err := LoadCluster(path)
	if err != nil {
		return nil, err
	}
	credentials, err := loadCredentials(cluster.CredentialsFile)
	if err != nil {
		return nil, fmt.Errorf("load credentials_file: %w", err)
	}
	return &Node{Cluster: cluster, Name: name, Credentials: credentials}, nil
}

// GetDirectory returns the directory of the node's own files.
func (n *Node) GetDirectory() string { return filepath.Join(n.DataDirectory, n.Name) }

// FindController returns the entry of Controllers that Name selects.
func (n *Node) FindController() (Controller, error) {
	index := slices.IndexFunc(n.Controllers, func(controller Controller) bool { return controller.Name == n.Name })
	if index < 0 {
		return Controller{}, fmt.Errorf("the configuration has no controller named %q; pass one of its names as --name", n.Name)
	}
	return n.Controllers[index], nil
}

// FindHost returns the entry of Hosts that Name selects.
func (n *Node) FindHost() (Host, error) {
	index := slices.IndexFunc(n.Hosts, func(host Host) bool { return host.Name == n.Name })
	if index < 0 {
		return Host{}, fmt.Errorf("the configuration has no host named %q; pass one of its names as --name", n.Name)
	}
	return n.Hosts[index], nil
}

// FindRouter returns the entry of Routers that Name selects.
func (n *Node) FindRouter() (Router, error) {
	index := slices.IndexFunc(n.Routers, func(router Router) bool { return router.Name == n.Name })
	if index < 0 {
		return Router{}, fmt.Errorf("the configuration has no router named %q; pass one of its names as --name, or pass --listen", n.Name)
	}
	return n.Routers[index], nil
}

// BuildClient returns the client configuration for the node's cluster.
func (n *Node) BuildClient() *Client {
	client := &Client{Credentials: n.Credentials}
	for _, controller := range n.Controllers {
		client.Endpoints = append(client.Endpoints, controller.FormatAPIAddress())
	}
	return client
}
