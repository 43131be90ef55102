// Command slipstream runs relays and replicas of a PostgreSQL primary, and operates them.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"slipstream/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	// After the first signal has begun the shutdown, a second one ends the process at once.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, os.Args[1:], os.Environ(), os.Stdout, os.Stderr))
}
