package upgrade

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// checkedCodeFormatVersion is the first version whose shardmap.Map.CheckedCode has the present digests of the tables' code.
const checkedCodeFormatVersion = 5

// listCheckedCode returns the converted CheckedCode of shardMap. It accepts the present code, unless the earlier release has refused it.
func listCheckedCode(shardMap *shardmap.Map, definitions *catalog.Definitions) []string {
	identities := sqlroute.ListShardDependentCode(shardMap.Tables, definitions)
	if shardMap.FormatVersion < checkedCodeFormatVersion || shardMap.CheckedCode == nil {
		return identities
	}
	isTableCode := map[string]bool{}
	for _, code := range definitions.ImplicitCode {
		isTableCode[code.Name] = isTableCode[code.Name] || code.Table != ""
	}
	return slices.DeleteFunc(identities, func(identity string) bool {
		return isTableCode[sqlroute.GetCodeName(identity)] && !slices.Contains(shardMap.CheckedCode, identity)
	})
}
