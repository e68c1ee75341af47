# Behind a slow port with a queue of 16 KiB, a step fails late or inside its limit

A model [saw it once](cut-hidden-by-crawling-step.md), in simulation. At 4.5%, 1 of 93 further stories failed late, after 58 s. At 7%, a step that needs 57 s of its 80 failed on 5 of 13 courses.

**Cause.** One connection gets no data through for 24 s, which is taken for a cut. These runs were not traced further.

**Fix.** Open. None was tried.

**Test.** `test_a_step_behind_a_slow_port_with_a_short_queue_fails_neither_late_nor_inside_its_limit`, which is expected to fail.
