package experiment_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/experiment"
)

func TestParseScript(t *testing.T) {
	t.Parallel()
	steps, err := experiment.ParseScript(" run  --key a;; sleep 2s;abort", 8)
	require.NoError(t, err)
	require.Equal(t, []experiment.Step{
		{Text: "run --key a", Arguments: []string{"reshard", "run", "--shards", "8", "--key", "tenant_id,account_id", "--key", "a"}},
		{Text: "sleep 2s", Delay: 2 * time.Second},
		{Text: "abort", Arguments: []string{"reshard", "abort"}},
	}, steps)

	for name := range experiment.NamedScripts {
		_, err := experiment.ParseScript(name, 8)
		require.NoError(t, err, name)
	}
	for script, message := range map[string]string{"; ;": "no step", "sleep": "needs one duration", "abrot": "is unknown"} {
		_, err := experiment.ParseScript(script, 8)
		require.ErrorContains(t, err, message)
	}
}

func TestParseScript_PrefersTheHostsOfAStep(t *testing.T) {
	t.Parallel()
	steps, err := experiment.ParseScript("run --hosts c; run --hosts=d; run", 8, "--hosts=a,b")
	require.NoError(t, err)
	for index, expected := range []string{"--hosts c", "--hosts=d", "--hosts=a,b"} {
		require.Equal(t, "reshard run --shards 8 --key tenant_id,account_id "+expected, strings.Join(steps[index].Arguments, " "))
	}
}

func FuzzParseScript(f *testing.F) {
	for _, script := range experiment.NamedScripts {
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script string) {
		steps, err := experiment.ParseScript(script, 8)
		if err != nil {
			return
		}
		var texts []string
		for _, step := range steps {
			texts = append(texts, step.Text)
		}
		reparsed, err := experiment.ParseScript(strings.Join(texts, ";")+";", 8)
		require.NoError(t, err)
		require.Equal(t, steps, reparsed)
	})
}
