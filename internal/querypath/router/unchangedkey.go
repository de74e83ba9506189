package router

import (
	"errors"
	"strings"

	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

var errOmittedAssignment = &transientError{cause: errors.New("the update changes a unique column")}

// canResultFromOmission reports whether the condition of sqlroute.Route.OmitsAssignments can have raised sqlState.
// Its casts, parameter types and privileges differ from those of the assignments.
func canResultFromOmission(sqlState string) bool {
	return sqlState == fence.CodeOmittedAssignment || strings.HasPrefix(sqlState, "22") || strings.HasPrefix(sqlState, "42")
}
