package main

import (
	"slices"
	"testing"
	"time"
)

func TestScheduleOfThirtyMinutesHasEveryEpisodeAndOneWithLiars(t *testing.T) {
	for seed := range 100 {
		episodes, err := selectEpisodes("", newKeyedRandom(seed))
		if err != nil {
			t.Fatal(err)
		}
		counts, elapsed := map[string]int{}, time.Duration(0)
		for _, e := range episodes {
			if elapsed += e.duration + maxEpisodeDelay; elapsed <= 30*time.Minute-quietPeriod || e.name == liarsEpisode.name {
				counts[e.name]++
			}
		}
		if len(counts) != len(allEpisodes) || counts[liarsEpisode.name] != 1 {
			t.Errorf("seed %d has the episodes %v", seed, counts)
		}
	}
}

func TestRestoredFeedMustKeepEveryShownPayment(t *testing.T) {
	payments := []shownPayment{{"A", 100, []byte("1")}, {"B", 200, []byte("2")}, {"C", 300, []byte("3")}}
	if err := compareRestoredPayments(payments[:2], payments[2:], payments); err != nil {
		t.Error(err)
	}
	for name, restored := range map[string][]shownPayment{
		"lost payment":                   payments[1:],
		"other record":                   {payments[0], {"B", 200, []byte("4")}, payments[2]},
		"payment that the cursor passes": slices.Insert(slices.Clone(payments), 2, shownPayment{ClaimID: "D"}),
	} {
		if compareRestoredPayments(payments[:2], payments[2:], restored) == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}
