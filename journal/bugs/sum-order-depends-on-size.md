# A sum's size chose its order, so DDP's buckets changed a `Job`'s bits

**Found by** a tester, which is a model, on real processes with two ranks a host. The manual's DDP program with 1.3 MiB of weights stopped with a false `StateError`. With gradient accumulation, a kill gave other bits.

**Cause.** A `Job` summed 512 KiB or more host by host, and less in rank order. DDP lays its buckets out anew after its first step, and so after each resume. One gradient was therefore in a large sum in one try, and in a small sum in the next.

**Fix.** A sum's size chooses its route, and never its order. A small ordered sum already brings every term to one rank, which now adds them host by host. So do a short `combine`, and the sums of ranks that have all moved to one host. `SumOrder` is the only way to name an order.

**Rejected.** Sending small sums by the large sums' route gives the same bits, in a further step: 12.5 ms for 4 bytes, where this takes 4.0.

**Cost.** No further step or byte. On two hosts of two ranks, a trial of this change took 4.0 ms for 4 bytes, against 3.9, and 8.4 ms for 64 KiB, against 8.0. A `Job`'s small sums have other bits than in 0.7.0.

**Tests.** Both in `tests/torch_backend/test_same_bits.py`.
