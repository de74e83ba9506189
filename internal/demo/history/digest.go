package history

import (
	"crypto/md5" //nolint:gosec // A checksum that PostgreSQL can also compute; not a security measure.
	"encoding/binary"
)

// DigestBody returns the nonzero Value.BodyDigest of the text form of a body.
func DigestBody(body []byte) uint32 {
	sum := md5.Sum(body) //nolint:gosec // See the import.
	return ConvertMD5(sum[:])
}

// ConvertMD5 returns the Value.BodyDigest of a body, given its MD5 sum.
func ConvertMD5(sum []byte) uint32 { return binary.BigEndian.Uint32(sum) | 1 }

// DigestLines returns the nonzero Value.LineDigest of lineCount lines whose amounts add up to amountSum.
func DigestLines(lineCount, amountSum int64) uint32 {
	mixed := uint64(amountSum)*0x9e3779b97f4a7c15 + uint64(lineCount)*0xbf58476d1ce4e5b9 //nolint:gosec // Wraps deliberately.
	return uint32(mixed>>32) | 1
}
