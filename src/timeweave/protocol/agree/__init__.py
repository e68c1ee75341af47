"""How a group's hosts agree that a step commits or fails, and on the version that runs it.

The rules, which the modules refer to by number:

1. A host **votes** once it holds its whole result, and has told its clients so. One that has ended
   without voting never votes.
2. A step is **committed** once someone has every host's vote, all for the same call and version.
3. A host that knows this tells its clients, and then **confirms**.
4. A call **returns** once the hosts that have not confirmed are too few to reform by themselves.
   So every reform hears of each step from which a rank has returned. If every vote says that its
   host will never reform, nobody confirms: a resumption, which hears every rank, is all that can
   follow.
5. The **root**, the agent of the first host, alone ends the group with a verdict for all. A verdict
   is *certain* if no further step can have committed, and all may return from the last that did.
6. A version replaces another only at a commit that the root made alone. Nobody returns from that
   step without the root's orders, which name the new version. While some host has not called, the
   root instead *closes* the table: no host begins or votes, and only the root can commit that step.
   Once all have answered, the versions change and the hosts begin again. A vote prevents that,
   unless its host only sends, so that no receiver can be whole before it has voted anew.
7. Only the root can tell that a call with counts has *outgrown* its version, and is a fallback. So
   a host whose own part has does not share its vote, and the root's orders label the step for all.

Votes and confirmations normally go to the root, which passes on what it learns. That takes five
flights: data, vote, commit, confirmation, return. A short step of a small group takes a *shortcut*.
Each host also sends its vote to the **witnesses**, the fewest first hosts that satisfy rule 4, and
they send their confirmations to all: three flights. Where nobody confirms, votes go to all: two.
No other host has all the votes unless the root *shares* its own. A root that has shared its vote
may not be the first to know of a commit, so its verdict is certain only once some host has ended
without voting.

The root soon reminds the hosts whose word it lacks. Whatever else is lost, a member that waits
repeats its whole state to the root, and is answered with the root's. Where switches hash, a lost
frame or message makes a small group *wary* for a while: the root and each member then send all
their words to each other by several ways at once, beside any shortcut.

A member whose step runs in the C of `short` says `Called` in place of its state.
"""
