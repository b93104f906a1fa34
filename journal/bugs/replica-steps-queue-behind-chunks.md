# A replica's steps wait behind an update's chunks (open)

- **Found by:** the 140 GB runs, with seconds at 82% and 49% of steady throughput, and a model-run fixer who tested their suspected cause.
- **Symptom:** on a simulated replica whose links a dense update fills, the worst second has 16-19% in 5 of 5 seeds. With fair queuing and nothing else changed, all keep 85%.
- **Cause:** CUBIC fills the queue of the slowest link, and each step between two hosts must pass that queue.
- **Real processes:** two replicas on 20 Mbit/s links fell to 55%. The machine was overloaded, and hosts without replicas fell to 50%, so these runs decide nothing. Its kernel has no fair queue.
- **Tried:** BBR instead of CUBIC, which aims at a short queue. In one run beside that one, the worst second had 24%.
- **Not fixed:** a rate limit needs the rate of a link that the host may share with others, and would cost P4's margin. Fair queuing at the bottleneck, or another network for the steps, avoids it.
- **Test:** `test_replica_keeps_its_throughput_while_an_update_fills_its_links`, an expected failure.
