# A paused node downloaded no rationale for three times its pause

**Found by** the [recorded check](../promise-check-5.md#rules-version-6), whose check 7c failed.

**Symptom.** Two nodes were paused for 32 s, and four others were killed 15 s after they had resumed. For a minute, every audit of a claim with a withheld rationale got `503`,
because its absence needs the word of all nine. The erasures of the two nodes were incomplete for two minutes.

**Cause.** A download that exceeds 0.5 s holds its slot for three times the excess, so that audits yield to claims on slow links. The pause counted as the duration of the downloads in flight.

**Fix.** Every download is canceled after 3 s, so a duration above 3.5 s says nothing about the links, and is ignored.

The scrubs, the scans of the repair and the eraser pace themselves by durations too. A pause inside one of their steps delays that background work, and no request. They are unchanged.

**Test.** `TestSlowDownloadDelaysTheNextOneButAPauseOfTheProcessDoesNot`.
