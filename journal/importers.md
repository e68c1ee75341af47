# Reading Ethernet and cloud descriptions

`import` read only InfiniBand's and Slurm's files, so a lab on Ethernet or in a cloud had to write its topology by hand.

## The DOT parser

A plan of 4,000 hosts and 8,000 cables, parsed once on one core:

| Library | Time | Remark |
|---|---|---|
| pydot 4.0.1 | 15.8 s | Pure Python. It leaves defaults and `a -- {b c}` to the caller |
| pygraphviz 2.0.4 | 0.13 s | Graphviz's own parser, which its wheel of 7 MB carries |

pygraphviz won. It has three traps. A `strict` graph merges parallel cables in silence, so that word is taken off. Only the first of several graphs is read, so
several are refused. The line of a syntax error goes to standard error and not into the exception.

## Which device is a host

SONiC's list of links does not say, nor does a plan without `function`. One cable to a device proves nothing, since hosts have up to eight. The first idea for LLDP
was its capabilities, but a real lldpd 1.0.16 on a Linux leaf announced `Station`, and a host that runs containers announces `Bridge`. The names of the ports
are the only evidence in all three formats. They are used with a note, `--hosts` overrides them, and a device that they leave in doubt is an error.

## LLDP

The samples come from real lldpd processes in three network namespaces. They showed that `-f json` drops the list round a single entry and turns names into keys,
and that a port's id is its MAC address by default, with the name in its description. So the two ends of a cable cannot be matched by port, and the end that lists more
cables to the other stands for both. LLDP's medium is not taken as a rate: it is a name from a fixed table, and a veth pair came out as `10GbaseT`.

## Files as people save them

Of 65 altered copies of a list of links, four were misread in silence: a device spelt once in capitals, with a full stop, or in another Unicode form became a
second switch. Names that differ only so are now refused. A spreadsheet's `1.00E+05` was refused and is now read, while `100.000` stays refused as ambiguous.

Not done: no file from a real EC2 account, Kubernetes cluster or SONiC lab was tried. The keys were checked against EC2's API reference, Topograph's reference of
node labels, and sonic-mgmt's own sample.
