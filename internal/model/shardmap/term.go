package shardmap

import (
	"context"
	"errors"
	"fmt"
)

// ErrPrimaryChanged means that a shard's primary was deposed during an operation. The operation can be repeated.
var ErrPrimaryChanged = errors.New("the shard's primary changed")

// CheckPrimaries returns an error that wraps ErrPrimaryChanged if one of groups has another term or primary in s.
func (s *State) CheckPrimaries(groups ...*Group) error {
	for _, group := range groups {
		if newest := s.Groups[group.Name]; newest == nil || newest.Term != group.Term || newest.PrimaryIndex != group.PrimaryIndex {
			return fmt.Errorf("%w: term %d of %s has ended", ErrPrimaryChanged, group.Term, group.Name)
		}
	}
	return nil
}

// BindToPrimary returns a context that is cancelled when one of groups has another
// term or primary, so that a request to a silent, deposed primary ends. The caller must cancel it.
func (v *View) BindToPrimary(ctx context.Context, groups ...*Group) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	binding := &primaryBinding{groups: groups, cancel: cancel}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.bindings[binding] = struct{}{}
	v.checkBinding(binding)
	return ctx, func() {
		cancel(context.Canceled)
		v.mutex.Lock()
		defer v.mutex.Unlock()
		delete(v.bindings, binding)
	}
}

type primaryBinding struct {
	groups []*Group
	cancel context.CancelCauseFunc
}

// checkBinding cancels binding if one of its primaries has changed. The caller holds v.mutex.
func (v *View) checkBinding(binding *primaryBinding) {
	if v.GetState().CheckPrimaries(binding.groups...) != nil {
		binding.cancel(ErrPrimaryChanged)
		delete(v.bindings, binding)
	}
}

// RunInTerms calls run, which uses the primaries of groups, under BindToPrimary. If one is
// deposed meanwhile, the error wraps ErrPrimaryChanged, and the caller must discard what run has read.
func (v *View) RunInTerms(ctx context.Context, groups []*Group, run func(context.Context) error) error {
	for _, group := range groups {
		// During an election the group has the successor's term, and still the address of the deposed primary.
		if !group.HasPrimary() {
			return fmt.Errorf("shard %s has no primary", group.Name)
		}
	}
	ctx, cancel := v.BindToPrimary(ctx, groups...)
	defer cancel()
	err := run(ctx)
	if changed := v.GetState().CheckPrimaries(groups...); changed != nil {
		return changed
	}
	return err
}
