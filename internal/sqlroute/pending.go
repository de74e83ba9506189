package sqlroute

import "github.com/pgrekey/pgrekey/internal/shardmap"

type (
	schema    struct{}
	query     struct{}
	literal   struct{}
	mergePlan struct{}
)

var errPending = newRefusal("", "statement routing is not implemented yet")

// SplitStatements returns the statements of a simple query, without the empty
// ones. A string with several statements is checked for syntax as a whole.
func SplitStatements(sql string) ([]string, error) { return nil, errPending }

// SearchPath is a parsed search_path. It is comparable.
type SearchPath string

// DefaultSearchPath is PostgreSQL's default value of search_path.
const DefaultSearchPath = `"$user", public`

// ParseSearchPath parses a value of search_path for the role user.
func ParseSearchPath(value, user string) SearchPath { return "" }

// CheckSetting refuses a value of a run-time parameter that would break a
// guarantee. GetPlan applies it to SET; the router applies it to startup parameters.
func CheckSetting(name, value string) error { return errPending }

// Planner creates plans and caches them within a memory limit. One Planner serves all sessions concurrently.
type Planner struct{}

// NewPlanner returns a Planner with an empty cache.
func NewPlanner() *Planner { return &Planner{} }

// GetPlan returns the plan of sql, which has at most one statement.
func (p *Planner) GetPlan(shardMap *shardmap.Map, searchPath SearchPath, sql string) (*Plan, error) {
	return nil, errPending
}

// IsCurrent reports whether shardMap has the tables that the plan was made for.
// It is cheap. If it is false, or the search path has changed, call GetPlan again.
func (p *Plan) IsCurrent(shardMap *shardmap.Map) bool { return true }

// Route overwrites route with the Targets of one execution under shardMap.
func (p *Plan) Route(shardMap *shardmap.Map, request *Request, route *Route) error { return errPending }

// Merger yields the client's rows from those of several Targets.
type Merger struct{}

// NewMerger returns the Merger of sources, one for each Target, for a read or a
// write with RETURNING. resultFormats are the client's result format codes. The
// Merger does not refer to r afterwards.
func (r *Route) NewMerger(sources []RowSource, resultFormats []int16) *Merger { return &Merger{} }

// ReadRow returns the client's next row, valid until the next call, or io.EOF.
// The first call reads from every source before it returns, so a refusal by the
// fence precedes any row. io.EOF can come before the sources end (LIMIT): the
// caller drains them, and counts the rows for the command tag.
func (m *Merger) ReadRow() ([][]byte, error) { return nil, errPending }
