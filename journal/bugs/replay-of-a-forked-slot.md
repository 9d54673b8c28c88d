# A disk that had met the other side of a fork failed its own replay

One of 2,000 simulated restores showed it, and later seeds did not. A model's review of the design named a likely cause.

After a fork, a slot can have two certified blocks. A running node counted each certificate by itself, while a replay and a
peer count all stored acknowledgements of the round together. An acknowledgement covers several authors, so those that were
stored for two other slots could add up to a certificate of the first block. The running node then certified the second
block, and its replay the first.

The core now keeps the stored acknowledgements of each round in order, and certifies the block that a replay of them would.
The stored format is unchanged, and so is every run with at most f faults. The cost is one scan of those acknowledgements
for each certified block.

`TestReplayCertifiesTheSameBlockOfAForkedSlot` fails without the fix. The original run cannot be repeated,
so it is not proven that this was its cause.
