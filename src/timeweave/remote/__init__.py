"""How agents, clients and commands reach the controllers."""
