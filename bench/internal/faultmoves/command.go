// Package faultmoves runs seeded moves with injected faults, and checks the cluster's promises. See test/README.md.
package faultmoves

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/bench/internal/benchcmd"
	"github.com/pgrekey/pgrekey/test/faults"
	"github.com/pgrekey/pgrekey/test/harness"
)

const coresPerMove = 3

type options struct {
	moveCount, parallelism  int
	firstSeed               uint64
	kindNames               []string
	binary, outputDirectory string
	isVerbose, isPartial    bool
}

// NewCommand returns the subcommand of bench.
func NewCommand() *cobra.Command {
	var o options
	command := &cobra.Command{
		Use: "faults", Short: "Run seeded moves with injected faults", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return o.run(command.Context()) },
	}
	flags := command.Flags()
	flags.IntVar(&o.moveCount, "moves", 100, "number of moves")
	flags.Uint64Var(&o.firstSeed, "seed", 1, "seed of the first move; the others follow consecutively")
	flags.IntVar(&o.parallelism, "parallel", max(runtime.GOMAXPROCS(0)/coresPerMove, 1), "number of moves at a time")
	flags.StringSliceVar(&o.kindNames, "kinds", nil, "draw only these kinds of fault, besides the failpoints")
	flags.StringVar(&o.binary, "binary", "", "a pgrekey built with -tags "+faults.FailpointTag+" (default: build the work tree)")
	flags.StringVar(&o.outputDirectory, "output", "fault-results", "directory for results.json and the logs of failed moves")
	flags.BoolVar(&o.isPartial, "partial", false, "inject the faults into a split or --add-shards, after a re-key without faults")
	flags.BoolVar(&o.isVerbose, "verbose", false, "print the fault log of moves that pass, too")
	return command
}

func (o *options) run(ctx context.Context) error {
	kinds, err := selectKinds(o.kindNames)
	if err != nil {
		return err
	}
	if faults.IsInSandbox() {
		return json.NewEncoder(os.Stdout).Encode(faults.RunMove(ctx, faults.MoveOptions{
			Binary: o.binary, Seed: o.firstSeed, IsPartial: o.isPartial, Kinds: kinds,
			OutputDirectory: filepath.Join(o.outputDirectory, fmt.Sprintf("seed-%d", o.firstSeed)),
		}))
	}
	if o.moveCount < 1 || o.parallelism < 1 {
		return fmt.Errorf("--moves is %d and --parallel is %d; both must be positive", o.moveCount, o.parallelism)
	}
	if err := errors.Join(faults.CheckSandboxSupport(ctx), os.MkdirAll(o.outputDirectory, 0o700)); err != nil {
		return err
	}
	if o.binary == "" {
		if o.binary, err = harness.BuildBinary(ctx, o.outputDirectory, faults.FailpointTag); err != nil {
			return err
		}
		defer os.Remove(o.binary)
	}
	return o.reportResults(o.runMoves(ctx))
}

func selectKinds(names []string) (kinds []faults.Kind, err error) {
	var validNames []string
	for _, kind := range faults.Kinds {
		if validNames = append(validNames, kind.Name); len(names) == 0 || slices.Contains(names, kind.Name) {
			kinds = append(kinds, kind)
		}
	}
	if index := slices.IndexFunc(names, func(name string) bool { return !slices.Contains(validNames, name) }); index >= 0 {
		return nil, fmt.Errorf("--kinds has the unknown kind %q; use some of %s", names[index], strings.Join(validNames, ", "))
	}
	return kinds, nil
}

// runMoves prints each verdict as its move ends. An interrupted move has no result.
func (o *options) runMoves(ctx context.Context) (results []*faults.MoveResult) {
	var group errgroup.Group
	group.SetLimit(o.parallelism)
	var mutex sync.Mutex
	for seed := o.firstSeed; seed < o.firstSeed+uint64(o.moveCount) && ctx.Err() == nil; seed++ { //nolint:gosec // moveCount is positive.
		group.Go(func() error {
			result := o.runMoveInSandbox(ctx, seed)
			if ctx.Err() != nil {
				return nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			results = append(results, result)
			if o.isVerbose || !result.HasPassed() {
				fmt.Println(result.FormatDetails())
			} else {
				fmt.Println(result.FormatVerdict())
			}
			return nil
		})
	}
	_ = group.Wait() // No task returns an error.
	return results
}

func (o *options) runMoveInSandbox(ctx context.Context, seed uint64) *faults.MoveResult {
	var output bytes.Buffer
	result := &faults.MoveResult{Seed: seed}
	program, err := os.Executable()
	if err == nil {
		err = faults.RunSandbox(ctx, &output, os.Stderr, program, "faults", "--partial="+strconv.FormatBool(o.isPartial),
			"--seed", strconv.FormatUint(seed, 10), "--binary", o.binary, "--output", o.outputDirectory, "--kinds", strings.Join(o.kindNames, ","))
	}
	if err == nil {
		err = json.Unmarshal(output.Bytes(), result)
	}
	if err != nil {
		result.Error = "the sandbox failed: " + err.Error()
	}
	return result
}

func (o *options) reportResults(results []*faults.MoveResult) error {
	fmt.Println()
	err := errors.Join(benchcmd.SaveJSON(filepath.Join(o.outputDirectory, "results.json"), results), faults.WriteSummary(os.Stdout, results))
	switch {
	case err != nil:
		return err
	case len(results) < o.moveCount:
		return fmt.Errorf("interrupted after %d of %d moves", len(results), o.moveCount)
	case slices.ContainsFunc(results, func(result *faults.MoveResult) bool { return !result.HasPassed() }):
		return fmt.Errorf("a move failed; its logs are in %s, and `--seed SEED --moves 1` repeats its faults", o.outputDirectory)
	}
	return nil
}
