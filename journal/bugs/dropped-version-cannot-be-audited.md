# Outputs of a dropped version cannot be audited (open)

- **Found by:** a model-run reader of the manual.
- **Why no fix is possible:** an audit recomputes an output from its version's weights. Versions can be incompressible, so a bounded archive cannot keep all of them while publishing continues. Keeping only those with outputs does not help, because every served version has some. A signature by the worker would prove who labelled an output, not which weights computed it. No code was tried.
- **What works:** `audit` exits with 3 and does not pass such a record. A limit that covers the run keeps every version.
- **Test:** `test_output_of_any_published_version_can_be_audited`, as an expected failure.
