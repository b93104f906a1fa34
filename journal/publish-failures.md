# Failed publishes, ranks, and input that stopped origins

Figures are measured on a shared 32-vCPU VM at a load average of about 20.

## Replicas

A 1 KiB sample passed replicas that differed in 40% of their rows, and the owner of each tensor then
decided which rank's bytes were stored.

| Option | Result |
|---|---|
| Take every replica from the lowest rank | Consistent, but plain tensors that are really shards would be published as the model without an error |
| Hash every replicated byte (chosen) | 48 to 54 ms per GiB of replicas on each rank (5 runs, CPU tensors, 8 threads). Pure FSDP shards cost nothing. On an accelerator it is one more copy to the host, which is not measured |

## Ranks in step

Any exception inside a collective step is now shared, and the group stays usable. Arguments are
validated inside the first step, because rank 0 alone has real metadata. An exception between steps
cannot be shared, since the others may be in a point-to-point transfer or already done: that rank
destroys its Gloo group, which fails them at once. Each message also carries the index of the publish
call, so a rank that skipped a call cannot mix two training steps.

The first guess for the oldest torch was 2.5, which made `torch.distributed.tensor` public. The rank
tests pass on 2.5.0, with FSDP2's private import, and on 2.6.0. They use `AllgatherOptions` instead of
a `timeout` argument, and set gradients directly because neither release ran FSDP2 on a CPU.

## Dropped futures

A log line alone disappears if logging is disabled, and a learner then exits with status 0. So the
next call or `close` raises. The future gets its outcome after the publish lock is released, so that
callbacks may publish; the next call therefore joins the thread before it looks. Among ranks, one
retrieval is enough, since programs commonly check on rank 0.

## Epochs after a restore

A restored log granted a surviving publisher's epoch again. Neither was fenced, and both could use
round 0 of that epoch for one version. A random ID in the ballot does not help, since round 0 has no
prepare phase. Taking a new epoch on detecting the restore lets the older learner fence the newer.
The chosen lower bound, the time in milliseconds, keeps both the order and format 1. An append also
checks that a majority has its parent and its epoch.

A restore between two rounds still gave the origins a lost entry without its weights: they learned
the parent in `Prepare` and `Accept`, and the entry in `Commit`. The model check found it in 9 steps.

| Option | Verdict |
|---|---|
| Check the tails before each round | A restore can still come between the check and the round |
| Learn an entry whose upload is stored | The backup can have the upload but no vote. One origin could then learn it while the others choose another entry |
| Learn only the accepted entry; fetch others from peers | Chosen. Recovery spreads an accepted entry to every restored origin, so no other can be chosen. An origin that missed the accept phase needs two more round trips to its peers |

A proposer that sees a majority without its parent raises `HeadChangedError`, and the publisher reads the head again.

## Descriptors

Each mapped file held two descriptors, one of them inside `mmap.mmap`. Lowering the limit of 4,096
files would refuse stored versions. Dropping descriptors of small files only still fails with 4,096
shards. Instead a file keeps none once half of the limit is in use, so ordinary versions keep
`sendfile` and the codec processes. `trackfd=False` needs Python 3.13, hence `MAP_FIXED`.

## Replies

64 KiB of JSON floats are 144 KiB of MessagePack, so 256 entries exceeded a frame. Cutting a page by
its encoded size would read and decode 256 entries to send 56. The count is derived from the largest
entry instead. Two more replies could exceed a frame, and are now paged: a chain of 32 manifests with
4,096 long names, and a schema.

## The default archive limit

The limit was half of the free space and only grew, so three origins filled one disk.

| Option | Result |
|---|---|
| Origins compare boot ID and device | Exactly half, but blind to a network file system and to other clusters |
| Recompute the half continuously | Any program that fills the disk for a moment deletes audit history |
| The same, but never below the archive's peak (chosen) | k origins take k / (k + 1): 76% measured for three |
