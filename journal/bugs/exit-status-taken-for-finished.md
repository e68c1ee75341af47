# A program that exited with 1 after a run counted as finished

Found by a model, by reading [an earlier fix](forked-child-reports-no-end.md).

**How it showed.** Every member called `sys.exit(1)` between two runs. The spare and a late replacement got `JobEnded`.

**Cause.** Python gives its exit handlers no status.

**Fix.** glibc's `on_exit` has it, and `client/exit_status.py` has that send it to the agent. The agent tells the controllers of any but 0, and they store that beside the run's end. Once no member lives, spares raise, and so do late replacements.

Wrapping `sys.exit` was not built, since it would miss `raise SystemExit` and `sys.exit(main())`.

**Cost.** One more message to the agent, and one more field in a launch's record. A spare now raises if any member fails after the last run. With another C library, or if the agent has restarted since the run, the status is not known.

**Test.** `test_a_program_that_exits_with_1_after_a_run_does_not_say_that_it_has_finished` in `tests/client/test_resting.py`. It read what a mock was told. It now runs real processes and reads what the spare and the replacement raise, since the status arrives after that word.
