package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	operationTimeout = 30 * time.Second
	// maxThinkTime is the longest pause between two operations of a client, and within a transaction.
	maxThinkTime = 30 * time.Millisecond
)

// Clients is a running set of closed-loop clients. None of them repeats an operation.
type Clients struct {
	// StartTime is the origin of Operation.Start and Operation.End.
	StartTime time.Time

	lastID    atomic.Int64
	isStopped atomic.Bool
	running   sync.WaitGroup
	members   []*client
}

// client has one connection to each router, and chooses one for each operation.
type client struct {
	*Clients
	profile
	random     *rand.Rand
	dsns       []string
	conns      []*pgx.Conn
	conn       *pgx.Conn
	operations []*Operation
	// name is used by this client alone. It is 0 after a write with an unknown outcome.
	name          int64
	isNamePresent bool
	// nameAccount is the account of the last successful write of name.
	nameAccount int64
	// addedTable and addedColumnID describe the client's last successful migration.
	addedTable    string
	addedColumnID int64
}

// StartClients starts the clients of every profile on the routers at dsns. The caller must call Stop.
// isExtended adds the profiles with isExtendedOnly.
func StartClients(ctx context.Context, dsns []string, seed uint64, isExtended bool) *Clients {
	clients := &Clients{StartTime: time.Now()}
	for _, profile := range profiles {
		if profile.isExtendedOnly && !isExtended {
			continue
		}
		for range profile.clientCount {
			random := rand.New(rand.NewPCG(seed, uint64(len(clients.members))))
			c := &client{Clients: clients, profile: profile, random: random, dsns: dsns, conns: make([]*pgx.Conn, len(dsns))}
			clients.members = append(clients.members, c)
			clients.running.Go(func() {
				for !clients.isStopped.Load() && ctx.Err() == nil {
					c.runOperation(ctx)
					profile.pause(c)
				}
			})
		}
	}
	return clients
}

// Stop waits for the operations in flight and returns all operations, each client's in order.
func (c *Clients) Stop() (operations []*Operation) {
	c.isStopped.Store(true)
	c.running.Wait()
	for _, member := range c.members {
		operations = slices.Concat(operations, member.operations)
	}
	return operations
}

func (c *client) pauseRandomly() { time.Sleep(time.Duration(c.random.Int64N(int64(maxThinkTime)))) }

func (c *client) runOperation(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	index := c.random.IntN(len(c.dsns))
	if c.isSynchronized {
		index = int(c.getBurstIndex()) % len(c.dsns)
	}
	if c.conns[index] == nil || c.conns[index].IsClosed() {
		// A short timeout keeps a paused router from blocking the clients of the other one.
		connectCtx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		var err error
		if c.conns[index], err = pgx.Connect(connectCtx, c.dsns[index]); err != nil {
			return
		}
	}
	c.conn = c.conns[index]
	o := &Operation{ID: c.lastID.Add(1), Start: time.Since(c.StartTime)}
	o.recordError(c.steps[c.random.IntN(len(c.steps))](c, ctx, o))
	o.End = time.Since(c.StartTime)
	o.IsReplyInvalid = o.Error != "" && o.Code == "" && !c.conn.IsClosed()
	c.operations = append(c.operations, o)
	if o.Kind == KindInsertName || o.Kind == KindDeleteName || o.Kind == KindMoveName {
		c.trackName(o)
	}
}

// sendStatement records the rows of sql, which it sends by the simple or the extended protocol.
func (c *client) sendStatement(ctx context.Context, o *Operation, sql string, arguments ...any) (err error) {
	modes := []pgx.QueryExecMode{pgx.QueryExecModeSimpleProtocol, pgx.QueryExecModeCacheStatement}
	o.SQL = sql
	o.Rows, err = queryRows(ctx, c.conn, sql, append([]any{modes[c.random.IntN(len(modes))]}, arguments...)...)
	return err
}

func (c *client) runTransaction(ctx context.Context, modes string, body func() error) error {
	tx, err := c.conn.BeginTx(ctx, pgx.TxOptions{BeginQuery: "BEGIN ISOLATION LEVEL " + modes})
	if err != nil {
		return uncommittedError{err}
	}
	if err := body(); err != nil {
		_ = tx.Rollback(ctx) // A failure closes the connection.
		return uncommittedError{err}
	}
	return tx.Commit(ctx)
}

// chooseCounter sets the subject of o, and returns a condition that selects it.
func (c *client) chooseCounter(o *Operation) string {
	id := c.random.Int64N(accountCount)
	o.Subjects = []int64{id}
	switch {
	case !isMobile(id):
		return fmt.Sprintf("id = %d AND %s", id, formatKeyCondition(id, c.random.IntN(4)))
	case c.random.IntN(2) == 0:
		return fmt.Sprintf("id = %d AND tenant_id = %d", id, id%tenantCount)
	}
	return fmt.Sprintf("id = %d", id)
}

func (c *client) incrementCounter(ctx context.Context, o *Operation) error {
	condition, keyChange := c.chooseCounter(o), ""
	if o.Kind = KindIncrement; isMobile(o.Subjects[0]) && c.random.IntN(3) > 0 {
		keyChange = fmt.Sprintf(", %s = %d", []string{"customer_id", "account_id"}[c.random.IntN(2)], c.random.IntN(customerCount))
	}
	return c.sendStatement(ctx, o, "UPDATE counters SET value = value + 1, operation_id = $1"+keyChange+" WHERE "+
		condition+" RETURNING "+counterColumns, o.ID)
}

// incrementLockedCounter computes the value in the client, so only the row lock prevents a lost update.
func (c *client) incrementLockedCounter(ctx context.Context, o *Operation) error {
	o.Kind = KindIncrement
	condition := c.chooseCounter(o)
	return c.runTransaction(ctx, "READ COMMITTED", func() error {
		if err := c.sendStatement(ctx, o, "SELECT "+counterColumns+" FROM counters WHERE "+condition+" FOR UPDATE"); err != nil ||
			len(o.Rows) != 1 {
			return err
		}
		c.pauseRandomly()
		return c.sendStatement(ctx, o, "UPDATE counters SET value = $1, operation_id = $2 WHERE "+condition+" RETURNING "+counterColumns,
			o.Rows[0][1]+1, o.ID)
	})
}

func (c *client) readCounter(ctx context.Context, o *Operation) error {
	o.Kind = KindReadCounters
	return c.sendStatement(ctx, o, "SELECT "+counterColumns+" FROM counters WHERE "+c.chooseCounter(o))
}

// chooseAccounts sets the subjects of o to the accounts of one customer, of one tenant, or of one residue that is no key.
func (c *client) chooseAccounts(o *Operation) (column string, divisor, remainder int64) {
	variant := c.random.IntN(3)
	column, divisor = []string{"customer_id", "tenant_id", ""}[variant], []int64{customerCount, tenantCount, 5}[variant]
	remainder = c.random.Int64N(divisor)
	o.Subjects = listAccounts(func(account int64) bool { return account%divisor == remainder })
	return column, divisor, remainder
}

func (c *client) listCounters(ctx context.Context, o *Operation) error {
	o.Kind = KindReadCounters
	column, divisor, remainder := c.chooseAccounts(o)
	condition := fmt.Sprintf("%s = %d", column, remainder)
	switch column {
	case "customer_id":
		condition, o.Subjects = condition+" AND id % 2 = 0", slices.DeleteFunc(o.Subjects, isMobile)
	case "":
		condition = fmt.Sprintf("id %% %d = %d", divisor, remainder)
	}
	return c.sendStatement(ctx, o, "SELECT "+counterColumns+" FROM counters WHERE "+condition+" ORDER BY id")
}

// transferAmount computes the balances in the client, at a random isolation level.
func (c *client) transferAmount(ctx context.Context, o *Operation) error {
	o.Kind, o.Account = KindTransfer, c.random.Int64N(accountCount)
	level, condition := []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}[c.random.IntN(3)], formatKeyCondition(o.Account, 0)
	query := "SELECT balance FROM wallets WHERE " + condition + " ORDER BY slot"
	if level == "READ COMMITTED" {
		query, condition = query+" FOR UPDATE", formatKeyCondition(o.Account, c.random.IntN(4))
	}
	slots, amount := c.random.Perm(walletCount), 1+c.random.Int64N(100)
	return c.runTransaction(ctx, level, func() error {
		balances, err := queryRows(ctx, c.conn, query)
		if err != nil || len(balances) != walletCount {
			return err
		}
		for index, change := range []int64{-amount, amount} {
			c.pauseRandomly()
			if _, err := c.conn.Exec(ctx, "UPDATE wallets SET balance = $1 WHERE slot = $2 AND "+condition,
				balances[slots[index]][0]+change, slots[index]); err != nil {
				return err
			}
		}
		return c.sendStatement(ctx, o, `INSERT INTO transfers (customer_id, tenant_id, account_id, operation_id, source_slot, target_slot, amount)
			VALUES ($1, $2, $3, $4, $5, $6, $7) RETURNING id`, o.Account%customerCount, o.Account%tenantCount, o.Account,
			o.ID, slots[0], slots[1], amount)
	})
}

func (c *client) sumWallets(ctx context.Context, o *Operation) error {
	o.Kind = KindSumWallets
	column, divisor, remainder := c.chooseAccounts(o)
	if column == "" {
		column = fmt.Sprintf("account_id %% %d", divisor)
	}
	return c.sendStatement(ctx, o, fmt.Sprintf("SELECT count(*), coalesce(sum(balance), 0) FROM wallets WHERE %s = %d", column, remainder))
}

// sumWalletsInSnapshot reads each wallet of an account in its own statement.
func (c *client) sumWalletsInSnapshot(ctx context.Context, o *Operation) error {
	o.Kind, o.Subjects = KindSumWallets, []int64{c.random.Int64N(accountCount)}
	return c.runTransaction(ctx, "REPEATABLE READ READ ONLY", func() error {
		total := []int64{0, 0}
		for slot := range walletCount {
			if err := c.sendStatement(ctx, o, "SELECT balance FROM wallets WHERE slot = $1 AND "+formatKeyCondition(o.Subjects[0], 0),
				slot); err != nil {
				return err
			}
			for _, row := range o.Rows {
				total[0], total[1] = total[0]+1, total[1]+row[0]
			}
			c.pauseRandomly()
		}
		o.Rows = [][]int64{total}
		return nil
	})
}

// writeName deletes the client's name or inserts it into a random account, which is usually on another shard.
func (c *client) writeName(ctx context.Context, o *Operation) error {
	if c.name == 0 {
		c.name, c.isNamePresent = o.ID, false
	}
	if o.Subjects = []int64{c.name}; c.isNamePresent {
		o.Kind = KindDeleteName
		return c.sendStatement(ctx, o, "DELETE FROM names WHERE name = $1 RETURNING account_id", c.name)
	}
	o.Kind, o.Account = KindInsertName, c.random.Int64N(accountCount)
	return c.sendStatement(ctx, o, "INSERT INTO names (customer_id, tenant_id, account_id, name) VALUES ($1, $2, $3, $4) RETURNING account_id",
		o.Account%customerCount, o.Account%tenantCount, o.Account, c.name)
}

func (c *client) trackName(o *Operation) {
	switch o.Outcome {
	case OutcomeSucceeded:
		c.isNamePresent, c.nameAccount = o.Kind != KindDeleteName, o.Account
	case OutcomeUnknown:
		c.name = 0
	case OutcomeFailed:
	}
}

func (c *client) readName(ctx context.Context, o *Operation) error {
	o.Kind, o.Subjects = KindReadName, []int64{c.name}
	return c.sendStatement(ctx, o, "SELECT account_id FROM names WHERE name = $1", c.name)
}
