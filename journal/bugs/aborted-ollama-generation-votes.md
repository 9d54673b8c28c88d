# A generation that Ollama aborted could vote

**Found by** a model's comparison of the connector with Ollama's source code and issue tracker, and reproduced with a mock.

**Symptom.** With the documented settings, a reply to a prompt that exceeded a context of 4,096 tokens became an approval.

**Cause.** When a model repeats one token too often, such as a line break after its object, Ollama builds from before September 2026 abort and answer 200 with a null `finish_reason` and token counts of 0. The connector accepted a complete object without a `finish_reason`. It took the zeros for a server without usage, and so trusted `context_tokens`, which was above Ollama's default context.

**Fix.** A response with Ollama's `system_fingerprint` needs a `finish_reason`, and is otherwise retried. The docs say where to read the value for `context_tokens`.

**Cost.** One more call for each aborted generation, and an abstention if all are aborted. Behind a proxy that removes the fingerprint, safety still depends on a correct `context_tokens`.

**Test.** `TestGenerationThatOllamaAbortedDoesNotVote`.
