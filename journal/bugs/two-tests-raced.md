# Two tests failed on a busy machine

- **Found by:** a full CI run at a load average of about 70.
- **`test_memory_does_not_grow_with_the_model_its_chain_or_its_readers`** read a chain from the first origin as soon as `publish` had returned. That origin stored the pack after the majority. The test now waits for the pack; its memory bound is unchanged.
- **`test_changed_records_do_not_pass`** assumed at most 512 tokens in an event, but a gateway does not divide a worker's message. Without its first event, the stream then had no token, and the audit rejected it with another message. The test now repeats the request until the stream has three events with a choice; its assertions are unchanged.
