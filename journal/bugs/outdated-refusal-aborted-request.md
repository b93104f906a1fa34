# A gateway aborted a request on an outdated refusal

- **Found by** a model-run campaign with seed 108, once.
- **Symptom.** A request got `version_unavailable` 1.1 s after a slot had become free, while three others on its version kept waiting.
- **Probable cause.** A gateway applied the planner's refusal for a whole query interval of 1 s, also to requests that began to wait later. The history does not prove that this was the cause.
- **Fix.** A refusal expires after 0.5 s, within which every request that was waiting has read it.
- **Cost.** A request that begins to wait later is aborted only after the planner's next refusal.
- **Test.** `test_refusal_expires_before_the_next_query`.
