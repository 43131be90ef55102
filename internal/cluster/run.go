package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
)

// Run implements the cluster command: it starts a cluster, writes its manifest once every replica
// serves reads, and shuts it down when ctx ends. A node that exits after that is reported and not restarted.
func Run(ctx context.Context, options Options, output io.Writer) error {
	if options.RelayCount < 1 {
		return fmt.Errorf("--relays is %d, but must be at least 1", options.RelayCount)
	}
	c, err := Start(ctx, options)
	if err == nil {
		if err = c.WaitUntilReady(ctx); err == nil {
			err = c.WriteManifest()
		}
	}
	if err == nil {
		fmt.Fprintf(output, "Ready: %s lists the DSNs and admin URLs. Interrupt to stop.\n", c.ManifestPath())
		for _, node := range c.Nodes() {
			fmt.Fprintf(output, "  %-10s  %s  admin %s  pid %d\n", node.Name, node.ListenAddress, node.AdminURL(), node.PID())
		}
		fmt.Fprintln(output, c.DescribeStoreMedium())
		c.reportExits(ctx)
	}
	if ctx.Err() != nil {
		err = nil // An interrupt during the start is a normal shutdown.
	}
	if c == nil {
		return err
	}
	c.options.Logger.Info("stopping the cluster")
	return errors.Join(err, c.Stop())
}

// reportExits logs each exit of a node until ctx ends.
func (c *Cluster) reportExits(ctx context.Context) {
	var group sync.WaitGroup
	for _, node := range c.Nodes() {
		group.Go(func() {
			select {
			case <-node.Exited():
				c.options.Logger.Warn("node exited and is not restarted; its command is in "+ManifestFileName, "node", node.Name, "log", node.LogPath())
			case <-ctx.Done():
			}
		})
	}
	<-ctx.Done()
	group.Wait()
}
