package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// newRequestCommand returns a subcommand that submits request, as its flags leave it, and waits for the result.
func newRequestCommand(newCommand reshardFactory, description string, request *shardmap.Request) *cobra.Command {
	return newCommand(string(request.Command), description, func(ctx context.Context, r *reshardInvocation) error {
		return r.runRequest(ctx, *request)
	})
}

func newVerifyCommand(newCommand reshardFactory) *cobra.Command {
	return newRequestCommand(newCommand, "Compare row counts and checksums of both layouts, online",
		&shardmap.Request{Command: shardmap.CommandVerify})
}

func newRollbackCommand(newCommand reshardFactory) *cobra.Command {
	return newRequestCommand(newCommand, "Move all traffic back to the old layout and keep the streams",
		&shardmap.Request{Command: shardmap.CommandRollback})
}

func newAbortCommand(newCommand reshardFactory) *cobra.Command {
	request := &shardmap.Request{Command: shardmap.CommandAbort}
	command := newRequestCommand(newCommand, "Roll back, verify, and remove the move from the old shards", request)
	command.Flags().BoolVar(&request.SkipVerification, "skip-verification", false,
		"finish without comparing the layouts; ranges that are known to differ are copied back first")
	return command
}

func newRetireCommand(newCommand reshardFactory) *cobra.Command {
	var isConfirmed bool
	request := &shardmap.Request{Command: shardmap.CommandRetire}
	command := newCommand("retire", "Verify, stop the streams and close the old shards",
		func(ctx context.Context, r *reshardInvocation) error {
			report, err := r.client.GetHealth(ctx)
			if err != nil {
				return err
			}
			fmt.Fprint(r.stderr, report.AttachedRows)
			if !isConfirmed {
				if err := r.confirmAction(ctx, "After retirement the move cannot be rolled back. Retire the old layout?"); err != nil {
					return err
				}
			}
			return r.runRequest(ctx, *request)
		})
	command.Flags().BoolVar(&isConfirmed, "yes", false, "do not ask for confirmation")
	command.Flags().BoolVar(&request.SkipVerification, "skip-verification", false,
		"rely on each range's last verification, because an old shard is lost")
	command.Flags().BoolVar(&request.DiscardsFollowerRows, "discard-follower-rows", false,
		"with --skip-verification, retire although the last verification found rows that only the old shards may have")
	return command
}

func (r *reshardInvocation) runRequest(ctx context.Context, request shardmap.Request) error {
	request.IgnoredSlots = strings.Join(r.ignoredSlots, ",")
	accepted, err := r.client.SubmitRequest(ctx, request)
	if err != nil {
		return err
	}
	var duplicateRowCount int64
	err = r.watchStatus(ctx, func(status *workflow.Status) (bool, error) {
		duplicateRowCount = status.DuplicateRowCount
		switch newest := status.Request; {
		case newest != nil && newest.CutoverID == accepted.ID && newest.Error != "":
			return true, fmt.Errorf("the cutover has stopped: %s\nIts rollback has failed: %s", newest.Regression, newest.Error)
		case newest != nil && newest.CutoverID == accepted.ID:
			if !newest.IsDone {
				return false, nil
			}
			return true, fmt.Errorf("the cutover was rolled back: %s", newest.Regression)
		case newest == nil || newest.ID != accepted.ID:
			return true, fmt.Errorf("another command replaced this %s; see `pgrekey reshard status`", request.Command)
		case newest.Error != "":
			return true, errors.New(newest.Error)
		default:
			return newest.IsDone, nil
		}
	})
	if err != nil {
		return err
	}
	return cmp.Or(r.printStatus(ctx), checkDuplicateRows(duplicateRowCount))
}

// checkDuplicateRows makes an abort that no longer serves rowCount acknowledged rows fail, so that no script continues unaware.
func checkDuplicateRows(rowCount int64) error {
	if rowCount == 0 {
		return nil
	}
	return fmt.Errorf("the move is aborted, but %s of the serving shards, and rows that refer to them are still served; %s",
		fence.DescribeDuplicates(rowCount), fence.DuplicateRemedy)
}
