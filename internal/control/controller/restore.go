package controller

import (
	"github.com/pgrekey/pgrekey/internal/control/restore"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

func (c *controller) createRepairer() *restore.Repairer {
	return &restore.Repairer{Store: c.store, Primaries: &shardconn.Primaries{View: c.view, Connector: c.connector}, Logger: c.logger}
}
