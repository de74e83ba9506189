package reproductions_test

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

const permittedRefusalsPath = "permitted_refusals.yaml"

var (
	// refusalPattern matches the output of log_refusal in lib.sh.
	refusalPattern = regexp.MustCompile(`(?m)^refusal: (.*)$`)
	// transientErrorPattern matches a serialization failure and a lock timeout, which only a script with a race accepts.
	transientErrorPattern = regexp.MustCompile(`ERROR:? +(40001|55P03)`)
)

// readPermittedRefusals returns a part of the message of each permitted refusal, by script.
func readPermittedRefusals(t *testing.T) (textsByScript map[string][]string) {
	t.Helper()
	content, err := os.ReadFile(permittedRefusalsPath)
	require.NoError(t, err)
	require.NoError(t, yaml.Unmarshal(content, &textsByScript))
	return textsByScript
}

func listRefusals(errorOutput string) (refusals []string) {
	for _, match := range refusalPattern.FindAllStringSubmatch(errorOutput, -1) {
		refusals = append(refusals, match[1])
	}
	return refusals
}

// checkRefusals returns an error for the first of refusals that contains none of permittedTexts.
func checkRefusals(permittedTexts, refusals []string) error {
	for _, refusal := range refusals {
		isPermitted := slices.ContainsFunc(permittedTexts, func(text string) bool { return strings.Contains(refusal, text) })
		if !isPermitted && !transientErrorPattern.MatchString(refusal) {
			return fmt.Errorf("%s does not permit this refusal: %s", permittedRefusalsPath, refusal)
		}
	}
	return nil
}

func TestCheckRefusals_AcceptsOnlyTheListedReason(t *testing.T) {
	refusals := listRefusals("NOTICE: skipped\nrefusal: ERROR 0A000: an unlogged table needs --replicas 1\n")
	assert.NoError(t, checkRefusals([]string{"unlogged table"}, refusals))
	assert.NoError(t, checkRefusals(nil, []string{"ERROR 40001: could not serialize access"}))
	assert.Error(t, checkRefusals(nil, refusals))
	assert.Error(t, checkRefusals([]string{"event trigger"}, refusals))
}

func TestPermittedRefusals_NameScripts(t *testing.T) {
	assert.Subset(t, listScripts(t), slices.Collect(maps.Keys(readPermittedRefusals(t))))
}
