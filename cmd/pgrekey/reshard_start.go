package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

// newPlanningCommand returns a subcommand that has the flags which describe a move.
func newPlanningCommand(newCommand reshardFactory, name, description string,
	run func(context.Context, *reshardInvocation, preflight.Request) error,
) *cobra.Command {
	var request preflight.Request
	var key, planPath string
	var readTargets func() (*shardmap.ServerSet, error)
	var readPartial func() *preflight.PartialRequest
	var readTableKeys func(...string) ([]catalog.TableKey, error)
	command := newCommand(name, description, func(ctx context.Context, r *reshardInvocation) (err error) {
		if request.Targets, err = readTargets(); err != nil {
			return err
		}
		if planPath != "" {
			flagged := request
			if request, err = preflight.LoadPlan(planPath, request.Targets); err != nil {
				return fmt.Errorf("--plan: %w", err)
			}
			request.IgnoresDiskSpace = request.IgnoresDiskSpace || flagged.IgnoresDiskSpace
			request.AllowsBrokenTraffic, request.AllowsOverload = flagged.AllowsBrokenTraffic, flagged.AllowsOverload
			return run(ctx, r, request)
		}
		if request.Partial = readPartial(); request.Partial == nil {
			if request.KeyColumns, err = parseKeyFlag(key); err != nil {
				return err
			}
		}
		if request.TableKeys, err = readTableKeys(); err != nil {
			return err
		}
		if request.Targets != nil && request.ShardCount == 0 {
			request.ShardCount = len(request.Targets.Attachments)
		}
		return run(ctx, r, request)
	})
	readTargets = addTargetFlags(command)
	readTableKeys = addTableKeyFlag(command)
	flags := command.Flags()
	flags.IntVar(&request.ShardCount, "shards", 0, "number of new shards")
	flags.StringVar(&key, "key", "", "comma-separated columns of the new shard key")
	flags.StringArrayVar(&request.AssumeUnique, "assume-unique", nil,
		"a unique constraint without the new key that the application enforces, or all")
	flags.StringArrayVar(&request.AssumeColocated, "assume-colocated", nil,
		"a foreign key, trigger or other code whose rows always have equal values of the new key, or all")
	flags.StringArrayVar(&request.OmittedLibraries, "omit-library", nil, "a library that the current shards preload and the new ones need not")
	addHostsFlag(command, &request.Hosts)
	addLookupFlags(command, &request.Lookups)
	flags.BoolVar(&request.AllowsBrokenTraffic, "allow-broken-traffic", false,
		"accept a move during or after which the routers refuse statements that they run now")
	flags.BoolVar(&request.AllowsOverload, "allow-overload", false,
		"accept a move after which the present traffic would saturate the new primaries")
	flags.BoolVar(&request.IgnoresDiskSpace, "ignore-disk-space", false, "accept a move whose estimated size exceeds the free space")
	flags.StringVar(&planPath, "plan", "", "a file from 'plan --out', which replaces the flags that describe the move")
	readPartial = addPartialFlags(command, &request.ShardCount)
	command.MarkFlagsOneRequired("shards", "targets", "target", "plan", "add-shards", "isolate-tenant")
	command.MarkFlagsOneRequired("key", "plan", "source-shards", "add-shards", "isolate-tenant")
	for _, name := range []string{
		"shards", "key", "hosts", "table-key", "assume-unique", "assume-colocated", "lookup", "no-default-lookups", "omit-library",
	} {
		command.MarkFlagsMutuallyExclusive(name, "plan")
	}
	return command
}

// addPartialFlags returns the function that reads the flags of a partial move, and sets *shardCount if they imply it.
func addPartialFlags(command *cobra.Command, shardCount *int) func() *preflight.PartialRequest {
	flags := command.Flags()
	sources := flags.StringSlice("source-shards", nil, "comma-separated shards that the new ones replace: a split, a merge or a drain")
	addedCount := flags.Int("add-shards", 0, "number of new shards to fill from the others, which keep serving")
	tenant := flags.String("isolate-tenant", "", "a value of the first key column that gets its own shard")
	for _, name := range []string{"key", "plan", "table-key", "lookup", "no-default-lookups"} {
		command.MarkFlagsMutuallyExclusive("source-shards", "add-shards", "isolate-tenant", name)
	}
	command.MarkFlagsMutuallyExclusive("shards", "add-shards", "isolate-tenant")
	return func() *preflight.PartialRequest {
		switch {
		case flags.Changed("source-shards"):
			return &preflight.PartialRequest{SourceShards: *sources}
		case flags.Changed("add-shards"):
			*shardCount = *addedCount
			return &preflight.PartialRequest{AddsShards: true}
		case flags.Changed("isolate-tenant"):
			*shardCount = 1
			return &preflight.PartialRequest{Tenant: &shardmap.IsolatedTenant{Value: *tenant}}
		}
		return nil
	}
}

func addLookupFlags(command *cobra.Command, request *lookupindex.Request) {
	command.Flags().StringArrayVar(&request.Columns, "lookup", nil,
		"[TABLE.]COLUMN that gets a lookup index, so that statements by it do not run on every shard")
	command.Flags().BoolVar(&request.OmitsDefaults, "no-default-lookups", false,
		"build no lookup index on the current key, and keep none of the current layout")
}

func newPlanCommand(newCommand reshardFactory) *cobra.Command {
	var outputPath string
	command := newPlanningCommand(newCommand, "plan", "Check a move and predict its result, without starting it",
		func(ctx context.Context, r *reshardInvocation, request preflight.Request) error {
			plan, err := r.client.CreatePlan(ctx, request)
			if err == nil && outputPath != "" {
				err = preflight.SavePlan(outputPath, request, plan)
			}
			switch {
			case err != nil:
				return err
			case r.isJSON:
				return r.printJSON(plan)
			}
			return plan.WriteText(r.stdout)
		})
	command.Flags().StringVar(&outputPath, "out", "", "save the plan in this file, for 'start --plan' or 'run --plan'")
	return command
}

func newStartCommand(newCommand reshardFactory) *cobra.Command {
	var shouldWait bool
	command := newPlanningCommand(newCommand, "start", "Create the new shards, copy the data and follow the logs",
		func(ctx context.Context, r *reshardInvocation, request preflight.Request) error {
			if err := r.startMove(ctx, request, shouldWait); err != nil {
				return err
			}
			return r.printStatus(ctx)
		})
	command.Flags().BoolVar(&shouldWait, "wait", false, "return when the data is copied and the streams have caught up")
	return command
}

func newRunCommand(newCommand reshardFactory) *cobra.Command {
	return newPlanningCommand(newCommand, "run", "Start, verify and cut over; the move can still be rolled back",
		func(ctx context.Context, r *reshardInvocation, request preflight.Request) error {
			if err := r.startMove(ctx, request, false); err != nil {
				return err
			}
			// A cutover waits for the copy and verifies first, so the whole job survives the end of this process.
			return r.runRequest(ctx, shardmap.Request{Command: shardmap.CommandCutover, Percent: 100})
		})
}

func (r *reshardInvocation) startMove(ctx context.Context, request preflight.Request, shouldWait bool) error {
	plan, err := r.client.StartMove(ctx, request)
	if err != nil {
		return err
	}
	if plan != nil {
		for _, warning := range plan.Warnings {
			fmt.Fprintln(r.stderr, "warning:", warning)
		}
	}
	if !shouldWait {
		return nil
	}
	return r.watchStatus(ctx, func(status *workflow.Status) (bool, error) {
		if status.Phase == shardmap.PhaseAborting || status.Phase == shardmap.PhaseAborted {
			return true, errors.New("the move was aborted by another command")
		}
		return status.Phase == shardmap.PhaseStreaming || status.Phase == shardmap.PhasePurging ||
			status.Phase == shardmap.PhaseRetiring || status.Phase == shardmap.PhaseRetired, nil
	})
}
