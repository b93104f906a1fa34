# A verified vLLM reload kept the first version's attention sinks

- **Found by** a model-run tester of the clients.
- **Symptom.** On the CPU build in float16, version 2's logprobs differed by 0.343 from its weights, and by 0.0004 with version 1's sinks.
- **Cause.** vLLM copies the sinks in its first forward pass. The plugin traces only the load, so it patched and verified a parameter that
  nothing read any more.
- **Fix.** The plugin reports such parameters as unverified, so reload mode refuses the model. It knows five cases in vLLM 0.32, from the tester's
  reading and a search of the source: the sinks, the convolution and the indexer of GLM-5 Next, a router with a fused shared expert, and Fourier
  positions. Only the sinks were run on a real server.
- **Cost.** Those models need process mode.
- **Left.** A new case in a later vLLM is not detected. A trace of the forward pass was not built: it would have to cover compiled graphs.
- **Test.** `test_sinks_that_the_first_forward_pass_copies_are_unverified`.
