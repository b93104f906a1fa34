# A learner on a device

**Nothing here has run on a GPU.** The tests run the same code on CPU tensors. Device times are derived from memory traffic at 4 TB/s, not measured.

## Problem
A CUDA learner was blocked while every byte crossed to pageable host memory, after one device synchronization per tensor. Only about 1% of those bytes had changed.
The target is 50 ms for 15 GB.

## Design
The device keeps the last captured bytes, in the layout of the files, as windows of 512 MiB. For each window a capture does this, and then the call returns:

| Step | Bytes moved per byte | Derived for 15 GB |
|---|---|---|
| Copy the tensors into a new buffer, cast or quantized | 2 | 8 ms |
| Linear checksum: flip the sign bits, then one int8 matrix product | 3 | 11 ms |
| Compare with the old buffer in groups of 8 bytes, list the changed groups, gather both sides | About 3 | 11 ms |

The old buffer is then dropped, and the allocator reuses it for the next window. Splitting groups into words, and the copy to the host, happen when the encoder asks.

The copy holds what was captured, not what was committed, and knows nothing about the host. The encoder adds the changes to its base and compares the result with the device's checksum
of the new bytes. On a mismatch it reads the copy, which is still complete. So a failed publish, a rollback, an interrupted capture, a lost change and a damaged base on either side
are one case, and cost one transfer. A full read checks the copy against the sums from its capture, so damage to the new copy fails the publish.

## Options
| Option | Why not |
|---|---|
| One comparison and `nonzero` per tensor | One synchronization per tensor, of up to 100,000. Windows need 30 for 15 GB |
| A mask of 16-bit words | Four times the mask and its scan |
| No synchronization: keep the mask, overwrite the copy, list changes later | The old values are gone, so the host would have to gather them, and the mask takes an eighth of the model |
| BLAKE3 or XXH3 on the device (`experiments/triton_checksum`) | It needs Triton, so CI could not run it. The host's copy must be read for its proof anyway |
| The checksum in int64 elementwise operations | About 15 bytes of traffic per byte, against 3 |
| The checksum in the background | It would save 11 ms, but a fault between the copy and the checksum would be published |
| Keeping the copy from the first publish | That precedes the optimizer's state, so the learner's first step could run out of memory |

## Ranks
Each tensor has one uploading rank, and FSDP's shards reached it through the host and Gloo. Sending only each shard's changes would need a second protocol for a stale base.
Instead the ranks exchange whole shards in one all-to-all on their devices, and each owner then acts as a single learner. Both buffers are allocated before the ranks agree to start, so one
rank without memory sends all of them back to the host path. It is off by default: it uses the job's own communicator, NCCL reserves memory per pair of ranks, and it has run only on Gloo.

## Measured on the host
With the changes already fetched, a publish of 1.93 GB with 1% changed took 0.32-0.69 s until the commit, and 1.5-2.5 CPU-seconds, on 16 cores of a Xeon virtual machine at a load of about 30.
Of a typical 1.8 CPU-seconds, patching and hashing took 0.74, encoding and its proof 0.33, and preparing the changes, mostly in numpy, 0.48. That is about 0.9 CPU-seconds per GB, so 15 GB would need
0.85 s on 16 such cores (extrapolated): the host's work, not the device's, bounds the time to a commit. The next step would be to move the numpy part into the kernel.

On CPU tensors the capture is far slower than the host's kernel (2.5 s against 0.08 s for the same update), which is why only CUDA gets a copy by default.
