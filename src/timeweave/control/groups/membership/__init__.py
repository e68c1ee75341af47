"""Who is in each generation of a group. `rendezvous.py` is the way in."""
