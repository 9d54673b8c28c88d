# What rules version 6 costs in settled claims

[The design](first-answers.md) holds a commit that abstentions could contest. The aim was to lose at most one point on the recorded answers.
**They lose 0.6 points, from 95.7% to 95.1%.** Their wrong share stays at 1.09%, so the rule buys nothing on that trace: it protects against
endpoints and claimants that cause abstentions, which the trace lacks.

## Method

`quorate sim frontier --seed 7`, with the release `61b2c117` and with `3e17247f`, once each. A run is deterministic. The standard cases have 20,000 claims.
The two `recorded` cases have 200,000, and replay the GSM8K trace, alone and beside colluders at the replicas 3, 6, 9 and 12.
The command runs the production ledger under the latest rules, and `TestAbstentionsOfTwoFamiliesSettleNothing` fails if it stops counting their holds.

It retries nothing, so it does not measure the model calls or the holds of retries. The p99 of the decision is equal in every case, at 8.26 s in all but two.
Its liars choose their votes by the outcome and ignore holds, so they make no deliberate use of the new one.

## Results

| Case | Settled, version 5 | Version 6 | Change (points) | Wrong, version 5 | Version 6 |
|---|---|---|---|---|---|
| `recorded` | 95.7% | 95.1% | -0.6 | 1.09% | 1.09% |
| `recorded-collude` | 97.0% | 96.7% | -0.3 | 1.75% | 1.75% |
| `rush` | 93.4% | 49.9% | -43.5 | 0.00% | 0.00% |
| `collude-drift-malformed` | 98.5% | 84.4% | -14.2 | 0.00% | 0.00% |
| `poison` | 73.0% | 67.8% | -5.2 | 0.00% | 0.00% |
| `poison-pairs` | 74.4% | 69.4% | -5.0 | 0.00% | 0.00% |
| `poison-copy` | 82.1% | 78.7% | -3.3 | 0.00% | 0.00% |
| `poison-copy-pairs` | 75.9% | 70.9% | -5.0 | 0.00% | 0.00% |
| `poison-greedy` | 58.6% | 54.8% | -3.8 | 0.00% | 0.00% |
| `poison-frame` | 81.9% | 79.7% | -2.2 | 0.00% | 0.00% |
| `poison-frame-two` | 94.9% | 94.3% | -0.6 | 0.00% | 0.00% |
| `poison-frame-collude` | 61.7% | 57.9% | -3.8 | 0.00% | 0.00% |
| `hard-poison` | 75.0% | 69.7% | -5.3 | 0.41% | 0.00% |
| `hard-poison-copy` | 84.6% | 81.0% | -3.6 | 0.74% | 0.00% |
| `hard-poison-pairs` | 76.0% | 70.8% | -5.2 | 0.48% | 0.00% |
| `hard-poison-copy-pairs` | 77.9% | 72.2% | -5.6 | 0.94% | 0.00% |
| `hard-poison-greedy` | 60.2% | 56.3% | -3.9 | 0.34% | 0.00% |
| `hard-poison-frame-two` | 92.4% | 92.1% | -0.3 | 0.00% | 0.00% |
| `hard-poison-frame` | 83.9% | 82.3% | -1.6 | 0.00% | 0.00% |
| `hard-poison-frame-collude` | 53.0% | 47.2% | -5.7 | 1.16% | 1.16% |
| `poison-waived` | 80.2% | 69.6% | -10.6 | 0.00% | 0.00% |
| `poison-pairs-waived` | 74.4% | 69.4% | -5.0 | 0.00% | 0.00% |
| `poison-copy-pairs-waived` | 75.9% | 70.9% | -5.0 | 0.00% | 0.00% |
| `hard-poison-waived` | 82.5% | 71.5% | -11.0 | 0.41% | 0.00% |
| `hard-poison-pairs-waived` | 76.0% | 70.8% | -5.2 | 0.48% | 0.00% |
| `hard-poison-copy-pairs-waived` | 77.9% | 72.2% | -5.6 | 0.94% | 0.00% |

The other cases have no abstention that matters, and both builds give them the same outcomes: `healthy` 99.4%, `two-drifts` 89.4%, `shared` 98.6%, `drift` 97.0%, `inflate` 44.8%,
`flip` 4.9%, `silent` 87.5%, `silent-drift` 61.7%, `skew` 99.8%, `invalid` 87.5%, `collude` 99.8%,
`late` 96.2%, `mute` 87.5%, `flip-drift` 4.9%, `collude-drift` 99.0%, `collude-drift-pairs` 97.8%, `collude-shared` 99.0%,
`collude-shared-pairs` 98.9%, `collude-shared-family` 99.6%, `collude-shared-family-tier` 98.4%, `hard-healthy` 95.5%, `hard-drift` 94.2%, `hard-collude` 96.4%,
`hard-flip` 4.9%, `hard-silent` 87.0%, `silent-waived` 87.5%, `flip-waived` 87.2%, `hard-silent-waived` 87.0%, `poison-frame-waived` 95.8%,
`hard-flip-waived` 87.0%, `hard-poison-frame-waived` 93.6%.

## Reading

- **Unusable replies cost the most.** With 5% of them in every model, `collude-drift-malformed` loses 14 points, because two families abstain on
  about a tenth of the claims. The frontier turns each such reply into an abstention. A node repeats it, but an approval after a garbled reply abstains too.
  A model should therefore be checked for its rate of unusable replies before it votes.
- **Liars that abstain now hold claims.** `rush` loses 44 points and the `poison` cases up to 11. That is less than `flip`, which leaves 4.9% under both versions.
- **Calibration does not mark an abstainer.** In `poison-waived` the simulated admin waives the two marked liars under both versions. The other two abstain
  and stay unwaived, so the waiver recovers 2 points instead of 7. A real admin finds them under `abstained` in `quorate status`.

## The wait

`quorate bench scenarios/peak.yaml --via http --duration 50s`, with its burst of 2,000 claims, ran three times for each build in turn on 32 otherwise idle cores, with fresh seeds. No claim was refused, and each cost 13.0 model calls.

| Build | p99 of the decision, and until payment (s) | The nodes' CPU time for a claim (ms) |
|---|---|---|
| `61b2c117` | 8.74, 8.74, 8.66 | 44.1, 34.7, 35.8 |
| `e88ea863` | 8.83, 8.75, 8.68 | 38.0, 34.8, 40.0 |
