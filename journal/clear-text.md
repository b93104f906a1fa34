# Clear text stays on loopback

**Problem.** TLS was off by default, and a packet capture showed the weights, the prompts and the API key
(`test_with_the_printed_variables_no_link_carries_a_secret_in_clear_text`). Every deployment example already turned it on,
so only a hand-started cluster was exposed, and nothing told its operator.

| Option | Result |
|---|---|
| A certificate derived from the fleet token | A model-run review measured 1.55 CPU-s per GiB against 0.22, and HTTP clients hold no token. Not built |
| Refuse only in listeners | It misses a server on loopback behind a proxy, and a learner that dials a mistyped address |
| Refuse in listeners and dialers | Chosen. The cost is one variable on every process of a cluster without TLS |

The check uses resolved addresses, because `0`, a host name and `::ffff:0.0.0.0` can all mean a wildcard or another interface.
A name that does not resolve is refused: an advertised name need only resolve on other machines. The options' callbacks check before
a server opens its data or starts an engine, and `open_listener` checks the address that it binds, which covers the Python API.

A local cluster in network namespaces allows clear text itself, since its links do not leave the machine.
