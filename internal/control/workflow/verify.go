package workflow

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/datapath/verify"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

var errPaused = errors.New("the move is paused; run `pgrekey reshard resume`")

func (d *driver) verifyMove(ctx context.Context, shardMap *shardmap.Map) error {
	return d.verifyRanges(ctx, shardMap, nil, func(newest *shardmap.Map) { newest.Move.Request.IsDone = true })
}

// verifyRanges advances the comparison of ranges, or of all if it is nil, by one step.
// After the last, it applies onMatch to the map if they match, and fails the request if they differ.
func (d *driver) verifyRanges(ctx context.Context, shardMap *shardmap.Map, ranges shardmap.RangeSet, onMatch func(*shardmap.Map)) error {
	if layout := shardMap.Move.Target; ranges == nil {
		ranges = layout.GetAssignedRanges()
	}
	if shardMap.Move.IsVerificationPaused() {
		return errPaused
	}
	if running := shardMap.GetVerification(); running == nil || !slices.Equal(running.Ranges, ranges) {
		if err := d.failovers.waitForBacklog(ctx); err != nil { // The checks of the schemas would load every primary.
			return err
		}
		return d.beginVerification(withShardRetries(ctx), shardMap, ranges)
	}
	return d.runDuringStep(ctx, shardMap, func(ctx context.Context) error { return d.runVerificationStep(ctx, shardMap, onMatch) })
}

// runDuringStep calls run, and cancels it when the verification of shardMap leaves its step or is paused.
func (d *driver) runDuringStep(ctx context.Context, shardMap *shardmap.Map, run func(context.Context) error) error {
	running := shardMap.GetVerification()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		_, _ = d.Shuffle.View.WaitUntil(ctx, func(state *shardmap.State) bool {
			return !isRunning(state.Map, running) || state.Map.Move.IsVerificationPaused()
		})
	}()
	err := run(ctx)
	if ctx.Err() != nil { // The step has advanced, a pause has released its snapshots, or a recopy has ended the verification.
		return nil
	}
	return err
}

func isRunning(shardMap *shardmap.Map, expected *shardmap.Verification) bool {
	running := shardMap.GetVerification()
	return running != nil && running.ID == expected.ID && running.Step == expected.Step
}

// beginVerification gives the request of shardMap a new verification.
func (d *driver) beginVerification(ctx context.Context, shardMap *shardmap.Map, ranges shardmap.RangeSet) error {
	move := shardMap.Move
	next := shardmap.Verification{RequestID: move.Request.ID, Ranges: ranges}
	next.IsForRollback = move.Request.Command == shardmap.CommandRollback || move.Request.Command == shardmap.CommandAbort
	next.OmittedShards = d.listOmittedShards(ctx, move, ranges)
	shards := next.ListShards(shardMap)
	catalogVersions, err := d.readCatalogVersions(ctx, shardMap, shards)
	if err == nil {
		err = d.checkRecords(ctx, shardMap, catalogVersions)
	}
	if err == nil {
		err = d.checkParity(ctx, shardMap, shards)
	}
	if err != nil {
		return d.failOnDrift(ctx, shardMap, err)
	}
	if err := d.drainEvictions(ctx, shardMap); err != nil {
		return err
	}
	// The probe passes only streams that have finished their copy.
	owners := slices.DeleteFunc(slices.Clone(shards), func(shard string) bool {
		return move.GetOwnedRanges(shard).Intersect(ranges).CountRanges() == 0
	})
	if err := d.probeStreams(ctx, owners, ranges.ListRanges(), verificationProbeTimeout); err != nil {
		return err
	}
	if _, err := d.collectDivergence(ctx, shardMap, shards); err != nil {
		return err
	}
	next.CatalogVersions = catalogVersions
	return d.storeVerification(ctx, shardMap, next)
}

// storeVerification completes next, and makes it the running verification unless a source was copied again after shardMap.
func (d *driver) storeVerification(ctx context.Context, shardMap *shardmap.Map, next shardmap.Verification) error {
	shards := next.ListShards(shardMap)
	serverVersions := make([]int, len(shards))
	err := d.runOnPrimaries(ctx, shards, func(_ context.Context, conn *pgx.Conn, shard string) error {
		serverVersions[slices.Index(shards, shard)] = postgres.GetMajorVersion(conn.PgConn())
		return nil
	})
	if err != nil {
		return err
	}
	next.Step, next.OldestServerVersion, next.StartTime = shardmap.StepRecord, slices.Min(serverVersions), time.Now()
	next.SchemaVersion, next.AddedColumnCounts = shardMap.SchemaVersion, shardMap.CountAddedColumns()
	return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) {
		if newest.Move.RecopyCount == shardMap.Move.RecopyCount {
			next.ID = newest.Epoch
			newest.Move.Verification = new(next)
		}
	})
}

func (d *driver) runVerificationStep(ctx context.Context, shardMap *shardmap.Map, onMatch func(*shardmap.Map)) error {
	d.setBlockedReason(ctx, shardMap, "")
	findings, err := d.waitForVerificationStep(ctx, shardMap)
	if err != nil {
		return err
	}
	if shardMap.Move.Verification.Step != shardmap.StepCompare {
		return d.updateVerification(ctx, shardMap, (*shardmap.Map).AdvanceVerification)
	}
	if err := d.compareSnapshots(ctx, shardMap, findings); err != nil {
		return fmt.Errorf("verify: %w", err)
	}
	for { // The snapshots can have taken long, so their findings outlast a migration.
		state, err := d.Shuffle.View.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Map.Migration == nil })
		if err != nil || !isRunning(state.Map, shardMap.Move.Verification) || getRequestID(state.Map.Move) != getRequestID(shardMap.Move) {
			return err
		}
		if err := d.finishVerification(withShardRetries(ctx), state.Map, findings, onMatch); !errors.Is(err, errSuperseded) {
			return err
		}
	}
}

// compareSnapshots adds the differences of the reference tables and of the tables without a key to findings.
func (d *driver) compareSnapshots(ctx context.Context, shardMap *shardmap.Map, findings verify.Findings) error {
	references := verify.ReferenceComparison{
		Map: shardMap, Open: d.openVerification, Primaries: d.getPrimaries(&d.connections),
		SavePosition: func(ctx context.Context, position shardmap.ReferencePosition) error {
			return d.updateVerification(ctx, shardMap, func(newest *shardmap.Map) { newest.Move.Verification.ReferencePosition = position })
		},
	}
	if len(shardMap.Move.Verification.OmittedShards) == 0 { // One of those can order the writes.
		referenceFindings, err := references.CompareTables(ctx)
		if err != nil {
			return err
		}
		maps.Copy(findings, referenceFindings)
	}
	return verify.CompareKeylessTables(ctx, shardMap, d.openVerification, findings)
}

// waitForVerificationStep returns the findings of all shards when each has finished the step.
func (d *driver) waitForVerificationStep(ctx context.Context, shardMap *shardmap.Map) (verify.Findings, error) {
	running, shards := shardMap.Move.Verification, shardMap.Move.Verification.ListShards(shardMap)
	results := map[string]*moverpb.VerificationResult{}
	interval := progressInterval + progressIntervalPerShard*time.Duration(len(shards))
	endWaits := map[string]func(){}
	for _, shard := range shards {
		endWaits[shard] = d.waits.beginWait(shard, nil)
		defer endWaits[shard]()
	}
	for delay := time.Duration(0); len(results) < len(shards); delay = interval {
		if err := timeutil.Sleep(ctx, delay); err != nil {
			return nil, err
		}
		for shard, report := range d.collectProgress(ctx, d.Shuffle.View.GetState()).shards {
			if hasFinishedStep(report, running) && slices.Contains(shards, shard) {
				results[shard] = report.GetVerification()
				endWaits[shard]()
			}
		}
	}
	findings := verify.Findings{}
	for _, shard := range shards {
		if err := findings.AddEncoded(results[shard].GetFindings()); err != nil {
			return nil, fmt.Errorf("decode the findings of shard %s: %w", shard, err)
		}
	}
	return findings, nil
}

func hasFinishedStep(report *moverpb.ShardProgress, running *shardmap.Verification) bool {
	return report.GetVerification().GetId() == running.ID && report.GetVerification().GetStep() == string(running.Step)
}

func (d *driver) finishVerification(ctx context.Context, shardMap *shardmap.Map, findings verify.Findings, onMatch func(*shardmap.Map),
) error {
	move, running := shardMap.Move, shardMap.Move.Verification
	catalogVersions, err := d.readCatalogVersions(ctx, shardMap, running.ListShards(shardMap))
	if err == nil {
		onMatch, err = d.requireParity(ctx, shardMap, onMatch)
	}
	if err != nil {
		return err
	}
	if !slices.Equal(catalogVersions, running.CatalogVersions) {
		d.Logger.Warn("a shard ran DDL during the verification, which is therefore repeated")
		return d.updateVerification(ctx, shardMap, func(newest *shardmap.Map) { newest.Move.Verification = nil })
	}
	var mismatch string
	if len(findings) > 0 {
		mismatch = findings.String()
	}
	err = d.updateVerification(ctx, shardMap, func(newest *shardmap.Map) {
		newest.Move.RecordComparison(running.Ranges, findings.ListRanges(move.Target), mismatch)
		if mismatch != "" {
			newest.Move.ProtectFollowerRows(findings.ListUnmatchedRanges(move.Target))
			newest.Move.Request.IsDone, newest.Move.Request.Error = true, mismatch+"\n"+describeMismatchRemedy(newest.Move)
			return
		}
		if running.Ranges.CountRanges() == move.Target.CountAssignedRanges() && !newest.Move.MayHaveEvictions && !running.IsForRollback {
			newest.Move.IsVerified, newest.Move.VerifiedCatalogVersions = true, catalogVersions
		}
		onMatch(newest)
	})
	if err == nil {
		d.recordVerification(ctx, move, mismatch)
	}
	return err
}

func describeMismatchRemedy(move *shardmap.Move) string {
	if move.Request.Command == shardmap.CommandAbort && !move.HasMovedRanges() {
		return "the old layout serves all traffic; compare the rows, then run `pgrekey reshard abort --skip-verification`"
	}
	if move.ProtectedRanges.CountRanges() > 0 {
		return shardmap.ProtectedRowsRemedy
	}
	return "`pgrekey reshard resync` copies every range again from its owner"
}

// updateVerification is updateMove, if the verification of shardMap is still at its step.
func (d *driver) updateVerification(ctx context.Context, shardMap *shardmap.Map, update func(*shardmap.Map)) error {
	// The update itself ends ctx.
	return d.updateMove(context.WithoutCancel(ctx), shardMap, func(newest *shardmap.Map) {
		if isRunning(newest, shardMap.Move.Verification) {
			update(newest)
		}
	})
}

func (d *driver) openVerification(ctx context.Context, shard string) (moverpb.Mover_VerifyClient, error) {
	connection, group, err := d.Shuffle.GetAgentConnection(shard)
	if err != nil {
		return nil, err
	}
	boundCtx, cancel := d.Shuffle.View.BindToPrimary(ctx, group)
	context.AfterFunc(ctx, cancel)
	return moverpb.NewMoverClient(connection).Verify(boundCtx)
}

func (d *driver) completeRequest(ctx context.Context, shardMap *shardmap.Map) error {
	return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) { newest.Move.Request.IsDone = true })
}
