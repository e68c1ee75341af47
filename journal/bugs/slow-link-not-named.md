# A step that failed as too slow named no link

A model that reran the tests on 0.3.0 found it: `test_a_link_too_slow_for_the_step_is_named` failed 1 run of 44, with "slow or cut links: none found".

**Cause.** A port at 0.5% delays the loop's own reports by many seconds. So the coordinator never measures it: it takes the link for dead,
and for whole again as soon as an echo crosses. The error named the links that were bad at the one moment when it was written. The simulator
showed this in two of its first five runs.

**Fix.** A sender remembers when it cleared each link. An error names the links that are bad now, and then those that were in the last 30 s.

**Test.** `test_every_error_names_it` in `tests/simulation/test_crawling_port.py`. It held on ten seeds, and runs three.

**Cost.** An error may also name a link that was suspected for a moment. Routes are not affected.

The controllers [also heard that such a link was whole](crawling-link-told-whole.md).
