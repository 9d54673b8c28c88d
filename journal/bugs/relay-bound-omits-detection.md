# The stated delay of a relay omitted the detection of a failed link

**Found by** an independent model tester of faulty replicas.

**Symptom.** After a link failed, the first relayed frame left after 880 to 1,167 ms in 8 of 8 trials. The manual promised delivery within 750 ms plus two link delays.

**Cause.** That bound is for packets that are relayed. A node starts relaying only after five missed heartbeats of 250 ms.

**Resolution.** The manual now states both. The behavior is unchanged: a detection within the bound would make nodes relay after any brief stall, and no decision took over 1.7 s. A shorter detection was not tried, and no test was added.
