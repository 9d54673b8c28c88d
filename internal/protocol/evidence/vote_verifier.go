package evidence

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

const maxCachedHeaders = 4096

// VoteVerifier checks the signature of a recently seen block only once, because consecutive decisions have
// their votes in the same blocks. It is safe for concurrent use.
type VoteVerifier struct {
	headerChecks *lru.Cache[headerKey, func() error]
}

// headerKey holds every argument of verifyHeader.
type headerKey struct {
	encodedHeader string
	replica       int
	membership    *cluster.Membership
}

// NewVoteVerifier returns a verifier with an empty cache.
func NewVoteVerifier() *VoteVerifier {
	headerChecks, _ := lru.New[headerKey, func() error](maxCachedHeaders) // Only a size below 1 fails.
	return &VoteVerifier{headerChecks}
}

// VerifyVote has the result of the function VerifyVote.
func (v *VoteVerifier) VerifyVote(proof *record.VoteProof, replica int, membership *cluster.Membership) (*wire.Vote, error) {
	encodedHeader, err := ConvertToWire(&proof.Header).MarshalVT()
	if err != nil {
		return nil, err
	}
	key := headerKey{string(encodedHeader), replica, membership}
	checkHeader, found := v.headerChecks.Peek(key)
	if !found {
		checkHeader = sync.OnceValue(func() error {
			_, err := verifyHeader(&proof.Header, replica, membership)
			return err
		})
		if concurrent, found, _ := v.headerChecks.PeekOrAdd(key, checkHeader); found {
			checkHeader = concurrent
		}
	}
	if err := checkHeader(); err != nil {
		// Only a valid header has a bounded size.
		v.headerChecks.Remove(key)
		return nil, err
	}
	return openVote(proof)
}
