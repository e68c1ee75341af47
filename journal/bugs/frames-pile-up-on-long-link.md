# On a long link, busy hosts let frames pile up

A model reported it, and [the manual](../../docs/long-links.md) mentions it.

**Tried.** On two simulated sites, steps went from 1.4 to 4.7 times the bound as agents were charged more for their time. But a busy host is slower anyway, and nothing there says how much of that is needless.

**No test,** for want of a limit that a right sender would meet.
