# Slow claims of one client key made another key's claims get 429

**Found by** an independent model tester of the gateway.

**Symptom.** One key kept 100 claims in flight on which the models took 30 s. Over half of the quick claims of another key were refused.

**Cause.** The keys took turns by admission, so the slow claims came to hold all room, for longer than a claim may wait.

**Fix.** Under rules version 4, the other keys together may exceed the room by a quarter of the undecided attempts of the busiest key.

**Cost.** An overloaded endpoint can hold a quarter more claims than its room.

**Test.** `TestOverloadBySlowClaimsOfOneKeySparesAnotherKey`.
