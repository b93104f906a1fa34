# The main job on the full fleet

[The runs on 500 machines](three-regions.md) left the largest gap of the system: a sparse update's last host took 8 to 36 times its limit, and half of the hosts took 2.2 to 2.7 times the limit of a dense one.

## The rehearsal: the questions

One machine has no round trips, no tunnel on each host's core, and no machines of uneven speed.

1. With the pacer switched off, how much of the gap remains, and where do the agents' CPU time and the waits go?
2. Why does throughput dip for 3-4 s after hosts activate?
3. What does each change gain by itself?

Three regions of 24 one-core hosts are the smallest fleet whose trees have two levels in each region.

## The full fleet: the questions

1. Does P4 hold with 1,000 hosts and 2,000 workers, and does every promise hold with faults at the peak?
2. How do old and new compare there, in three alternating runs, and beside these machines' limit?
