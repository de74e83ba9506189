package refusal_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
)

func TestError_GroupByCause(t *testing.T) {
	t.Parallel()
	refused := &refusal.Error{}
	for index, name := range []string{`"public"."a"`, `"x y"."b""c"`, `public.items`} {
		refused.Problems = append(refused.Problems,
			refusal.Problem{Reason: fmt.Sprintf("on shard1_00%d: table %s is unlogged", index, name), Remedy: "make it logged"},
			refusal.Problem{Reason: fmt.Sprintf("the table's index %s lacks (id, %c)", name, 'a'+index), Remedy: "assume " + name})
	}
	refused.Problems = append(refused.Problems, refusal.Problem{Reason: "wal_level is replica", Remedy: "raise it"})
	require.Equal(t, "table ... is unlogged", refused.GroupByCause()[0].Pattern)
	require.Equal(t, `the move is refused:
  1. 3 problems have one cause:
     - on shard1_000: table "public"."a" is unlogged
     - and 2 more; --json lists all
     remedy: make it logged
  2. 3 problems have one cause:
     - the table's index "public"."a" lacks (id, a)
       remedy: assume "public"."a"
     - and 2 more; --json lists all
  3. wal_level is replica
     remedy: raise it`, refused.FormatText(1))
	for _, problem := range refused.Problems {
		require.ErrorContains(t, refused, problem.Reason)
	}
}
