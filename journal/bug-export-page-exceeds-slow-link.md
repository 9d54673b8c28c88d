# An export never finished on a link of 256 kbit/s to the gateway

**Found by** an independent model tester of the connectors.

**Symptom.** With 2,000 records, `quorate export` repeated one page until `--retry-timeout`.

**Cause.** A page had up to 2,048 records and must arrive within 30 s.

**Fix.** A page has at most 512 records. The same export then took 51 s. A link of about half that speed would still fail, and an export with claims was not measured.

**Cost.** Up to four times as many requests.

**Test.** `TestExportPageCrossesASlowLinkToTheCaller` in `client`.
