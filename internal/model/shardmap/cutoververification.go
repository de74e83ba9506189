package shardmap

import "time"

// minVerificationValidity is the least time for which a verification admits cuts.
const minVerificationValidity = 10 * time.Minute

// CutoverVerification has the ranges that one cutover request has found equal in the tables of both layouts.
// An older result admits no cut, because only a stream would vouch for the changes since then.
type CutoverVerification struct {
	RequestID  int64     `json:"request_id"`
	Ranges     RangeSet  `json:"ranges"`
	ExpiryTime time.Time `json:"expiry_time"`
}

// ListCuttableRanges returns the ranges that the running cutover may move at now without another verification.
func (m *Move) ListCuttableRanges(now time.Time) RangeSet {
	if verified := m.CutoverVerification; verified != nil && verified.RequestID == m.Request.ID && now.Before(verified.ExpiryTime) {
		return verified.Ranges
	}
	return nil
}

// RecordCutoverVerification follows a matching comparison of ranges from startTime to now. The result is valid
// for at least as long as it took, so a cutover that waits spends at most half of its time on verifications.
func (m *Move) RecordCutoverVerification(ranges RangeSet, startTime, now time.Time) {
	if earlier := m.ListCuttableRanges(now); earlier.Subtract(m.Moved).Subtract(ranges).CountRanges() > 0 {
		m.CutoverVerification.Ranges = earlier.Union(ranges)
		return
	}
	m.CutoverVerification = &CutoverVerification{
		RequestID: m.Request.ID, Ranges: ranges, ExpiryTime: now.Add(max(now.Sub(startTime), minVerificationValidity)),
	}
}
