package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/lorvane/quorate/internal/archive/bucket"
)

var (
	// ErrSingleCopy means that the loss of one object or credential can destroy evidence.
	ErrSingleCopy = errors.New("the archive is a single bucket without versioning")
	// ErrSameBucket means that two URLs show one Identity.
	ErrSameBucket = errors.New("both URLs lead to the same bucket")
)

// Identity tells a committee's objects in one bucket from those in any other, and from those that it had before it was emptied.
// No ID is written twice. The archiver replaces one that has been copied along with a bucket.
type Identity struct {
	ID string `json:"id"`
}

// GetIdentityKey returns the key of the Identity.
func GetIdentityKey(committee int) string {
	return fmt.Sprintf("committee-%d/identity.json", committee)
}

// ReadBucketID returns the ID in the bucket's Identity.
func ReadBucketID(ctx context.Context, objects bucket.Reader, committee int) (string, bucket.Version, error) {
	identity, version, err := ReadJSON[Identity](ctx, objects, GetIdentityKey(committee))
	if err == nil && identity.ID == "" {
		err = newCorruptError(GetIdentityKey(committee), errors.New("id is empty"))
	}
	return identity.ID, version, err
}

// CheckSecondCopy returns the distinct IDs of one or two buckets. It fails with ErrSingleCopy if they are one bucket without versioning.
func CheckSecondCopy(ctx context.Context, committee int, buckets []bucket.Reader) (ids []string, _ error) {
	if len(buckets) == 1 {
		if isVersioned, err := buckets[0].IsVersioned(ctx); !isVersioned {
			return nil, cmp.Or(err, ErrSingleCopy)
		}
	}
	// The first is read again, because a single bucket yields two IDs if the archiver replaces its ID between the reads.
	for position := range 2*len(buckets) - 1 {
		id, _, err := ReadBucketID(ctx, buckets[position%len(buckets)], committee)
		if err != nil {
			return nil, fmt.Errorf("bucket %d of the list lacks the ID that an archiver of this release writes: %w", position%len(buckets)+1, err)
		}
		ids = append(ids, id)
	}
	if len(buckets) == 1 || ids[0] != ids[1] && ids[0] == ids[2] {
		return ids[:len(buckets)], nil
	}
	ids, err := CheckSecondCopy(ctx, committee, buckets[:1])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrSameBucket, err)
	}
	return ids, nil
}
