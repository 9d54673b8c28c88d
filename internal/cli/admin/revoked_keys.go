package admin

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// firstRulesVersionWithRevokedKeys is the version from which the ledger lists the revoked client keys.
const firstRulesVersionWithRevokedKeys = 4

// checkKeyNotRevoked searches the log too unless isKeyGenerated, if the cluster has run under rules that forget a revoked key.
func (s *Session) checkKeyNotRevoked(ctx context.Context, publicKey ed25519.PublicKey, directory string, isKeyGenerated bool, statuses []record.Status) (err error) {
	const instruction = "add a new key with an output directory that does not exist"
	hasKey := func(key cluster.ClientKey) bool { return bytes.Equal(key.PublicKey, publicKey) }
	isRevoked, logSizesByOrigin := false, map[string]uint64{}
	for committee, status := range statuses {
		if !slices.ContainsFunc(status.ClientKeys, hasKey) {
			logSizesByOrigin[s.config.Cluster.GetOrigin(committee)] = status.LogSize
			isRevoked = isRevoked || slices.ContainsFunc(status.RevokedClientKeys, hasKey) ||
				slices.ContainsFunc(s.config.Cluster.ClientKeys, hasKey) || s.client.IsKeyRevokedByLoss(publicKey)
		}
	}
	if !isRevoked && !isKeyGenerated && s.config.Cluster.RulesVersion < firstRulesVersionWithRevokedKeys {
		if isRevoked, err = s.findKeyAddition(ctx, publicKey, logSizesByOrigin); err != nil {
			return fmt.Errorf("search the log for a revocation of the client key of %s: %w; raise --timeout, or, without --public-key, %s", directory, err, instruction)
		}
	}
	if isRevoked {
		return fmt.Errorf("the client key of %s was revoked; %s", directory, instruction)
	}
	return nil
}

// findKeyAddition reports whether a committee in logSizesByOrigin has added publicKey within that many records, and
// before it began to list revoked keys. It deletes each committee that it has searched.
func (s *Session) findKeyAddition(ctx context.Context, publicKey ed25519.PublicKey, logSizesByOrigin map[string]uint64) (isFound bool, err error) {
	nextIndexes := map[string]uint64{}
	markRead := func(certificate *verify.Certificate) (origin string) {
		origin, _, _ = strings.Cut(certificate.Checkpoint, "\n")
		nextIndexes[origin] = max(nextIndexes[origin], certificate.Index+1)
		return origin
	}
	for cursor := ""; ; {
		maps.DeleteFunc(logSizesByOrigin, func(origin string, logSize uint64) bool { return nextIndexes[origin] >= logSize })
		if len(logSizesByOrigin) == 0 {
			return false, nil
		}
		if err := s.client.WaitFeed(ctx, cursor); err != nil {
			return false, err
		}
		page, err := s.client.ReadFeed(ctx, cursor, math.MaxInt)
		if err != nil {
			return false, err
		}
		for _, result := range page.Results {
			markRead(&result.Certificate)
		}
		for _, event := range page.Events {
			origin := markRead(&event.Certificate)
			if activation := event.Record.Rules; activation != nil && activation.Version >= firstRulesVersionWithRevokedKeys {
				delete(logSizesByOrigin, origin)
			}
			if result := event.Record.Admin; result != nil && result.Applied && logSizesByOrigin[origin] > 0 && bytes.Equal(result.Command.PublicKey, publicKey) {
				return true, nil
			}
		}
		cursor = page.Cursor
	}
}
