# The chunk checksum on a GPU

## Problem
Format 2 commits to XXH3-128 (default secret, seed 0) of each chunk. A learner and a serving process will compute it in GPU memory, and a
released format cannot change, so a Triton kernel had to reproduce it first. The doubt: XXH3 is no tree hash, and a 16 MiB chunk is a chain of
16,384 dependent steps.

## Design
`experiments/triton_checksum/` follows the xxHash specification (`doc/xxhash_spec.md` in Cyan4973/xxHash).

- What a 1 KiB block adds to the 8 accumulators does not depend on them. One kernel computes these 64 bytes for all blocks in parallel.
- A second kernel, with one warp per chunk, adds and scrambles them in order, and handles the last block and the final merge.
- Inputs of 240 bytes or less use other algorithms. Only a file's last chunk can be that short; the host hashes it.

The kernels move 1.125 bytes per input byte (the input, and the sums written and read); a copy moves 2.

## Results
`check_checksums.py` compares with the `xxhash` package at lengths around every boundary of the algorithm, with random, 0x00 and 0xff content,
at two alignments. In Triton 3.6.0's interpreter all 354 buffers (up to 512 KiB + 241 bytes) are equal, and so was one of 17 MiB + 1,001
bytes in 16 MiB chunks. That interpreter fails with NumPy 2.4 on a loop bound that is not a constant.

Both kernels compile for sm_90, but **they have not run on a GPU**, because none was available. There is no throughput figure,
`measure_throughput.py` has never run, offsets above 2 GiB are untested, and the defaults of `blocks_per_program` and `unroll_factor` are guesses.

## What the checksum does not give
Its strength against small changes is not 128 bits. Within a block, a lane contributes the sum of its words and the sum of the 32 x 32-bit
products of each keyed word's halves. A change within one word always alters the first sum. Opposite changes in two words of one lane, such as
+1 and -1 in two bf16 weights 64 bytes apart, cancel in it, and cancel in the second too if the words' other halves are equal after keying:
a probability of about 2^-32 for uniform data (derived, not measured). Every changed block of the chunk must cancel like this for damage to
pass, so it suffices for accidents. `show_collision.py` constructs such a pair, so bytes from a peer need BLAKE3.

## Left open
Run `check_checksums.py` and `measure_throughput.py` on a GPU.

The kernels take a contiguous file. An engine holds separate tensors, whose offsets in the file are not multiples of a block. It must gather
them into a staging buffer, at the cost of a device copy, or `sum_blocks` must take a table of segments and unaligned loads.
