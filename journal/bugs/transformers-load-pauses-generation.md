# A load pauses generation on a transformers worker (open)

- **Found by** a model-run review of the journal.
- **Symptom.** Each load stops the worker's requests for about 0.3 s, which is more than P7 leaves in one second.
- **Cause.** Loads share the inference thread, because `from_pretrained` sets torch's default dtype for the whole process.
- **Tried.** A second thread. The dtype was no obstacle in 20 small architectures, whose logits stayed equal. But a load is Python code that holds the GIL, and each torch operation of a step must acquire it again.
  With a random model of 28 layers on a shared machine, five loads took 0.07-0.37 s alone (median 0.11). On a second thread they cost generation 0.08-0.19 s (median 0.16), over 90% of their duration.
  Nor did the default dtype change the bfloat16 logits of 176 tiny architectures. So a second thread would pass the test, but lose the same throughput.
- **Not tried.** Reusing the previous version's modules with new tensors. It would bypass the conversions and checks of `from_pretrained`, which refuse missing and misshaped tensors.
- **Test.** `test_transformers_generates_during_a_load`, an expected failure.
