# Refreshing the console

The console replaced its whole page every 2 s. That swallowed clicks and reset scrolling, and it paused during
a selection, so a selected word froze a green overview.

| option | judgement |
|---|---|
| Pause for more kinds of interaction | Every pause hides a failure. |
| A framework or a morphing library | Needs a build step or a vendored file, for pages that only hold links. |
| **Patch the live tree from the new one, with keyed rows** | About 30 lines. Only a pressed mouse button delays it, for at most 3 s. |

A decided claim's page is not refreshed at all. Its resolution then names the sequence that the adjuster saw,
and the ledger refuses it if the history has moved.

The health line reads `/v1/activity` and not `/v1/status`. The gateway answers the first from memory, so a
timeout of 4 s tells a frozen gateway from a cluster without a quorum, whose status takes 8 s to fail.

`dir="auto"` does not fix right-to-left text. It follows the first letter, so an Arabic sentence that starts
with a car's Latin name is still reversed. Each line instead is right-to-left if a third of its words are.
