"""The processes behind a PyTorch `Job`. Nothing here imports PyTorch.

The process that calls `Job()` becomes the *supervisor*. It is the launch's member, and runs a
`Loop` whose state is bytes. The program goes on in a *worker*, which is a fork.

1. A worker lives for one generation. It knows only what the program builds, and one *image* of the
   named state.
2. The worker writes each new image to shared memory, and goes on while the supervisor commits it.
3. A generation goes on from the floor, so its first steps have been made before. They must lead to
   the same image again: see `check`.
4. A *trial* makes that check with no failure, if the program asks for one. Other workers make the
   step first, and are dead before the real worker begins it.
5. The program's code runs only on the job's present state. So the supervisor never returns to it,
   a signal waits for the state, and a worker that has been frozen for too long does not wake.
"""
