# A holder dies between a rollback's hold and its accept (no fix possible)

- **Found by:** a model-run tester, as a lead. Examined by reading, and not run.
- **Case:** A and B hold the upload, and B dies. A accepts the entry.
- **If C can store the version,** it copies it from A, whose accepted entry protects it, and the rollback commits.
- **If C cannot,** publishes and reads wait until B returns or is replaced. A and C see the same if B has accepted too, and the client has its answer, so they must not discard the entry. And C must not accept it, because in the other run only A would have the weights of a published version. Two of three origins have then failed.
