# A request with a penalty did not resume on llama.cpp

- **Found by** the project's list of known issues, as a part of [that for grammars](grammar-cannot-resume.md).
- **Symptom.** It ended with `not_resumable` when it had to move, or in the first overflow of a shared context.
- **Cause.** Penalties counted as state on every server. But llama.cpp counts the prompt's tokens too, so a continuation has the same state.
- **Fix.** Only a grammar is state there.
- **Cost.** None.
- **Test.** `test_request_with_a_penalty_resumes` compares the continuation with an uninterrupted output.
