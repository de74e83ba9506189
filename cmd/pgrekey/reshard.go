package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/control/api"
)

// reshardInvocation is what every reshard subcommand works with.
type reshardInvocation struct {
	client                  *api.Client
	isJSON, showsAllStreams bool
	ignoredSlots            []string
	stdin                   io.Reader
	// stdout has the result, and stderr the progress and the prompts.
	stdout, stderr io.Writer
}

// reshardFactory creates a subcommand from its name, its description and its action.
type reshardFactory func(name, description string, run func(context.Context, *reshardInvocation) error) *cobra.Command

func newReshardCommand() *cobra.Command {
	group := newCommandGroup("reshard", "Move the data to another shard key or shard count")
	cluster := addClientFlags(group)
	isJSON := group.PersistentFlags().Bool("json", false, "print the result as JSON")
	newCommand := func(name, description string, run func(context.Context, *reshardInvocation) error) *cobra.Command {
		var ignoredSlots []string
		created := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
			client, err := cluster.createAPIClient()
			if err != nil {
				return err
			}
			invocation := &reshardInvocation{
				client: client, isJSON: *isJSON, ignoredSlots: ignoredSlots,
				stdin: command.InOrStdin(), stdout: command.OutOrStdout(), stderr: command.ErrOrStderr(),
			}
			err = run(command.Context(), invocation)
			if refused, isRefusal := errors.AsType[*refusal.Error](err); isRefusal {
				return invocation.reportRefusal(refused)
			}
			if err != nil && command.Context().Err() != nil {
				return fmt.Errorf("interrupted; work that the cluster has accepted continues, and `%s` attaches to it again", command.CommandPath())
			}
			return err
		}}
		if slices.Contains([]string{"run", "cutover", "rollback", "abort", "retire", "cleanup"}, name) {
			addIgnoredSlotsFlag(created, &ignoredSlots)
		}
		return created
	}
	for _, create := range []func(reshardFactory) *cobra.Command{
		newPlanCommand, newStartCommand, newRunCommand, newReshardStatusCommand, newPauseCommand, newResumeCommand, newThrottleCommand,
		newVerifyCommand, newMirrorCommand, newCutoverCommand, newRollbackCommand, newAbortCommand, newRetireCommand, newResyncCommand,
		newConflictsCommand, newCleanupCommand,
	} {
		group.AddCommand(create(newCommand))
	}
	return group
}

func (r *reshardInvocation) printJSON(value any) error { return printJSON(r.stdout, value) }

// maxProblemsPerCause keeps the refusal of a large schema readable.
const maxProblemsPerCause = 10

// reportRefusal returns an error with a summary of refused. With --json it first prints every problem.
func (r *reshardInvocation) reportRefusal(refused *refusal.Error) error {
	summary := errors.New(refused.FormatText(maxProblemsPerCause))
	if !r.isJSON {
		return summary
	}
	return errors.Join(summary, r.printJSON(map[string][]refusal.Cause{"refusals": refused.GroupByCause()}))
}

func (r *reshardInvocation) confirmAction(ctx context.Context, question string) error {
	return askConfirmation(ctx, r.stdin, r.stderr, question)
}

// askConfirmation returns an error unless the operator answers question with yes.
func askConfirmation(ctx context.Context, stdin io.Reader, stderr io.Writer, question string) error {
	fmt.Fprintf(stderr, "%s [y/N] ", question)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(stdin).ReadString('\n') // The end of the input is no consent.
		answers <- strings.ToLower(strings.TrimSpace(answer))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("not confirmed, so nothing was changed; answer yes or pass --yes")
}
