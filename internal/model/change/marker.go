package change

import (
	"crypto/sha256"
	"fmt"
)

// ComputeMarkerProof returns the text with which pgrekey.emit_marker starts each message of transactionID on the shard with secret.
// A marker, which has ParkingMessagePrefix or RowMoveMessagePrefix, removes changes from the stream, and any role can emit a message.
func ComputeMarkerProof(secret string, transactionID uint32) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%s marker %d", secret, transactionID)))
}
