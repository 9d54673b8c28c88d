# A clean stop let a node replace its first answers

**Found by** a model tester, in three ways, on 7 real nodes.

| Trigger | Effect | Cause |
|---|---|---|
| One SIGTERM at 11 claims a second, during a denial of 6 s | Up to 4 of 5 disputed claims were paid. | The tally closed without the draining node. Its vote then counted as executed on delivery, so the drain neither awaited nor saved it. |
| One SIGTERM on a quiet cluster, during a denial of 18 s | The claim was paid. | The drain gave the call up after 10 s, and saved it only if a later call had been answered. |
| SIGTERM to all nodes, while two families were about to approve $1,000 | $4,325 was paid. | Of the unordered votes, only denials and abstentions were saved. |

**Fix.** From the start of a drain, every open call and every vote that is not executed is saved, whatever its age or verdict. That also covers a SIGKILL after the SIGTERM.
Only the timeout of the fixed claim excuses the open calls, and no longer any outage. A vote that has missed its tally stays tracked until its commit has it.

An unordered approval is saved with its payout, and a replacement with that payout counts. Otherwise each stop of all nodes would send its undisputed claims to a person.

**Cost.** An approval abstains if its first call outlasted the drain, or if its amount differs from the saved one. A line of `lost-samples.log`, which is unreleased, has the payout too.

**Test.** `TestStopReplacesNoOpenCallOrUnorderedVoteWithAnotherApproval`, `TestDrainEndsWithTheExecutionOfAVoteThatMissedItsTally`, `TestPayoutOfALostSampleIsSavedOnceItIsKnown`. The tester's three scripts pay no disputed claim.
