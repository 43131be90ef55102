package cluster

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/storefiles"
)

// chooseStoreMedium sets StoreMedium and StoreMediumReason.
func (c *Cluster) chooseStoreMedium(ctx context.Context) error {
	if c.StoreMedium, c.StoreMediumReason = c.options.StoreMedium, "set by --store-medium"; c.StoreMedium == storefiles.Disk || c.StoreMedium == storefiles.Memory {
		return nil
	} else if c.StoreMedium != "" && c.StoreMedium != storefiles.Auto {
		return fmt.Errorf("--store-medium is %q, expected one of %v", c.StoreMedium, storefiles.KindNames)
	}
	conn, err := pgx.Connect(ctx, c.PrimaryDSN)
	if err != nil {
		return fmt.Errorf("connect to the primary: %w", err)
	}
	defer conn.Close(ctx)
	var databaseBytes int64
	if err := conn.QueryRow(ctx, "SELECT pg_catalog.pg_database_size(pg_catalog.current_database())").Scan(&databaseBytes); err != nil {
		c.StoreMedium, c.StoreMediumReason = storefiles.Disk, fmt.Sprintf("the size of the database is unknown: %v", err)
	} else {
		c.StoreMedium, c.StoreMediumReason = storefiles.Choose(c.Directory, c.options.ReplicaCount, databaseBytes)
	}
	c.options.Logger.Info("chose the stores' medium", "medium", c.StoreMedium, "reason", c.StoreMediumReason)
	return nil
}

// DescribeStoreMedium returns a sentence with the stores' medium and the reason for it.
func (c *Cluster) DescribeStoreMedium() string {
	return fmt.Sprintf("Store medium: %s (%s).", c.StoreMedium, c.StoreMediumReason)
}

// RemoveMemoryFiles kills the store of a replica that is not running, and deletes its files in memory, as a power loss does.
func (n *Node) RemoveMemoryFiles() error {
	return errors.Join(n.KillStore(), storefiles.RemoveFiles(n.StoreDirectory()))
}

// stopReplica is Stop, and also frees the memory of a replica that was killed earlier.
func (n *Node) stopReplica() error {
	return errors.Join(n.Stop(), storefiles.RemoveFiles(n.StoreDirectory()))
}
