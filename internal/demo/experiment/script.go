package experiment

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
)

// NamedScripts has the scripts that ParseScript accepts by name.
var NamedScripts = map[string]string{
	"move":        "start --wait; verify; cutover",
	"retire":      "start --wait; verify; cutover; sleep 2s; retire --yes",
	"abort-0":     "start --wait; abort",
	"abort-50":    "start --wait; verify; cutover --percent 50; sleep 2s; abort",
	"abort-100":   "start --wait; verify; cutover; sleep 2s; abort",
	"rollback":    "start --wait; verify; cutover; sleep 2s; rollback; sleep 2s; cutover",
	"split":       "start --wait --key " + workload.OldKey + "; verify; cutover",
	"second-move": "start --wait; verify; cutover; retire --yes; cleanup --yes; run --key " + workload.OldKey,
}

var reshardCommands = []string{
	"plan", "start", "run", "pause", "resume", "throttle", "verify", "cutover", "rollback", "abort", "retire", "cleanup",
}

// Step is an Action, one `pgrekey reshard` command or, if both are absent, a delay.
type Step struct {
	Text      string
	Arguments []string
	Delay     time.Duration
	Action    Action
}

// Action is a step in Go. Only the function Run calls it.
type Action func(context.Context, *Connection) error

// Run runs the command on cluster, or waits for the delay.
func (s Step) Run(ctx context.Context, cluster *tempcluster.Cluster) error {
	if len(s.Arguments) == 0 {
		return timeutil.Sleep(ctx, s.Delay)
	}
	_, err := cluster.RunCommand(ctx, s.Arguments...)
	return err
}

// ParseScript parses a name in NamedScripts, or steps separated by semicolons. A step
// is `sleep DURATION` or the arguments of `pgrekey reshard`. In plan, start and
// run, --shards defaults to targetShardCount and --key to workload.NewKey unless the move is partial, and planArguments are added.
// A step's own --hosts replaces a "--hosts=NAMES" among them.
func ParseScript(script string, targetShardCount int, planArguments ...string) ([]Step, error) {
	if named, isNamed := NamedScripts[script]; isNamed {
		script = named
	}
	var steps []Step
	for text := range strings.SplitSeq(script, ";") {
		words := strings.Fields(text)
		step := Step{Text: strings.Join(words, " ")}
		switch {
		case len(words) == 0:
			continue
		case words[0] == "sleep":
			var err error
			if step.Delay, err = time.ParseDuration(strings.Join(words[1:], " ")); err != nil {
				return nil, fmt.Errorf("step %q needs one duration such as 2s: %w", step.Text, err)
			}
		case slices.Contains(reshardCommands[:3], words[0]):
			// The last occurrence of a flag applies.
			defaults := []string{"reshard", words[0], "--shards", strconv.Itoa(targetShardCount), "--key", workload.NewKey}
			if slices.ContainsFunc(words, isPartialFlag) {
				defaults = defaults[:2]
			}
			step.Arguments = slices.Concat(defaults, removeOverriddenHosts(planArguments, words), words[1:])
		case slices.Contains(reshardCommands, words[0]):
			step.Arguments = slices.Concat([]string{"reshard"}, words)
		default:
			return nil, fmt.Errorf("step %q is unknown; use sleep or one of %v", step.Text, reshardCommands)
		}
		steps = append(steps, step)
	}
	if len(steps) == 0 {
		return nil, fmt.Errorf("script %q has no step", script)
	}
	return steps, nil
}

func isPartialFlag(argument string) bool {
	return slices.Contains([]string{"--source-shards", "--add-shards", "--isolate-tenant"}, argument)
}

// removeOverriddenHosts is needed because the occurrences of --hosts accumulate.
func removeOverriddenHosts(planArguments, stepArguments []string) []string {
	isHostsFlag := func(argument string) bool { return argument == "--hosts" || strings.HasPrefix(argument, "--hosts=") }
	if !slices.ContainsFunc(stepArguments, isHostsFlag) {
		return planArguments
	}
	return slices.DeleteFunc(slices.Clone(planArguments), isHostsFlag)
}
