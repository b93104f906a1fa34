# A restarted origin never finishes its TLS handshakes

- **Found by:** a model-run tester of the limits, with `benchmarks/limits/origin_reconnection.py`.
- **Symptom:** after a restart with 10,000 clients, an origin stayed at about 2,500 connections and used its whole core, in two of two runs. `/health` did not answer. With a quarter of the clients it recovered after 32 and 53 s.
  A killed planner stalled likewise for 55 s with 4,000 light hosts.
- **Cause:** `accept_connections` and `Server.route_socket` start every handshake in the order of arrival, without a bound, even if the client has left. A client gives up after 10 s and dials again within 1 s.
  Once the queue is longer than 10 s, the origin works only for clients that have given up.
- **Depends on:** the cost of a handshake. Those runs used P-384, at 2.5 ms. The origin recovered with 6,000 such clients, with 19,000 that used X25519, and with 10,000 without TLS.
- **Open:** bound the handshakes in progress, close the other sockets at once, and let the delay between dials grow after a timeout. No small test forces it.
