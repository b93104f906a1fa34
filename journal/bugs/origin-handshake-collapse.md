# A restarted origin never finishes its TLS handshakes

- **Found by:** a model-run tester of the limits, with `benchmarks/limits/origin_reconnection.py`.
- **Symptom:** after a restart with 10,000 clients, an origin stayed at about 2,500 connections and used its whole core, in two of two runs. `/health` did not answer. With a quarter of the clients it recovered after 32 and 53 s.
  A killed planner stalled likewise for 55 s with 4,000 light hosts.
- **Cause:** `accept_connections` and `Server.route_socket` start every handshake in the order of arrival, without a bound, even if the client has left. A client gives up after 10 s and dials again within 1 s.
  Once the queue is longer than 10 s, the origin works only for clients that have given up.
- **Depends on:** the cost of a handshake. Those runs used P-384, at 2.5 ms. The origin recovered with 6,000 such clients, with 19,000 that used X25519, and with 10,000 without TLS.
- **Fix:** `HandshakeQueue` starts one batch of TLS handshakes in each iteration of the loop: 8, or more if other work makes the iterations long. While a socket has waited for 2 s, the newest go first.
  A socket whose dialer has left gets no handshake. Origins, planners and agents share this code.
- **Measured,** one run each with 10,000 P-384 clients on two cores: before, no client had connected after 62 s, `/health` never answered, and 2,500 clients did not recover in 94 s either.
  After, `/health` was 200 in every sample from the second on, and 4,283 clients had connected after 91 s. The clients used both of their cores throughout, so the script still exits with 1 on three cores.
- **Tried:** always the newest first. With 240 handshakes in progress at all times, which the origin carries in order within a second, a request for `/health` timed out.
  A longer delay after a dial's timeout was not tried: it would slow the recovery from each pause and partition.
- **Cost:** one more iteration of the loop for each TLS connection.
- **Test:** `tests/transport/test_handshake_queue.py`.
