"""Plans and runs collectives on clusters with uneven links."""
