# Paths on which scouts pass and payloads do not

## The problem

TCP copes with networks that 0.7.0's datagrams did not: one port with a smaller MTU, a tunnel with no ICMP, a filter that drops bursts, and a gateway that masquerades.
In the first three, scouts of 48 bytes were echoed, so the channel never counted as silent, and the same long datagrams went again until the call failed.

## The size of datagrams

| Design | Why not |
|---|---|
| Each host states its own MTU | It misses tunnels and filters |
| After some losses, halve the size; try the old one later | A full queue also drops long datagrams and passes short ones. Each wrong guess, and each later try, costs payloads |
| **After some losses, ask with padded scouts** | Chosen. A wrong suspicion costs three volleys of about 45 KB, and changes nothing |

A loss counts only if the peer has been heard since the last one, so a cut or a pause starts no search. One burst that arrives, and is as long as the lost one, ends the suspicion.
The result belongs to one channel, since the host's other peers may take long datagrams. A message whose pieces are too long is cut anew under a new number, so that late receipts for its old pieces do no harm.
`pump/native/sizes.c` has the rules.

A limit on age stands behind that: a message with no piece through for 10 s ends its channel. The trial of this rule counted time alone, and so a host that woke from a pause broke its own channels. It now takes eight tries as well.

## Where replies go

| Design | Why not |
|---|---|
| Reply to the address and port that a datagram came from | The 64 source sockets would have to be read, and firewalls would have to admit replies to ephemeral ports |
| Put the sender's address in every head | Heads would grow from 48 to 56 bytes |
| **Put it in scouts, which have room** | Chosen. A loss always sends scouts, so a receiver learns the address after at most one timeout |

Peers send their own data to that address, so it has to be reachable in any case.
