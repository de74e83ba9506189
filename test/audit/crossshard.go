package audit

import (
	"context"
	"fmt"
)

// choosePair sets the subjects of o to the counters of one pair, and returns a condition that selects both.
func (c *client) choosePair(o *Operation) string {
	id := firstPairID + 2*c.random.Int64N(pairCount)
	o.Subjects = []int64{id, id + 1}
	return fmt.Sprintf("%s IN (%d, %d)", []string{"customer_id", "id"}[c.random.IntN(2)], id, id+1)
}

// sendPairStatement records the rows of sql in the order of their ids.
func (c *client) sendPairStatement(ctx context.Context, o *Operation, sql string, arguments ...any) error {
	err := c.sendStatement(ctx, o, sql, arguments...)
	if len(o.Rows) == 2 && o.Rows[0][0] > o.Rows[1][0] {
		o.Rows[0], o.Rows[1] = o.Rows[1], o.Rows[0]
	}
	return err
}

func (c *client) incrementPair(ctx context.Context, o *Operation) error {
	o.Kind, o.IsAtomic = KindIncrement, true
	return c.sendPairStatement(ctx, o,
		"UPDATE pairs SET value = value + 1, operation_id = $1 WHERE "+c.choosePair(o)+" RETURNING "+counterColumns, o.ID)
}

// incrementPairInTransaction also gives the odd counter, and by cascade its child, a new tenant_id half of the time.
func (c *client) incrementPairInTransaction(ctx context.Context, o *Operation) error {
	o.Kind, o.IsAtomic = KindIncrement, true
	c.choosePair(o)
	return c.runTransaction(ctx, "READ COMMITTED", func() error {
		var rows [][]int64
		for _, id := range o.Subjects {
			keyChange := ""
			if isMobile(id) && c.random.IntN(2) == 0 {
				keyChange = fmt.Sprintf(", tenant_id = %d", c.random.IntN(1000))
			}
			sql := "UPDATE pairs SET value = value + 1, operation_id = $1" + keyChange + " WHERE customer_id = $2 RETURNING " + counterColumns
			if err := c.sendStatement(ctx, o, sql, o.ID, id); err != nil {
				return err
			}
			rows = append(rows, o.Rows...)
			c.pauseRandomly()
		}
		o.Rows = rows
		return nil
	})
}

func (c *client) readLockedPair(ctx context.Context, o *Operation) error {
	o.Kind, o.IsAtomic = KindReadCounters, true
	return c.sendPairStatement(ctx, o, "SELECT "+counterColumns+" FROM pairs WHERE "+c.choosePair(o)+" FOR SHARE")
}

func (c *client) readPairs(ctx context.Context, o *Operation) error {
	o.Kind = KindReadCounters
	return c.sendPairStatement(ctx, o, "SELECT "+counterColumns+" FROM pairs WHERE "+c.choosePair(o))
}

func (c *client) incrementRate(ctx context.Context, o *Operation) error {
	o.Kind, o.Subjects = KindIncrement, []int64{firstRateID + c.random.Int64N(rateCount)}
	return c.sendStatement(ctx, o, `UPDATE rates SET value = value + 1, operation_id = $1 WHERE id = $2 RETURNING `+counterColumns,
		o.ID, o.Subjects[0])
}

// readRate reads the copy on the shard that owns a random account.
func (c *client) readRate(ctx context.Context, o *Operation) error {
	o.Kind, o.Subjects = KindReadCounters, []int64{firstRateID + c.random.Int64N(rateCount)}
	condition := formatKeyCondition(c.random.Int64N(accountCount), 0)
	return c.sendStatement(ctx, o, "SELECT "+counterColumns+" FROM rates, wallets WHERE id = $1 AND slot = 0 AND "+condition, o.Subjects[0])
}

// incrementSamples updates every row of samples in one statement, which may also change a key of some of them.
func (c *client) incrementSamples(ctx context.Context, o *Operation) error {
	o.Kind, o.Subjects = KindIncrement, []int64{bulkID}
	keyChange := []string{
		"", "", ", customer_id = (customer_id + (id % 8 = 0)::integer) % 17", ", tenant_id = (tenant_id + (id % 8 = 0)::integer) % 50",
	}[c.random.IntN(4)]
	err := c.sendStatement(ctx, o, "UPDATE samples SET value = value + 1, operation_id = $1"+keyChange+" RETURNING value, operation_id", o.ID)
	o.Rows = mergeSamples(o.Rows)
	return err
}

// writeIndexedName gives the client's name keys that no row has had, so each write needs a new entry in a lookup index.
func (c *client) writeIndexedName(ctx context.Context, o *Operation) error {
	if c.name == 0 {
		c.name, c.isNamePresent = o.ID, false
	}
	o.Subjects, o.Account = []int64{c.name}, accountCount+o.ID
	switch {
	case !c.isNamePresent:
		o.Kind = KindInsertName
		return c.sendStatement(ctx, o,
			"INSERT INTO names (customer_id, tenant_id, account_id, name) VALUES ($1, $2, $3, $4) RETURNING account_id",
			o.Account, o.Account, o.Account, c.name)
	case c.random.IntN(3) == 0:
		o.Kind = KindDeleteName
		return c.sendStatement(ctx, o, "DELETE FROM names WHERE "+c.chooseNameCondition()+" RETURNING account_id")
	}
	o.Kind = KindMoveName
	return c.sendStatement(ctx, o, "UPDATE names SET customer_id = $1, tenant_id = $2, account_id = $3 WHERE "+
		c.chooseNameCondition()+" RETURNING account_id",
		o.Account, o.Account, o.Account)
}

// chooseNameCondition selects the client's name by the old key, the new key, a hint or itself.
func (c *client) chooseNameCondition() string {
	return fmt.Sprintf([]string{
		"name + 0 = %[1]d AND customer_id = %[2]d", "name + 0 = %[1]d AND tenant_id = %[2]d AND account_id = %[2]d",
		"name = %[1]d /* pgrekey: customer_id=%[2]d, tenant_id=%[2]d, account_id=%[2]d */", "name = %[1]d AND account_id + 0 = %[2]d",
	}[c.random.IntN(4)], c.name, c.nameAccount)
}

func (c *client) readIndexedName(ctx context.Context, o *Operation) error {
	if c.random.IntN(8) == 0 {
		o.Kind = KindReadNothing // A hint is a predicate, and no row has this customer_id.
		return c.sendStatement(ctx, o, "SELECT account_id FROM names WHERE name = $1 /* pgrekey: customer_id=-1 */", c.name)
	}
	o.Kind, o.Subjects = KindReadName, []int64{c.name}
	return c.sendStatement(ctx, o, "SELECT account_id FROM names WHERE "+c.chooseNameCondition())
}

func (c *client) addColumn(ctx context.Context, o *Operation) error {
	return c.addTableColumn(ctx, o, []string{"counters", "wallets", "pairs", "names", "rates", "samples"}[c.random.IntN(6)])
}

func (c *client) addReferenceColumn(ctx context.Context, o *Operation) error {
	return c.addTableColumn(ctx, o, ReferenceTable)
}

// addTableColumn adds a column to table whose default is the operation's id.
func (c *client) addTableColumn(ctx context.Context, o *Operation, table string) error {
	o.Kind, o.SQL = KindMigrate, fmt.Sprintf("ALTER TABLE %s ADD COLUMN added_%[2]d bigint NOT NULL DEFAULT %[2]d", table, o.ID)
	err := c.runTransaction(ctx, "READ COMMITTED", func() error {
		if _, err := c.conn.Exec(ctx, o.SQL); err != nil {
			return err
		}
		_, err := c.conn.Exec(ctx, "INSERT INTO migrations VALUES ($1)", o.ID)
		return err
	})
	if err == nil {
		c.addedTable, c.addedColumnID = table, o.ID
	}
	return err
}

// readAddedColumn selects the rows in which the last added column lacks its default.
func (c *client) readAddedColumn(ctx context.Context, o *Operation) error {
	if c.addedTable == "" {
		return c.addColumn(ctx, o)
	}
	o.Kind = KindReadNothing
	return c.sendStatement(ctx, o, fmt.Sprintf("SELECT 1 FROM %s WHERE added_%[2]d IS DISTINCT FROM %[2]d", c.addedTable, c.addedColumnID))
}

// readCounterByPoint sends a read that a router may batch, so it calls no function. Its counters
// share a customer_id within one burstInterval, and so a shard of one layout.
func (c *client) readCounterByPoint(ctx context.Context, o *Operation) error {
	customer := c.getBurstIndex() % customerCount
	accounts := listAccounts(func(account int64) bool { return account%customerCount == customer && !isMobile(account) })
	id := accounts[c.random.IntN(len(accounts))]
	o.Kind, o.Subjects = KindReadCounters, []int64{id}
	return c.sendStatement(ctx, o,
		"SELECT id, value, operation_id, 1 FROM counters WHERE id = $1 AND customer_id = $2 AND tenant_id = $3 AND account_id = $4",
		id, customer, id%tenantCount, id)
}
