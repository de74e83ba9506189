package localcluster_test

import (
	"bufio"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/test/browser"
)

// openConsole returns the page of a console that runs until the test ends, and that process's pid.
func (c *testCluster) openConsole() (*browser.Page, int) {
	command := exec.Command(executable, "console", "--data-dir", c.directory)
	output, err := command.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	url, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(c.t, err)
	return browser.OpenPage(c.t, strings.TrimSpace(url)), command.Process.Pid
}

// waitForOutput waits until the output of command contains each of expectedTexts.
func (c *testCluster) waitForOutput(command string, expectedTexts ...string) {
	c.t.Helper()
	for _, expected := range expectedTexts {
		waitUntil(c.t, command+" prints "+expected, func() bool {
			output, _ := runCommand(append(strings.Fields(command), "--data-dir", c.directory)...)
			return strings.Contains(output, expected)
		})
	}
}

func TestConsole_ShowsFailoversOutagesAndStalls(t *testing.T) {
	t.Parallel()
	const isStale = `document.body.classList.contains("stale")`
	cluster := startCluster(t)
	page, consolePID := cluster.openConsole()
	page.WaitForText("move", "1 shard on (id)")
	page.WaitForText("shards", "healthy: 1\ncontrollers: 3 of 3\nagents: 3 of 3\nrouters: 1 of 1")
	require.NotContains(t, page.GetText("data"), "Verified")
	cluster.waitForOutput("reshard status", "1 shard on (id): 1 healthy")

	// The failover happens while the page's request is stalled.
	primary, _ := cluster.getReplicas()
	sendSignal(t, syscall.SIGSTOP, consolePID)
	primary.takeOffline()
	page.WaitForText("error", "This page is not current")
	require.True(t, browser.Evaluate[bool](page, isStale))
	sendSignal(t, syscall.SIGCONT, consolePID)
	page.WaitUntil("!" + isStale)
	failover := "shard1_000 changed its primary from " + primary.Host
	for _, expected := range []string{failover, "shard1_000 lacks a standby", "agent " + primary.Host + " does not answer"} {
		page.WaitForText("notices", expected)
	}
	cluster.waitForOutput("cluster status", failover)
	primary.bringOnline()
	page.WaitForText("shards", "healthy: 1")
	page.WaitForText("failovers", failover)

	_, err := runCommand("reshard", "start", "--wait", "--shards", "2", "--key", "id", "--data-dir", cluster.directory)
	require.NoError(t, err)
	primary, standbys := cluster.getReplicas()
	for _, replica := range append(standbys, primary) {
		replica.takeOffline()
		defer replica.bringOnline()
	}
	page.WaitForText("notices", "shard1_000 has no primary")
	page.WaitForText("blocked", "shard shard1_000 has no primary")
	page.WaitForText("summary", "Forward lag\nunknown")
	cluster.waitForOutput("reshard status", "highest lag unknown (shard1_000)", "its shard has no primary")
}
