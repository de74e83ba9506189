package pool

import (
	"fmt"
	"regexp"

	"github.com/pgrekey/pgrekey/internal/base/auth"
)

// clusterNamePattern captures the shard in the cluster_name of a managed instance.
var clusterNamePattern = regexp.MustCompile(`^(shard\d+_\d+)-[0-9a-f]{16}$`)

// checkShardName fails if the server belongs to another shard, as after a change of a host's address.
// All instances have the same certificate and roles, and the fence of a query does not name its shard.
func (c *Connection) checkShardName() error {
	server := c.owner.server
	if server.login != (auth.Login{}) {
		return c.checkAttachedShardName()
	}
	values, err := c.queryWithTimeout("SELECT pg_catalog.current_setting('cluster_name')")
	if err != nil {
		return c.markLost(err)
	}
	if match := clusterNamePattern.FindStringSubmatch(values[0]); match != nil && match[1] != server.shard {
		return fmt.Errorf("%w: the address %s of shard %s reaches shard %s; start the agent of each host whose address has changed",
			ErrUnavailable, server.address, server.shard, match[1])
	}
	return nil
}

func (c *Connection) checkAttachedShardName() error {
	server := c.owner.server
	err := server.pool.options.View.GetState().Map.CheckShardName(server.shard, func(sql string) (string, error) {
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
