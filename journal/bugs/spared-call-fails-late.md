# A call that was spared can still fail, after a minute (open)

**How it showed.** Of 288 simulated calls of two steps behind a port at 1 to 3%, two failed after 59 and 68 s.

**Cause.** The port slows near the end of the first step, which is set to finish, so the call is spared. In the second step TCP backs off at the full queue,
and one host gets nothing through for over 24 s. The step is then set to pass eight times its limit, which fails even a spared call.

**Not done.** Without that last limit the call would keep the promise's letter, but a job could crawl for hours with no error. Failing the first step sooner would fail calls that end in time.

**Test.** `test_a_call_that_slows_near_the_end_of_its_first_step_keeps_the_thirty_seconds` is expected to fail.
