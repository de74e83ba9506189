package e2e_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/eventlog"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/test/browser"
)

// markupOperator is an operator's name that must stay text in a header, a terminal and a page.
const markupOperator = "<b>Zoë</b>\x1b[2J"

func (f *fixture) createCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(f.ctx, binaryPath, arguments...)
	command.Env = append(os.Environ(), "PGREKEY_DATA_DIR="+f.DataDirectory, "PGREKEY_OPERATOR="+markupOperator)
	return command
}

func (f *fixture) getOutput(arguments ...string) string {
	f.t.Helper()
	output, err := f.createCommand(arguments...).Output()
	require.NoError(f.t, err, arguments)
	return string(output)
}

// startCommand returns a command that runs until the test ends, and its output. That of the console has only the URL.
func (f *fixture) startCommand(arguments ...string) (*exec.Cmd, *bufio.Reader) {
	f.t.Helper()
	command := f.createCommand(arguments...)
	output, err := command.StdoutPipe()
	require.NoError(f.t, err)
	if arguments[0] != "console" {
		command.Stderr = command.Stdout
	}
	require.NoError(f.t, command.Start())
	f.t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	return command, bufio.NewReader(output)
}

func (f *fixture) listMonitoringAddresses() map[string]string {
	f.t.Helper()
	cluster, err := config.LoadCluster(filepath.Join(f.DataDirectory, config.ClusterFileName))
	require.NoError(f.t, err)
	return cluster.MonitoringAddresses
}

// fetchText returns the status 0 if url cannot be reached.
func fetchText(url string) (status int, body string) {
	response, err := http.Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(content)
}

func (f *fixture) waitForHTTPStatus(url string, expectedStatus int) {
	f.t.Helper()
	f.waitUntil(url+" answers "+strconv.Itoa(expectedStatus), func() bool {
		status, _ := fetchText(url)
		return status == expectedStatus
	})
}

// scrapeCluster returns the metrics of all processes.
func (f *fixture) scrapeCluster() (text string) {
	f.t.Helper()
	for name, address := range f.listMonitoringAddresses() {
		status, body := fetchText("http://" + address + "/metrics")
		require.Equal(f.t, http.StatusOK, status, body)
		problems, err := promlint.New(strings.NewReader(body)).Lint()
		require.NoError(f.t, err)
		require.Empty(f.t, problems, name)
		text += body
	}
	return text
}

// sumSeries adds the samples that start with prefix.
func sumSeries(metrics, prefix string) (sum float64) {
	for line := range strings.Lines(metrics) {
		if fields := strings.Fields(line); strings.HasPrefix(line, prefix) {
			value, _ := strconv.ParseFloat(fields[len(fields)-1], 64)
			sum += value
		}
	}
	return sum
}

// requireDeployedMetrics requires that each metric that a rule, a panel or the manual names has a sample, and that the manual names all.
func requireDeployedMetrics(t *testing.T, metrics string) {
	t.Helper()
	for _, path := range []string{"deploy/prometheus/alerts.yml", "deploy/grafana/dashboard.json", "docs/monitoring.md"} {
		content, err := os.ReadFile(filepath.Join("../..", path))
		require.NoError(t, err)
		require.True(t, filepath.Ext(path) != ".json" || json.Valid(content), path)
		names := regexp.MustCompile(`\b(pgrekey|process|go)_\w+`).FindAllString(string(content), -1)
		require.NotEmpty(t, names, path)
		for _, name := range names {
			require.True(t, regexp.MustCompile(`(?m)^`+name+`[{ ]`).MatchString(metrics), "%s names %s, which no process exports", path, name)
		}
		for _, match := range regexp.MustCompile(`# TYPE (pgrekey_\w+)`).FindAllStringSubmatch(metrics, -1) {
			require.True(t, filepath.Ext(path) != ".md" || bytes.Contains(content, []byte(match[1])), "%s lacks %s", path, match[1])
		}
	}
}

func (f *fixture) listAuditResults() (results []string) {
	f.t.Helper()
	var actions []eventlog.Action
	require.NoError(f.t, json.Unmarshal([]byte(f.getOutput("audit", "--json")), &actions))
	for _, action := range actions {
		require.Equal(f.t, markupOperator, action.Operator)
		results = append(results, action.Command+": "+action.Result)
	}
	return results
}

func TestMonitoring_FollowsAMove(t *testing.T) {
	f := startLoadedFixture(t)
	addresses, router := f.listMonitoringAddresses(), f.connectRouter(0)
	f.insertDocuments(router)
	for _, address := range addresses {
		f.waitForHTTPStatus("http://"+address+"/readyz", http.StatusOK)
	}
	_, consoleOutput := f.startCommand("console")
	consoleURL, err := consoleOutput.ReadString('\n')
	require.NoError(t, err)

	f.getOutput("reshard", "throttle", "--max-rate", "300kB")
	f.getOutput("reshard", "start", "--shards", strconv.Itoa(newShardCount), "--key", "tenant_id,account_id")
	watch, watchOutput := f.startCommand("reshard", "status", "--watch")
	for _, pattern := range []string{"backfill +[1-9].*B/s, limited by `throttle --max-rate`", `ETA +\d.* until the rows are copied`} {
		f.waitUntil("the status matches "+pattern, func() bool {
			return regexp.MustCompile(pattern).MatchString(f.getOutput("reshard", "status"))
		})
	}
	f.getOutput("reshard", "pause")
	require.Regexp(t, "(?s)limited by the pause.*ETA +unknown.*next +.*`pgrekey reshard resume`", f.getOutput("reshard", "status"))
	f.getOutput("reshard", "throttle", "--reset")
	f.getOutput("reshard", "resume")
	f.getOutput("reshard", "cutover", "--percent", "50")
	require.Error(t, f.createCommand("reshard", "retire", "--yes").Run())

	_, err = router.Exec(f.ctx, "LOCK invoices")
	require.Error(t, err)
	metrics, status := f.scrapeCluster(), f.getMoveStatus()
	requireDeployedMetrics(t, metrics)
	for prefix, expected := range map[string]float64{
		"pgrekey_controller_leader ": 1, `pgrekey_move_phase{phase="streaming"}`: 1,
		"pgrekey_move_moved_ranges ": float64(status.MovedRangeCount),
		"pgrekey_shard_has_primary{": oldShardCount + newShardCount, `pgrekey_router_errors_total{sqlstate="0A000"}`: 1,
		"pgrekey_move_verification_mismatch ": 0,
	} {
		require.Equal(t, expected, sumSeries(metrics, prefix), prefix)
	}
	require.GreaterOrEqual(t, sumSeries(metrics, `pgrekey_router_request_duration_seconds_count{kind="write"}`), float64(spreadDocumentCount))

	f.corruptShards(f.connectPrimaries(tempcluster.LayoutCurrent), "UPDATE documents SET total = 2")
	require.Error(t, f.createCommand("reshard", "verify").Run())
	f.waitUntil("the mismatch is a metric", func() bool { return sumSeries(f.scrapeCluster(), "pgrekey_move_verification_mismatch ") == 1 })

	t.Run("Console", func(t *testing.T) { checkConsole(t, strings.TrimSpace(consoleURL), status) })

	f.checkJSONLog()

	// A draining router is alive, but not ready.
	f.StopLoad()
	f.executeSQL(router, "BEGIN")
	require.NoError(t, syscall.Kill(f.getClusterStatus().Routers[0].PID, syscall.SIGTERM))
	f.waitForHTTPStatus("http://"+addresses["router0"]+"/readyz", http.StatusServiceUnavailable)
	f.waitForHTTPStatus("http://"+addresses["router0"]+"/healthz", http.StatusOK)
	require.NoError(t, router.Close(f.ctx))

	require.Error(t, f.createCommand("reshard", "abort", "--skip-verification").Run(), "the follower rows may be the last copies")
	f.getOutput("reshard", "resync", "--discard-follower-rows")
	f.getOutput("reshard", "abort", "--skip-verification")
	frames, err := io.ReadAll(watchOutput)
	require.NoError(t, err)
	require.NoError(t, watch.Wait())
	require.Regexp(t, `(?s)phase +(provisioning|preparing|copying).*phase +aborted`, string(frames))
	require.NotContains(t, string(frames)+f.getOutput("audit"), "\x1b")
	require.Subset(t, f.listAuditResults(), []string{
		"reshard throttle --max-rate=300000: succeeded", "reshard start --shards 3 --key tenant_id,account_id: succeeded",
		"reshard pause: succeeded",
		"reshard cutover --percent 50: succeeded", "reshard retire: failed", "reshard verify: failed",
	})
}

// checkJSONLog starts one more router.
func (f *fixture) checkJSONLog() {
	f.t.Helper()
	_, output := f.startCommand("router", "--config", filepath.Join(f.DataDirectory, config.ClusterFileName),
		"--name", "extra", "--listen", "127.0.0.1:0", "--log-format", "json")
	var record struct{ Level, Msg, Node string }
	require.NoError(f.t, json.NewDecoder(output).Decode(&record))
	require.Equal(f.t, "INFO, router is ready, extra", strings.Join([]string{record.Level, record.Msg, record.Node}, ", "))
}

func checkConsole(t *testing.T, url string, status *tempcluster.MoveStatus) {
	t.Helper()
	page := browser.OpenPage(t, url)
	for _, expected := range [][2]string{
		{"move", "2 shards on (customer_id) to 3 shards on (tenant_id, account_id)"},
		{"ranges", "new layout: " + strconv.Itoa(status.MovedRangeCount)},
		{"flow", " MB"}, {"load", "3 new shards"}, {"latency", "write pause of a cut"}, {"streams", "shard2_002\treverse\tstreaming"},
		{"verifications", "row counts and checksums match"}, {"verifications", "the layouts differ"}, {"blocked",
			"The last verify failed"}, {"actions", "<b>Zoë</b>"},
	} {
		page.WaitForText(expected[0], expected[1])
	}
	page.MoveMouse("latency", 0.1, 0.9)
	page.WaitForText("tooltip", " p99: ")
	require.Empty(t, page.GetText("error"))
	require.Empty(t, page.ListMessages())
}
