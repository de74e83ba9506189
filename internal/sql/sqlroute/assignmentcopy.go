package sqlroute

// maxCopyCount keeps the product of nested counts from overflowing.
const maxCopyCount = 1 << 30

// copyCounter finds how often a token occurs in the decoded syntax tree. That has the source of
// SET (a, b) = source once for each column, so its size can be exponential in that of the text.
type copyCounter struct {
	// levels has one element for the statement, and one for each open bracket.
	levels   []copyLevelState
	previous token
	// closedItemCount is the number of items in the bracket that previous has closed.
	closedItemCount int
}

type copyLevelState struct {
	// outerCount applies to the whole level, and itemCount to the rest of its present item.
	outerCount, itemCount int
	commaCount            int
	isInSetList           bool
}

func newCopyCounter() *copyCounter {
	return &copyCounter{levels: []copyLevelState{{outerCount: 1, itemCount: 1}}}
}

// addToken returns an upper bound of the number of copies of current, the next token.
func (c *copyCounter) addToken(current token) int {
	level, previous := &c.levels[len(c.levels)-1], c.previous
	c.previous = current
	switch {
	case current.isSymbol("(["):
		c.levels = append(c.levels, copyLevelState{outerCount: level.itemCount, itemCount: level.itemCount})
	case current.isSymbol(")]") && len(c.levels) > 1:
		c.levels, c.closedItemCount = c.levels[:len(c.levels)-1], level.commaCount+1
	case current.isSymbol(","):
		level.commaCount, level.itemCount = level.commaCount+1, level.outerCount
	case current.isSymbol("=") && previous.isSymbol(")") && level.isInSetList && level.itemCount == level.outerCount:
		level.itemCount = min(level.outerCount*c.closedItemCount, maxCopyCount)
	case current.isWord("set"):
		level.isInSetList = true
	case current.isSymbol(";"), current.isWord("where", "returning") && !previous.isSymbol("."):
		level.isInSetList, level.itemCount = false, level.outerCount
	}
	return c.levels[len(c.levels)-1].itemCount
}
