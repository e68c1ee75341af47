# With a short limit on silence, a host that is only busy is called silent

Models saw it on overloaded testbeds. The simulator shows it with 32 hosts and `silence_s=2`, if it charges agents for their time. With the default limit that call finishes.

**Cause.** The root falls behind what it is sent, and says that it was cut off.

**Fix.** Open. None was tried.

**Test.** `test_a_short_limit_on_silence_spares_hosts_that_are_only_busy`, which is expected to fail.
