package main

import (
	"context"

	"github.com/spf13/cobra"
)

func newPauseCommand(newCommand reshardFactory) *cobra.Command {
	return newCommand("pause", "Stop the backfill and the cutover; the logs are still followed", createPauseAction(true))
}

func newResumeCommand(newCommand reshardFactory) *cobra.Command {
	return newCommand("resume", "Continue after a pause", createPauseAction(false))
}

func createPauseAction(isPaused bool) func(context.Context, *reshardInvocation) error {
	return func(ctx context.Context, r *reshardInvocation) error {
		if err := r.client.SetPaused(ctx, isPaused); err != nil {
			return err
		}
		return r.printStatus(ctx)
	}
}
