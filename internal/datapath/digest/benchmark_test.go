package digest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkComparison compares one step of 200,000 equal rows.
func BenchmarkComparison(b *testing.B) {
	var batch []byte
	for _, kind := range []Kind{KindOwner, KindFollower} {
		for id := range 200000 {
			batch = (&Digest{Kind: kind, Identity: fmt.Appendf(nil, "%028d", id)}).AppendTo(batch)
		}
	}
	for b.Loop() {
		comparison := NewComparison(int64(len(batch)))
		require.NoError(b, VisitBatch(batch, comparison.AddDigest))
		require.Empty(b, comparison.ListUnmatched())
	}
}
