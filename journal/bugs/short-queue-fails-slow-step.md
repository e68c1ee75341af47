# Behind a slow port with a queue of 16 KiB, a step fails late or inside its limit

A model [saw it once](cut-hidden-by-crawling-step.md), in simulation. At 4.5%, 1 of 93 further stories failed late, after 58 s. At 7%, a step that needs 57 s of its 80 failed on 5 of 13 courses.

**Causes.** In the late error, the full queue lost eight large probes in a row, which was taken for a link that loses large packets. At 7%, so much is lost that the steps that were
spared took 95 to 111 s, so the others' forecasts were right.

**Fix, in part.** After three large probes in vain, a host sends as many bytes in small packets too. The losses count only once two of those have returned whole, or if there is no queue.
That costs a further packet's bytes for each such probe, and behind a queue that is always full a real loss of large packets shows later.

**Open.** The steps at 7%. And with the root behind such a port, its hosts can seem to pause in turn: 1 of 300 slowings failed after 34 s.

**Tests.** `test_lost_large_probes_show_a_cut_only_if_the_queue_has_room_for_their_bytes`, and `test_a_step_behind_a_slow_port_with_a_short_queue_fails_neither_late_nor_inside_its_limit`, which is expected to fail.

[One deadline](../one-deadline.md) has closed the late error. A step at 7% still takes over 80 s where the port's rate implies 57 s.
