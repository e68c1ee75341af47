# `explain` showed no gain for a dispatch

**Found by.** A model tester.

**How it showed.** Its summary said that the best blind sender would take 1.00 times as long. The table with the real gain was missing from the HTML page.

**Cause.** The blind senders are given Timeweave's own copying inside racks, and nothing said so.

**Fix.** The summary says so and gives the gain of that copying. The page has the table.

**Test.** `test_the_page_of_a_dispatch_shows_what_copying_inside_racks_gains`.
