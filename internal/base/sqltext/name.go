package sqltext

import (
	"crypto/sha256"
	"encoding/hex"
)

// DigestName returns 16 hexadecimal digits that stand for name in the names of derived objects, whose length is limited.
// The fence's SQL computes the same digest to find a table's evict_row function.
func DigestName(name string) string {
	digest := sha256.Sum256([]byte(name))
	return hex.EncodeToString(digest[:8])
}
