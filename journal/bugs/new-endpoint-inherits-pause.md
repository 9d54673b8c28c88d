# A new endpoint inherited the pause and the hung slots of the old one

**Found by** the tester of the review's leads, a model (leads-19).

**Symptom.** After a change of `base_url`, claims got `429` for 57 s.

**Cause.** New settings replaced only the declared limits.

**Fix.** Any change ends the pause and the backoffs. A new `base_url` also resets the learned limits, and the old calls stop counting toward them. They are not canceled, because that would select among samples.

**Cost.** A renewed key costs a few more rejections during a pause.

**Test.** `TestNewServerInheritsNoPauseAndNoHungSlot`.
