package pool

import (
	"fmt"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// checkShardName fails if the server belongs to another shard, as after a change of a host's address.
// All instances have the same certificate and roles, and the fence of a query does not name its shard.
func (c *Connection) checkShardName() error {
	server := c.owner.server
	if server.login != (auth.Login{}) {
		return c.checkAttachedShardName()
	}
	values, err := c.queryWithTimeout(postgres.ShowClusterNameSQL)
	if err != nil {
		return c.markLost(err)
	}
	if err := postgres.CheckClusterName(values[0], server.shard); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrUnavailable, server.address, err)
	}
	return nil
}

func (c *Connection) checkAttachedShardName() error {
	state := c.owner.server.pool.options.View.GetState()
	group := state.Groups[c.owner.server.shard]
	if group == nil || group.Attachment == nil {
		return fmt.Errorf("%w: shard %s is no longer attached", ErrUnavailable, c.owner.server.shard)
	}
	err := state.Map.CheckShardIdentity(group, func(sql string) (string, error) {
		values, err := c.queryWithTimeout(sql)
		if err != nil {
			return "", err
		}
		return values[0], nil
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return nil
}

// checkIncarnation fails if the server of an attached shard has started since the leader checked it, because it can be a restored backup.
func (c *Connection) checkIncarnation(incarnation string) error {
	server := c.owner.server
	group := server.pool.options.View.GetState().Groups[server.shard]
	if group == nil || group.Attachment == nil || group.Attachment.Incarnation == "" ||
		group.Attachment.Incarnation == incarnation && !group.NeedsRepair {
		return nil
	}
	return fmt.Errorf("server %s of shard %s has restarted, and the leading controller has not ruled out a restore yet", server.address, server.shard)
}
