# A learner under TLS read its CA file for each new link

- **Found by** a model-run tester of histories.
- **Symptom.** After `os.chdir`, or after the file was removed, every publish timed out once the links were dialed again.
- **Cause.** Each TLS proxy process got the file's path.
- **Fix.** The publisher reads the file when it is created, and passes the content to each process in an anonymous file.
- **Test.** `test_publisher_reads_its_ca_file_only_at_the_start`.
