# A benchmark's test failed when its scripted hosts stalled

Found by CI. It refused a full run with "step 0 delivered wrong bytes".

**Cause.** The real agent rightly went round silent hosts by relays. The scripted ones read a frame's lanes as its payload, and crashed on a
relayed datagram.

**Fix.** They pass both on. The check of every byte is unchanged.

**Test.** `test_the_scripted_hosts_pass_on_what_goes_round_them_while_they_stall` in `tests/bench/test_one_agent.py`. Stalls of 0.5 to 5 s
failed all four runs before, and none after.
