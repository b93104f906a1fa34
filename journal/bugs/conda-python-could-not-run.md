# Nothing ran on conda's Python

- **Found by** a model-run tester of the operator's tools.
- **Symptom.** On conda-forge's Python 3.11 to 3.14, learners and gateways ended with `AttributeError`, and no chunk was transferred.
- **Cause.** Those builds use old system headers, so they lack `os.memfd_create`, `fcntl.F_GET_SEALS` and `socket.TCP_NOTSENT_LOWAT`. The tester compared every attribute of the standard library that the source uses, and found no other.
- **Fix.** The C library's `memfd_create`, and Linux's values of the two constants.
- **Test.** `test_demo_runs_without_the_names_that_condas_python_omits`.
