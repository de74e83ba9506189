// Command pgrekey changes the shard key and the shard count of a live PostgreSQL cluster.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/pgrekey/pgrekey/internal/cluster/config"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal, a second one ends the process at once.
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, formatError(err))
		os.Exit(1)
	}
}

// formatError redacts err, which can quote any argument, such as a DSN that was given to the wrong flag.
func formatError(err error) string { return "pgrekey: " + config.RedactPasswords(err.Error()) }
