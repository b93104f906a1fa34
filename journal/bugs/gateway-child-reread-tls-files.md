# A gateway's new process read the TLS files again

- **Found by** a model-run tester's lead, which a model-run fixer reproduced.
- **Symptom.** While the key file did not match the certificate, as in a renewal, each replacement of a gateway's process exited with status 1.
- **Cause.** A child got only the paths, although the files are documented as read at the start.
- **Fix.** The gateway copies them to anonymous files when it starts, and its children inherit those.
- **Cost.** Three descriptors per process.
- **Test.** `test_new_gateway_process_uses_the_files_that_the_gateway_started_with`.
