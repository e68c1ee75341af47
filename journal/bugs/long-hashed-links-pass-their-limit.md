# Steps on long hashed links pass their test's limit

One case of `test_healthy_long_links_are_filled_and_not_rated_slow` went from 1.308 to 1.462 times the bound with the one deadline. Its limit is 1.45. It is open.

**Cause.** Not found. The deadline changed the size of some datagrams, and so the simulation's course. Twelve seeds show no clear change beyond that:

| Code | Least | Mean | Most |
|---|---|---|---|
| 0.6.0 | 1.02 | 1.30 | 1.444 |
| With the one deadline | 1.03 | 1.33 | 1.462 |

So 0.6.0 was already within 0.01 of the limit on three seeds. The spread is the bug: senders tell a hash's links apart only by losses.

**Not done.** Another seed or a higher limit would hide it. The case keeps both, and is expected to fail.
