"""Enters a launch as `run` does, for tests of admission that drive a group themselves."""

from msgspec.structs import replace

from timeweave.client.group import Group, connect
from timeweave.client.session.joining import Joiner


def join_launch(*arguments, admit, **keywords):
    """`connect`, but with `admit` the process may enter a launch that has begun."""

    def join(identity, request):
        return Group(identity, request, Joiner(identity).join(replace(request, admit=admit)))

    return connect(*arguments, _join=join, **keywords)
