# `/openapi.json` omitted members of audit bundles and exports

An independent model tester of the commands found it.

- **Symptom:** `terms`, `ballots`, an audit's `inputs`, `history` and `proof`, and the lines of an export were objects without properties.
- **Cause:** Responses were validated against the document, and such an object accepts anything.
- **Fix:** The document lists these members and forbids others.
- **Cost:** None.
- **Test:** `TestOpenAPIDocumentHasEveryMemberOfAnExport` compares the schemas with the Go types.
