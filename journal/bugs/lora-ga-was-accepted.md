# A LoRA-GA adapter was accepted

- **Found by** a model-run tester.
- **Symptom.** The fleet's logprobs differed from the learner's by 0.143 on average, and `audit` exited with 0.
- **Cause.** The list of plain initializations had those that leave the base unchanged when PEFT *loads* the adapter. LoRA-GA changes it when training starts.
- **Fix.** It is refused like PiSSA.
- **Test.** `test_an_adapter_that_no_engine_applies_does_not_become_the_head`.
