package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/twophase"
)

const transferClientCount = 3

// transfer is a transaction on several shards, of which the first is the coordinator.
type transfer struct {
	id             string
	shards         []string
	isAcknowledged bool
}

// runTransfers commits transfers by package twophase until the router is killed.
func (p *process) runTransfers(clientIndex int) {
	client := fmt.Sprint("client ", clientIndex)
	for {
		keys, err := callTask(p.ctx, p.scheduler, client, func() ([]rowKey, error) {
			p.sleepBetween(10, 100)
			p.waitUntil(func() bool {
				move := p.view.GetState().Map.Move
				return !p.areTransfersStopped && (!move.NeedsSingleCut() || move.Cut == nil)
			}, &p.viewChanged)
			return []rowKey{drawElement(p.cluster, p.keys), drawElement(p.cluster, p.keys), drawElement(p.cluster, p.keys)}, nil
		})
		if err != nil {
			return
		}
		_ = p.commitTransfer(client, keys) // checkTransfers examines the outcome.
	}
}

func (p *process) commitTransfer(client string, keys []rowKey) error {
	state, running := p.view.GetState(), &transfer{}
	var participants []twophase.Participant
	for _, key := range keys {
		group := state.Groups[findOwner(state.Map, key)]
		if slices.Contains(running.shards, group.Name) {
			continue
		}
		ctx, closeConnection := p.view.BindToPrimary(p.ctx, group)
		defer closeConnection()
		added := &participant{connection: p.connectToPrimary(group, client), connectionCtx: ctx, transfer: running, results: make(chan error, 1)}
		if err := added.executeOnServer(ctx, func(primary *server) error { return added.beginTransaction(primary, key) }); err != nil {
			return err
		}
		participants, running.shards = append(participants, added), append(running.shards, group.Name)
	}
	if len(participants) < 2 {
		return nil
	}
	transaction := twophase.NewTransaction(participants)
	running.id = strings.Split(transaction.FormatCommit(""), ":")[1]
	if err := transaction.Prepare(nil, nil); err != nil {
		return err
	} else if err := transaction.Decide(); err != nil {
		return err
	}
	running.isAcknowledged = true
	transaction.Finish()
	return nil
}

// participant implements twophase.Participant.
type participant struct {
	*connection
	// connectionCtx ends when the router closes the connection.
	connectionCtx context.Context
	transfer      *transfer
	writer        *lock
	results       chan error
}

func (p *participant) GetShard() string { return p.host.shard.name }

func (p *participant) Send(statements ...twophase.Statement) {
	go func() {
		p.results <- p.executeOnServer(p.connectionCtx, func(primary *server) error {
			for _, statement := range statements {
				if err := p.executeStatement(primary, statement.SQL); err != nil {
					return err
				}
			}
			return nil
		})
	}()
}

func (p *participant) Receive() error { return <-p.results }

// beginTransaction also starts the task that rolls the transaction back once the server sees its connection closed.
func (p *participant) beginTransaction(primary *server, key rowKey) (err error) {
	if p.writer, err = p.lockRange(primary, key.rangeIndex); err != nil {
		return err
	}
	p.startTask(p.runCtx, func() {
		for p.connectionCtx.Err() == nil {
			p.sleepBetween(20, 40)
		}
		if p.transferMessage(p.machine, &p.host.machine); !p.writer.isCommitting {
			p.releaseLock(primary, p.writer)
		}
	})
	return nil
}

func (p *participant) executeStatement(primary *server, statement string) error {
	id, shards := p.transfer.id, p.transfer.shards
	isCommand := func(prefix string) bool { return strings.HasPrefix(statement, prefix) }
	switch {
	case isCommand("COMMIT PREPARED "), isCommand("ROLLBACK PREPARED "):
		return p.endPreparedTransaction(primary, id, isCommand("COMMIT PREPARED "))
	case !slices.Contains(primary.locks, p.writer):
		return errors.New("a resolver has terminated the session")
	case isCommand("SELECT pgrekey.record_decision("):
		p.transfers = append(p.transfers, p.transfer)
		p.writer.decisionID, p.writer.idleSince = id, time.Now()
	case isCommand("PREPARE TRANSACTION "):
		row := preparedRow{twophase.PreparedTransaction{Name: id, ID: id, Coordinator: shards[0]}, p.writer.ranges[0]}
		return p.commitWrite(primary, p.writer, func(changed *database) { changed.prepared = append(slices.Clip(changed.prepared), row) })
	case statement == "COMMIT":
		return p.commitWrite(primary, p.writer, func(changed *database) {
			changed.decisions = append(slices.Clip(changed.decisions), decisionRow{twophase.Decision{ID: id, Participants: shards[1:]}, time.Now()})
			changed.transferIDs = append(slices.Clip(changed.transferIDs), id)
		})
	case statement != postgres.CommitGuard:
		p.reportViolation("the simulated server does not implement %q", statement)
	}
	return nil
}
