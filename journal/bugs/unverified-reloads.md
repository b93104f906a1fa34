# Reloads that could not be verified were served

- **Found by:** the manual, which listed it as a limit.
- **Symptom:** on SGLang only normalization weights were compared after a reload, and unmatched names in one layer were assumed to be a renaming. On vLLM, repacked and quantized parameters were only named in a warning. A reload that kept old values would have been served under the new version.
- **Cause:** the server's copy is no plain copy of the published bytes (vLLM), or only a digest of each sharded and fused tensor is readable (SGLang).
- **Fix:** reload mode refuses such a server by default, and names the tensors. Process mode needs no such proof, since a process only ever reads one version. Unmatched names now fail the load. Considered: rebuilding SGLang's shards and fusions to compare digests. Its packages need CUDA, so that could only have been tested against our own mock. **Still open:** with `--allow-unverified-reload` the risk is as before, and state that a model derives in a forward pass is never seen.
- **Cost:** such deployments need process mode or the option.
- **Test:** `test_reload_that_cannot_be_verified_is_refused_by_default`, `test_missing_and_unused_tensors_are_named`, and on real vLLM `test_parameters_that_vllm_repacks_are_named_and_reloaded`.
