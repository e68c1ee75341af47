# A rank that had been killed, or had aborted, was said to have stopped reading

Found by a tester, a model that had written none of the code. The others were told that it "has stopped reading from its agent". With the agent paused during
an abort, that was 7 runs of 8. It also counted as a fault and not as an exit, which fails messages that do not need that rank.

**Cause.** When an answer could not be sent, the agent closed the connection at once, whatever the reason. It never read the abort, or the end of the connection.

**The same mistake elsewhere.** If a client closes with answers unread, Linux reports a reset ahead of the packets that it had sent. The agent took that for the
end, and so lost an abort's reason, or a rank's word that it had finished.

**Fix.** In both cases the agent reads on to the end. Only a client whose socket is full has stopped reading. All 8 runs then gave the abort's reason.

**A failed try.** Leaving the rest to the event loop passed under asyncio's own. uvloop stops polling a socket that reports an error, so a killed rank's
connection stayed open, which `test_a_death_is_reported_soon_while_the_group_resumes` caught.

**Cost.** None.

**Test.** `tests/agent/test_last_messages.py`.
