package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// Of four replicas, the last gives no answers. Every decision then needs replica 0, whose endpoint serves 4 calls a second.
func TestCapacityOfAReplicaWithoutAnswersAdmitsNoClaim(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	for name, lastModel := range map[string]askFunction{
		"node is dead": nil,
		"endpoint fails": func(context.Context, model.Call) (model.Reply, error) {
			return model.Reply{}, &model.EndpointError{Cause: errors.New("HTTP 503"), IsTransient: true}
		},
		"endpoint never replies": func(ctx context.Context, _ model.Call) (model.Reply, error) {
			<-ctx.Done()
			return model.Reply{}, ctx.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				index := -1
				options := simulationOptions{replicaCount: 4, wrapModel: func(ask askFunction) askFunction {
					switch index++; index {
					case 0:
						return limitCallRate(4)(ask)
					case 3:
						return lastModel
					}
					return ask
				}}
				if lastModel == nil {
					options.deadCount = 1
				}
				s := startSimulation(t, options)
				var onset, later claimGroup
				s.submitLoad(&onset, peakRate, 40*time.Second)
				s.submitLoad(&later, peakRate, 40*time.Second)
				s.waitForClaims(&onset, &later)
				require.LessOrEqual(t, later.weakCount, later.claimCount/100)
			})
		})
	}
}
