package reproductions_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

const knownIssuesPath = "known_issues.yaml"

type knownIssue struct {
	Title    string            `yaml:"title"`
	Failures []expectedFailure `yaml:"failures"`
}

type expectedFailure struct {
	Script string `yaml:"script"`
	// Verdict is a prefix of the script's last line. It names the one assertion that may fail.
	Verdict string `yaml:"verdict"`
	// IsIntermittent means that the script needs a race, so that it may also pass.
	IsIntermittent bool `yaml:"is_intermittent"`
}

func readKnownIssues(t *testing.T) (issues []knownIssue) {
	t.Helper()
	file, err := os.Open(knownIssuesPath)
	require.NoError(t, err)
	defer file.Close()
	decoder := yaml.NewDecoder(file)
	decoder.KnownFields(true)
	require.NoError(t, decoder.Decode(&issues))
	return issues
}

// readExpectedFailures returns the expected failures by script.
func readExpectedFailures(t *testing.T) map[string]*expectedFailure {
	t.Helper()
	failures := map[string]*expectedFailure{}
	for _, issue := range readKnownIssues(t) {
		for _, failure := range issue.Failures {
			require.NotContains(t, failures, failure.Script)
			failures[failure.Script] = &failure
		}
	}
	return failures
}

// checkOutcome returns why a script's outcome fails its test, or nil. failure is nil if the script must pass.
func checkOutcome(failure *expectedFailure, exitStatus int, verdict string) error {
	switch {
	case exitStatus == 0 && (failure == nil || failure.IsIntermittent):
		return nil
	case exitStatus == 0:
		return errors.New("the script passes; remove it from " + knownIssuesPath)
	case exitStatus == faultExitStatus && failure != nil && strings.HasPrefix(verdict, failure.Verdict):
		return nil
	}
	return fmt.Errorf("exit status %d: %s", exitStatus, verdict)
}

func TestCheckOutcome_AcceptsOnlyTheExpectedAssertion(t *testing.T) {
	deterministic := &expectedFailure{Verdict: "expected row count"}
	intermittent := &expectedFailure{Verdict: "expected row count", IsIntermittent: true}
	assert.NoError(t, checkOutcome(nil, 0, ""))
	assert.NoError(t, checkOutcome(intermittent, 0, ""))
	assert.NoError(t, checkOutcome(deterministic, 1, "expected row count 2, got 1"))
	assert.Error(t, checkOutcome(deterministic, 0, ""))
	assert.Error(t, checkOutcome(nil, 1, "expected row count 2, got 1"))
	assert.Error(t, checkOutcome(intermittent, 1, "expected reshard abort to finish, got a timeout"))
	assert.Error(t, checkOutcome(intermittent, 2, "expected row count"))
}

func TestKnownIssues_MatchTheScriptsAndTheManual(t *testing.T) {
	page, err := os.ReadFile("../../docs/known-issues.md")
	require.NoError(t, err)
	var manualTitles, titles []string
	for _, entry := range strings.Split(string(page), "\n### ")[1:] {
		if title, body, _ := strings.Cut(entry, "\n"); strings.Contains(body, "- **Test:**") {
			manualTitles = append(manualTitles, title)
		}
	}
	scripts := listScripts(t)
	for _, issue := range readKnownIssues(t) {
		titles = append(titles, issue.Title)
		assert.NotEmpty(t, issue.Failures, issue.Title)
		for _, failure := range issue.Failures {
			assert.Contains(t, scripts, failure.Script)
			assert.Regexp(t, `^expected \S`, failure.Verdict, failure.Script)
		}
	}
	assert.Equal(t, titles, manualTitles)
}
