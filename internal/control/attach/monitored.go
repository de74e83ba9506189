package attach

import (
	"context"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// monitorCheckCount spans the time in which a Monitor opens its next session.
const monitorCheckCount = int(probeTimeout/serverProbeInterval) + 1

// IsMonitored reports whether a Monitor probes the primary of group during the call. The session of a dead machine does not count.
func (i *Inspector) IsMonitored(ctx context.Context, group *shardmap.Group) (isMonitored bool, err error) {
	conn, err := i.connector.WithLogin(group.GetLogin()).Connect(ctx, group.Attachment.Addresses[group.PrimaryIndex], i.database)
	if err != nil {
		return false, err
	}
	defer conn.Close(ctx)
	for checkIndex := 0; checkIndex < monitorCheckCount && !isMonitored && err == nil; checkIndex++ {
		if err = timeutil.Sleep(ctx, serverProbeInterval); err == nil {
			err = conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'pgrekey_probe'
				AND datname = current_database() AND query_start > (SELECT backend_start FROM pg_stat_get_activity(pg_backend_pid())))`).
				Scan(&isMonitored)
		}
	}
	return isMonitored, err
}
