package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSubmissionsKeepTheirOrderWhileTheyWaitForAuthorization(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		expectedIDs := []string{"A", "A~1", "A~2", "A~3"}
		var pendings []*Pending
		for index, claimID := range expectedIDs {
			// The checks finish in reverse order, and each has expired when the next finishes.
			finishTime := time.Now().Add(time.Duration(len(expectedIDs)-index) * time.Second)
			ctx := WithAuthorization(f.ctx, func(context.Context) (time.Time, error) {
				time.Sleep(time.Until(finishTime))
				return time.Now().Add(time.Second / 2), nil
			})
			pendings = append(pendings, f.enqueueAll(ctx, c, newClaim(claimID))...)
		}
		for _, pending := range pendings {
			require.NoError(t, pending.WaitAdmitted())
		}
		require.Equal(t, expectedIDs, f.listAdmittedIDs())
	})
}

func TestSubmissionIsNeitherSignedNorResentAfterItsAuthorization(t *testing.T) {
	errRevoked := errors.New("the token is revoked")
	for _, isSigned := range []bool{false, true} {
		t.Run(fmt.Sprint("signed=", isSigned), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t)
				c := f.newClient(clientKey, Options{})
				var (
					recorder  itemRecorder
					isRevoked atomic.Bool
				)
				f.setScript(0, replicaCount, recorder.newScript())
				f.setSilent(c, !isSigned)
				pending := f.enqueueAll(WithAuthorization(f.ctx, func(context.Context) (time.Time, error) {
					if isRevoked.Load() {
						return time.Time{}, errRevoked
					}
					return time.Now().Add(time.Second), nil
				}), c, newClaim("A"))[0]
				time.Sleep(time.Second / 2)
				require.Equal(t, isSigned, len(recorder.listItems()) > 0)
				isRevoked.Store(true)
				time.Sleep(time.Second)
				f.setScript(0, replicaCount, script{})

				err := pending.WaitAdmitted()
				require.Equal(t, isSigned, errors.Is(err, ErrUnavailable), err)
				require.Equal(t, !isSigned, errors.Is(err, errRevoked), err)
				time.Sleep(5 * time.Second)
				require.Empty(t, f.listAdmittedIDs())
			})
		})
	}
}

func TestDeniedSubmissionDoesNotEndTheOthersOfItsBatch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		var (
			recorder  itemRecorder
			isRevoked atomic.Bool
		)
		revocableContext := WithAuthorization(f.ctx, func(context.Context) (time.Time, error) {
			if isRevoked.Load() {
				return time.Time{}, errors.New("the token is revoked")
			}
			return time.Now().Add(10 * time.Second), nil
		})
		f.setScript(0, replicaCount, recorder.newScript())
		f.setSilent(c, true)
		denied := f.enqueueAll(revocableContext, c, newClaim("B"))[0]
		pendings := f.enqueueAll(f.ctx, c, newClaim("A"))
		time.Sleep(time.Second)
		f.setSilent(c, false)
		time.Sleep(time.Second)
		require.Len(t, recorder.listItems()[0].GetSubmissions().Submissions, 2)
		pendings = append(pendings, f.enqueueAll(f.ctx, c, newClaim("A~1"), newClaim("A~2"))...)
		isRevoked.Store(true)
		require.ErrorIs(t, denied.WaitAdmitted(), ErrUnavailable)
		f.setScript(0, replicaCount, script{})

		for _, pending := range pendings {
			require.NoError(t, pending.WaitAdmitted())
		}
		time.Sleep(5 * time.Second)
		require.Equal(t, []string{"A", "A~1", "A~2"}, f.listAdmittedIDs())
	})
}
