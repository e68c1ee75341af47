"""The coordinator: one estimate of each link sets every step's speed, and the split over paths.

Once a round, each sending host reports a sample of its frames' delays, the bytes that came through
each link, and its steps' loads. The delays show where frames wait (`blame`), and the bytes how fast
those links are (`throughput`, `links`). Steps get fair speeds within those rates (`shares`), and
hear how full the links then are, so that their hosts can even them out.

With many hosts, reports go to `gatherers`, whose `reporters` turn them into tables (`digests`).
"""
