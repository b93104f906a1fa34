# An origin that nobody could dial was healthy

- **Found by:** a model-run tester, with `operator_undialable_origin_is_healthy.py`.
- **Symptom:** an origin with a wrong certificate or fleet token reported 200, so a rolling restart continued into an outage.
- **Cause:** its health depended only on connections that it dials to its peers, with the publish token.
- **Fix:** it is healthy only once it has dialed its own address, which verifies its certificate, and a majority has accepted its fleet token. A proof of that token in the existing handshake would have changed the protocol.
- **Cost:** one more handshake for each new connection to a peer. A single origin cannot detect a wrong token, and no origin detects that only its own CA file trusts its certificate.
- **Test:** `test_origin_with_a_wrong_certificate_or_fleet_token_is_unhealthy`.
