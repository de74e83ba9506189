package sqlroute_test

import (
	"slices"
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// nestingTokens has the tokens that the estimate of a statement's depth distinguishes, and some that add a level.
var nestingTokens = strings.Fields(`( ) [ ] , . 1 t t. + - = :: * AND OR NOT BETWEEN CASE WHEN THEN END AS IS NULL
	SELECT FROM WHERE UNION JOIN ON CROSS ARRAY COLLATE IN VALUES WITH`)

func formatTokens(indexes []byte) string {
	var text strings.Builder
	for _, index := range indexes {
		text.WriteString(" " + nestingTokens[int(index)%len(nestingTokens)])
	}
	return text.String()
}

// measureJSONDepth requires that no string in text has a brace.
func measureJSONDepth(text string) (maxDepth int) {
	depth := 0
	for _, character := range text {
		switch character {
		case '{':
			depth++
			maxDepth = max(maxDepth, depth)
		case '}':
			depth--
		}
	}
	return maxDepth
}

// A statement whose tree gains a level with each repetition must be refused before it reaches the parser.
func FuzzSplitStatements_BoundsTheDepth(f *testing.F) {
	encode := func(text string) (indexes []byte) {
		for token := range strings.FieldsSeq(text) {
			indexes = append(indexes, byte(slices.Index(nestingTokens, token)))
		}
		return indexes
	}
	for _, seed := range [][4]string{
		{"1", "+ t. AND", "", ""},
		{"1", "AS AS UNION SELECT 1 , 1", "", ""},
		{"1", "CASE UNION SELECT 1 , 1", "", ""},
		{"", "CASE WHEN 1 AND 1 THEN", "1", "END"},
		{"", "NOT 1 BETWEEN 1 AND", "1", ""},
		{"", "( SELECT 1 END ,", "1", ")"},
		{"", "ARRAY [ 1 ,", "1", "]"},
		{"FROM t", "JOIN t", "", "ON 1 OR 1"},
	} {
		f.Add(encode(seed[0]), encode(seed[1]), encode(seed[2]), encode(seed[3]))
	}
	f.Fuzz(func(t *testing.T, prefix, opening, center, closing []byte) {
		const maxTokenCount, sampleCount = 40, 40
		if len(prefix)+len(opening)+len(center)+len(closing) > maxTokenCount {
			return
		}
		formatStatement := func(count int) string {
			return "SELECT" + formatTokens(prefix) + strings.Repeat(formatTokens(opening), count) +
				formatTokens(center) + strings.Repeat(formatTokens(closing), count)
		}
		shortTree, shortError := pg.ParseToJSON(formatStatement(sampleCount))
		longTree, longError := pg.ParseToJSON(formatStatement(2 * sampleCount))
		if shortError != nil || longError != nil || measureJSONDepth(longTree) < measureJSONDepth(shortTree)+sampleCount {
			return
		}
		_, err := sqlroute.SplitStatements("SELECT;" + formatStatement(sqlroute.MaxNestingDepth+1))
		require.ErrorContains(t, err, "tokens deep", formatStatement(2))
	})
}
