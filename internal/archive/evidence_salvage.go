package archive

import (
	"context"
	"errors"
	"slices"

	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/verify"
)

// Salvage is what can be read of a slot that may be damaged.
type Salvage struct {
	// Bundle is nil if no extent is readable. Unless IsVerified, it may lack the claim or the policy, and may hold anything.
	Copy
	IsVerified bool
	// UnreadableExtents holds those that are missing or corrupt, or whose dictionary is.
	UnreadableExtents []Extent
}

// IsDamage reports whether err means that an object is missing or corrupt, rather than that a request has failed.
func IsDamage(err error) bool {
	return errors.Is(err, bucket.ErrNotFound) || errors.Is(err, ErrCorrupt)
}

// SalvageExtents reads extents of the slot of event one at a time, so that a damaged one costs only its own content. It fails
// only if a request does.
func (p *Pack) SalvageExtents(ctx context.Context, verifier *verify.Verifier, event *verify.Event, extents []Extent) (salvage Salvage, err error) {
	salvage.Slot = p.FindSlot(event.Certificate.Index, event.Certificate.Record)
	for _, extent := range extents {
		switch opened, err := p.salvageExtent(ctx, extent); {
		case IsDamage(err):
			salvage.UnreadableExtents = append(salvage.UnreadableExtents, extent)
		case err != nil:
			return salvage, err
		default:
			salvage.Bundle = overlayBundle(salvage.Bundle, opened)
		}
	}
	if salvage.Bundle == nil {
		return salvage, nil
	}
	salvage.Slot.markUnreachable(salvage.Bundle)
	if decided := event.Record.Decision; decided != nil {
		if salvage.Bundle.Policy, err = p.readPolicy(ctx, decided.PolicyDigest); err != nil && !IsDamage(err) {
			return salvage, err
		}
	}
	salvage.IsVerified = verifier.VerifyRecordAudit(event, salvage.Bundle) == nil
	return salvage, nil
}

func (p *Pack) salvageExtent(ctx context.Context, extent Extent) (*verify.AuditBundle, error) {
	dictionary, err := p.readDictionary(ctx, extent.Dictionary)
	if err != nil {
		return nil, err
	}
	sealed, err := p.readTruncatedExtent(ctx, extent)
	if err != nil {
		return nil, err
	}
	opened, err := openExtent(sealed, extent.Key, dictionary, WithRationales, nil)
	if err != nil {
		return nil, newCorruptError(p.GetPartKey(extent.Part), err)
	}
	return opened, nil
}

// readTruncatedExtent is readExtent that returns fewer bytes if the part ends early.
func (p *Pack) readTruncatedExtent(ctx context.Context, extent Extent) ([]byte, error) {
	sealed, err := p.readExtent(ctx, extent)
	if err == nil || IsDamage(err) {
		return sealed, err
	}
	// Only a read of the whole part distinguishes a truncated one from a failed request.
	part, _, err := p.reader.objects.Get(ctx, p.GetPartKey(extent.Part), MaxPartBytes)
	return slices.Clone(extent.slicePart(part)), err
}
