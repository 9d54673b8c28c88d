# Every ballot of a claim counts for its payment (rules version 6)

## The problem

Version 5 promised that nothing is owed while a missing ballot could dispute it. Testers had disputed claims paid in a dozen ways, and each
earlier fix had closed one of them. Two causes covered all.

1. **An abstention ended the wait like an approval.** Whatever turned a denial into an abstention paid the claim: a gateway's error text, a `</think>` in the narrative, a token estimate.
2. **A retry replaced ballots.** An abort logged no late ballots, canceled the calls that were still running, recorded no lone answer, and was merged with
   the commit alone. A membership change discarded counted votes too.

Two more bugs came from deriving a history's state by search or by an incremental maximum: a quadratic scan behind an open commit, and a waiting payout that never fell.

## The design

`docs/reference/records.md` has the rule. These are the parts that it does not explain.

- **An abort is a row like an open commit.** `OpenCommitRow.is_abort` reuses late votes, `late_ballots` records, the voter's search after a restart and the archive's
  follow-ups without a change. Its tally closes as before, so no archive cursor and no eviction waits for it.
- **Each abort and open commit summarizes its predecessors in its record** (`follows_lasting_dissent`, `open_predecessor_index`). A review reads the attempts of one claim ID and one commit.
- **The waiting payout is the first key of an ordered range** of the history's waiting commits.
- **An attempt pins the membership of its admission.** The decision then has an older `membership_epoch`, which records and audits already supported.
- **Finalizations use the active rules.** A waiting commit of version 5 is judged by version 6 after the activation. That can only add a hold, so no total changes.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which answers judge a retry? | All of them. | Only each replica's first. It would pay a claim that a second attempt has contested, which version 5 holds. |
| How are they merged? | A list of answers, with every pair tested. | One tally of each replica's worst ballot, graded by the existing assessor. I wrote this first. A replica with two different rival answers hides a contest, and grading once for each attempt still missed pairs across attempts. |
| When does a retry learn the abort's ballots? | The replicas keep voting on the abort. | Deciding no retry before they arrive blocks the history for a person too. Asking only when a retry exists must cancel the running call, which selects against slow samples. |
| When does an abort open dissent for other content? | If its answers and missing ballots number two. | Counting the late ballots that have arrived. It spares only aborts whose missing replicas all abstain later, and the record alone could no longer tell. |
| Where does the summary live? | In the record. | In the history's row. Nodes that upgrade at different times would derive different rows from the records of version 5, and then fork. |
| A removed replica's counted vote | Pin the admission's epoch. | Extra ballots of non-voters need new formats for the votes digest, the audit and the archive. Pinning only when a vote would be lost drops a slow denial with no named waiver. |
| The highest waiting payout | Ordered keys. | A scan after each finalization is quadratic for a chain of falling amounts. |
| The release timeout beside one family's abstention | It does not pay. | Paying lets a claimant silence one family while another is down. |
| Missing ballots of an abort of version 5 | Unknown, unless it expired. | Filling them all in pays a claim whose late denials are only in the audit log. Holding them all sends every abort of an outage to a person. An expired tally closed at once, so it has no late vote. |

## Costs

The recorded answers lose 0.6 points of settled claims, and [first-answers-cost.md](first-answers-cost.md) has every case of `quorate sim frontier`.
Liars gain no new power, because `flip` already leaves 4.7%. A waiver releases what their abstentions hold.

- A retried claim costs up to twice the model calls, because the abort's missing ballots are cast too. Two samples of each replica also contest more often than one.
- A retry waits for a replica that never votes on the abort. If it needs that replica's support, the release timeout sends it to a person.
- An abort without answers now opens dissent. An amendment or a policy change between an outage and its retry needs a person, as it already did after two answers.
- A retry of an abort by abstentions needs a person, unless the claim or the policy has changed.
- A promoted replica does not vote on the attempts in flight. Removing many voters at once can abort some of them.

## Checks on real processes

- 10,000 aborted amendments behind a waiting commit, on 7 nodes and 6 shared cores: all were decided in 11 s, and the slowest of 23 other claims took 6.9 s. Version 5 stopped for 49 s with 2,000.
- 13 nodes at 11 claims a second, with a partial and a total model outage, node kills, retries and a swap. Of 391 admitted claims, 79 were disputed by timely, late,
  slow or garbled first samples, and none of those was paid. 24 undisputed aborts were paid after their retries. The export and the archive verified.
  A second run on the final code paid none of 170 disputed claims among 844. Five undisputed originals stayed aborted, and five retried amendments were held as `earlier_dissent`.

## Limits

A replica that crashes during a call asks its model again, and the ledger cannot see that. Content that differs in any byte is a new question, on which an earlier abort
without two answers has no effect.
