package lockwatch

import "github.com/pgrekey/pgrekey/internal/shard/lockprobe"

// node is a published transaction, or else one backend.
type node struct {
	label     uint32
	shard     string
	processID uint32
}

func newNode(shard string, processID, label uint32) node {
	if label != 0 {
		return node{label: label}
	}
	return node{shard: shard, processID: processID}
}

// waitGraph has the blockers of each waiter.
type waitGraph map[node][]node

func (g waitGraph) addEdges(shard string, edges []lockprobe.Edge) {
	for _, next := range edges {
		waiter := newNode(shard, next.WaiterID, next.WaiterLabel)
		g[waiter] = append(g[waiter], newNode(shard, next.BlockerID, next.BlockerLabel))
	}
}

// isVictim reports whether label is the largest of a cycle, so that all routers choose the same transaction.
func (g waitGraph) isVictim(label uint32) bool {
	start, isVisited := node{label: label}, map[node]bool{}
	for queue := []node{start}; len(queue) > 0; queue = queue[1:] {
		for _, blocker := range g[queue[0]] {
			if blocker == start {
				return true
			}
			if blocker.label < label && !isVisited[blocker] {
				isVisited[blocker], queue = true, append(queue, blocker)
			}
		}
	}
	return false
}
