package twophase

import (
	"regexp"
	"strconv"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// A shard can deliver a transaction's notifications while another part is still prepared, and the coordinator always does.
// So such a part ends with one more notification, the announcement. A router relays the others only when the announced parts have ended.

// AnnouncementChannel is the channel of announcements. The payload is the name of the prepared parts, with an empty participant.
const AnnouncementChannel = "pgrekey_announcement"

var announcementPattern = regexp.MustCompile(`^(pgrekey:[0-9a-f]{32}:([^: ]+):)(:([0-9a-f]{16}):[0-9a-z_.]*)$`)

// AddAnnouncement makes shard announce t before it prepares or commits. With isQueued it uses the table of notification.go.
func (t *Transaction) AddAnnouncement(shard string, isQueued bool) {
	sql := "SELECT pg_catalog.pg_notify($1, $2)"
	if isQueued {
		sql = "SELECT pgrekey_override.pg_notify($1, $2) WHERE pg_catalog.set_config('pgrekey.notify_mode', 'queue', true) <> ''"
	}
	if t.announcementSQL == nil {
		t.announcementSQL = map[string][]string{}
	}
	t.announcementSQL[shard] = append(t.announcementSQL[shard], sql)
}

// formatAnnouncementDigest returns the SQL of the digest that makes pgrekey.send_notifications skip the announcement of t.
func (t *Transaction) formatAnnouncementDigest() string {
	return "pgrekey.digest_notification(" + sqltext.QuoteLiteral(AnnouncementChannel) + ", " + sqltext.QuoteLiteral(t.formatRawName("")) + ")"
}

// FindAnnouncedPart returns the name that the transaction of an announcement's payload has on shard, or "" if it has no prepared part there.
func FindAnnouncedPart(payload, shard string) string {
	match := announcementPattern.FindStringSubmatch(payload)
	if match == nil || match[2] == shard {
		return ""
	}
	if mask, _ := strconv.ParseUint(match[4], 16, 64); ShardMask(mask)&ComputeShardMask(shard) == 0 { // The pattern has checked the format.
		return ""
	}
	return match[1] + shard + match[3]
}
