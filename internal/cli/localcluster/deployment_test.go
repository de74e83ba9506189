package localcluster_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/process"
	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/demo/example"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// The commands of a deployment, with one loopback address for each machine.
func TestDeployment(t *testing.T) {
	shorttest.SkipServerTest(t)
	t.Parallel()
	directory, controllerAddress := t.TempDir(), postgrestest.GenerateLoopbackHost()
	configPath, credentialsPath := filepath.Join(directory, "pgrekey.yaml"), filepath.Join(directory, "credentials.yaml")
	domains := map[string]string{"a1": "a", "a2": "a", "b1": "b", "c1": "c"}
	content := fmt.Sprintf("data_directory: data\ncontrollers: [{name: controller, address: %s}]\nrouters: [{name: "+
		"router, address: %[1]s}]\nhosts:\n", controllerAddress)
	roles := map[string]string{"controller": "controller", "router": "router"}
	for name, domain := range domains {
		content += fmt.Sprintf("  - {name: %s, address: %s, domain: %s}\n", name, postgrestest.GenerateLoopbackHost(), domain)
		roles[name] = "agent"
	}
	require.NoError(t, os.WriteFile(configPath, []byte(content), 0o600))
	_, err := runCommand("cluster", "credentials", "--output", credentialsPath)
	require.NoError(t, err)
	_, err = runCommand("cluster", "credentials", "--output", credentialsPath)
	require.ErrorContains(t, err, "already exists")

	listInstanceDirectories := func() []string {
		paths, _ := filepath.Glob(filepath.Join(directory, "data", "*", "shards", "*"))
		return paths
	}
	t.Cleanup(func() {
		for _, path := range listInstanceDirectories() {
			require.NoError(t, (&postgres.Instance{Directory: path}).Kill())
		}
	})
	for name, role := range roles {
		node, err := process.Start(exec.Command(executable, role, "--config", configPath, "--name", name))
		require.NoError(t, err)
		t.Cleanup(func() {
			node.Signal(syscall.SIGKILL)
			<-node.Exited
		})
	}

	initialize := func(flags ...string) error {
		_, err := runCommand(append([]string{"cluster", "init", "--config", configPath, "--shards", "2", "--timeout", "100s"}, flags...)...)
		return err
	}
	require.ErrorContains(t, initialize("--key", "customer_id", "--replicas", "4"), "4 replicas need 4 failure domains")
	require.ErrorContains(t, initialize("--key", "no_such_column", "--replicas", "1"), "no_such_column")
	schemaPath := writeFile(t, example.Schema+`CREATE UNIQUE INDEX by_number ON invoices (number);
		ALTER TABLE currencies ADD rate float DEFAULT random()`)
	schemaFlags := []string{"--key", "customer_id", "--reference-table", "currencies", "--schema", schemaPath}
	require.ErrorContains(t, initialize(append(schemaFlags, "--replicas", "1")...), "the schema is refused")
	require.NoError(t, initialize(append(schemaFlags, "--assume-unique", "by_number")...))
	require.ErrorContains(t, initialize("--key", "customer_id"), "already initialized")
	waitUntil(t, "the instances of the failed attempt are deleted", func() bool { return len(listInstanceDirectories()) == 6 })

	output, err := runCommand("cluster", "status", "--json", "--endpoints", controllerAddress+":7400", "--credentials", credentialsPath)
	require.NoError(t, err)
	var status clusterstatus.Status
	require.NoError(t, json.Unmarshal([]byte(output), &status))
	require.Len(t, status.Shards, 2)
	for _, shard := range status.Shards {
		var shardDomains []string
		for _, replica := range shard.Replicas {
			shardDomains = append(shardDomains, domains[replica.Host])
		}
		require.ElementsMatch(t, []string{"a", "b", "c"}, shardDomains)
	}
	rates := map[float64]bool{}
	for range 20 { // Each read goes to a random shard.
		rates[requireValue[float64](t, status.Routers[0].DSN, "SELECT rate FROM currencies WHERE code = 'EUR'")] = true
	}
	require.Len(t, rates, 1)
	require.Equal(t, "Euro", requireValue[string](t, status.Routers[0].DSN, "SELECT name FROM currencies WHERE code = 'EUR'"))

	otherCredentialsPath := filepath.Join(directory, "other.yaml")
	_, err = runCommand("cluster", "credentials", "--output", otherCredentialsPath)
	require.NoError(t, err)
	_, err = runCommand("cluster", "status", "--endpoints", controllerAddress+":7400", "--credentials", otherCredentialsPath)
	require.ErrorContains(t, err, "certificate")
}
