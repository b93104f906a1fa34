# `fetch --overwrite` widened access to a file with an ACL

- **Found by:** a model-run tester of operations, from reading the code.
- **Symptom:** the replacement lost the old file's ACL, whose mask then became the group's permission. It also inherited a directory's default ACL that the old file lacked.
- **Cause:** only the mode was compared.
- **Fix:** the replacement gets the old file's POSIX ACL, or none, before the modes are intersected. If its group differs too, only its owner has access.
- **Cost:** none.
- **Tests:** `test_overwrite_keeps_the_acl_of_the_replaced_file`.
