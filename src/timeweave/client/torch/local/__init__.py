"""Calls of a process group inside one host, which its ranks serve from memory that they share.

Each call has a *meeting*. A rank puts its input in its own slot, and then *arrives*.

1. The call has committed once every rank has arrived. Every input is then in memory that outlives
   any rank, so each can work out its own result, and none is left to fail.
2. Until then any rank may *close* the meeting, and does so if it has waited for long, or cannot
   make this call here. Arrivals and closing change one word, so no meeting has both outcomes.
3. If a meeting is closed, or its ranks' calls differ, every rank makes the call through the agent.
   So the agent alone ever fails a call, with the same errors and deadlines as in any group.
4. A rank comes to a meeting only once its last call has succeeded, so nobody is two meetings ahead,
   however long another is paused. Meetings alternate between two sets of slots.
"""
