# A repeated add-replica ignored a corrected address or family

**Found by** an independent model tester of membership changes (membership-12).

**Symptom.** The command exited with 0, and the old values stayed in force.

**Cause.** It compared only the key.

**Fix.** It also compares the address, the family and the temperature, and names the commands that change them.

**Cost.** None.

**Test.** `TestRepeatedAdditionRefusesOtherValues`.
