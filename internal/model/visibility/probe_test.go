package visibility_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/visibility"
)

func TestProber_EvaluateRound(t *testing.T) {
	t.Parallel()
	type round struct {
		residue, preparedCount, recentCount int64
		expected                            visibility.Verdict
	}
	const probe, run = visibility.VerdictProbe, visibility.VerdictRun
	const release, lost = visibility.VerdictRelease, visibility.VerdictLostCommit
	for name, rounds := range map[string][]round{
		"commits finish":                     {{7, 2, 2, probe}, {7, 2, 2, probe}, {0, 1, 1, probe}, {0, 0, 0, run}},
		"an undecided transaction in doubt":  {{0, 1, 0, run}},
		"a decided transaction in doubt":     {{7, 1, 0, probe}, {7, 1, 0, release}},
		"a lost commit":                      {{7, 1, 1, probe}, {7, 0, 0, probe}, {7, 0, 0, probe}, {7, 0, 0, lost}},
		"commits between the probes":         {{7, 0, 0, probe}, {7, 0, 0, probe}, {8, 0, 0, probe}, {0, 0, 0, run}},
		"a prepared transaction in a series": {{7, 0, 0, probe}, {7, 1, 1, probe}, {7, 0, 0, probe}, {7, 0, 0, probe}},
	} {
		var prober visibility.Prober
		for index, r := range rounds {
			reports := []*visibility.Report{
				{SharedTags: 5},
				{SharedTags: 5 ^ r.residue, PreparedCount: r.preparedCount, RecentCount: r.recentCount},
			}
			require.Equal(t, r.expected, prober.EvaluateRound(reports, r.residue == 0, 0), "%s, round %d", name, index)
		}
	}
	busy := []*visibility.Report{{PreparedCount: 1, RecentCount: 1}}
	require.Equal(t, run, new(visibility.Prober).EvaluateRound(busy, true, visibility.MaxHoldDuration))
	require.Equal(t, release, new(visibility.Prober).EvaluateRound(busy, false, visibility.MaxHoldDuration))
}

func FuzzParseReport(f *testing.F) {
	for _, text := range []string{"-1 2 3 4", "1 2 3 4 5 6", "1 2", "1 2 3 x", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if r := visibility.ParseReport(text); r != nil {
			text = fmt.Sprint(r.SharedTags, r.Digest, r.OutsideEpoch, r.RelocationDigest, r.PreparedCount, r.RecentCount)
			require.Equal(t, r, visibility.ParseReport(text))
		}
	})
}
