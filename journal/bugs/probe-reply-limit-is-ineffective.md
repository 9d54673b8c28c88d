# The limit on a probe's reply was ignored or refused

**Found by** a model's comparison of the connector with vLLM's source code, OpenRouter's API reference and a public report of its routing, and reproduced with a mock.

**Symptom.** With both limits in `model.json`, a probe allowed vLLM 8,192 tokens and not 16. With the OpenRouter example, a probe had a parameter for which the router can answer 404, which causes a second probe without a limit.

**Cause.** A probe lowered only `max_tokens`, but vLLM prefers `max_completion_tokens`. Without `max_tokens` it sent the latter, which some of OpenRouter's providers do not list, and the example sets `require_parameters`.

**Fix.** A probe lowers every limit that the settings have, and the example sets `max_tokens`.

**Cost.** The example limits replies to 8,192 tokens.

**Test.** `TestProbeSetsTheReplyLimitThatTheServerReads`.
