# Adding a host dropped a certificate's other names

- **Found by:** a model-run tester, with `operator_added_host_drops_certificate_names.py`.
- **Symptom:** after `weightcast certificates DIRECTORY NEW_HOST`, clients rejected each server that restarted.
- **Cause:** the command never read the certificate that it replaced.
- **Fix:** it keeps that certificate's names. A refusal would have broken scripts that reuse a directory.
- **Cost:** removing a name needs the deletion of NAME.pem first.
- **Test:** `test_replaced_certificate_keeps_its_hosts_unless_it_was_deleted`.
