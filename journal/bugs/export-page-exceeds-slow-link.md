# An export never finished on a link of 256 kbit/s to the gateway

**Found by** an independent model tester of the connectors.

**Symptom.** With 2,000 records, `quorate export` repeated one page until `--retry-timeout`.

**Cause.** A page had up to 2,048 records and must arrive within 30 s.

**Fix.** A page has at most 512 records. The same export then took 51 s. A link of about half that speed would still fail.

An independent model tester of the gateway then showed the same with `--claims`. Such a page was limited by its narratives alone, but the votes of a decision add 21 KB, so it had 2.7 MB. It now ends once it has 512 KiB of JSON.

**Cost.** Up to four times as many requests, or five with claims, whose lines are encoded twice.

**Test.** `TestExportPageCrossesASlowLinkToTheCaller` in `client`.

**Version 5.** Smaller pages only moved the limit. The gateway now gives each 64 KiB of a response 30 s, and its HTTP client restarts its timeout at each read, so no page size matters.
A slow reader holds its memory reservation for longer, within its token's share. `TestExportPageNeedsOnlyAMinimumDownloadRate` downloads 600 KB at 32 kbit/s, and requires a failure at 8 kbit/s.
