# Across two sites, a first step takes three to four times the bound

A model [measured it](../final-figures.md) on real sockets. Simulated with a round trip of 24 ms, it takes 3.18.

**Cause.** Connections start with small windows, and every step pays some round trips besides.

**Fix.** Open. None was tried.

**Test.** `test_a_first_step_across_two_sites_takes_at_most_twice_the_bound`, which is expected to fail. No target is stated for a first step, so it allows twice the bound, as the median has at 20 ms.
