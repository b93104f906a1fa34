# Redials for each adapter keep a restarted origin from recovering

**Found by** `benchmarks/limits/model_count.py`.

**Symptom.** Gateways had each served one request for each adapter, and the cluster was idle. One origin was killed and started again, with TLS. The other two kept serving.

| Adapters x gateways | The origin's CPU time | Until `/health` was 200 | Restart without gateways |
|---|---|---|---|
| 1,023 x 1 | 0.57 of two shared cores | Not in 97 s, with 3 adapters recovered | Not run |
| 100 x 12 | 0.45 of its own core, the rest unexplained | Not in 60 s; 26 s after the gateways stopped | 12 s |
| 100 x 12 | 0.76 of its own core | 47 s | 10 s |
| 100 x 24 | 0.80 of its own core | Not in 72 s; 20 s after the gateways stopped | 10 s |

**Cause,** from the source and the logs. A gateway has one connection for each adapter and origin, and keeps it for 17 minutes after a request. Each redials at least once a second,
and learns only after the TLS handshake that the origin has not opened the model. The origin accepts them all, and its own dials to its peers time out after 10 s behind them.
Hosts dial in the same way for each model: with 61 models on saturated cores, a restart took over two minutes.

**Fix.** The origin [paces its TLS handshakes](origin-handshake-collapse.md), so its own dials and its recovery run between them.
With 100 x 24, it was healthy after 46 s, against 15 s without gateways, in one run. Gateways still redial each second: a longer delay would also keep hosts from a restarted origin while the next one restarts.

**Test.** `test_burst_of_handshakes_is_spread_over_iterations_of_the_loop`.
