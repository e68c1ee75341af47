/* The seam between the transport of datagrams, which does no I/O, and whatever carries them: sockets,
 * a simulator, or a test.
 *
 * The transport cuts frames into *pieces*, one to a datagram. A *unit* is a burst of pieces that leave
 * by one *way*, which is a lane and a source port. Each unit gets a *receipt*. A carrier may lose,
 * repeat, reorder or damage any datagram, so it may drop one that finds a socket full.
 */
#pragma once

#include "internal.h"

#include <sys/uio.h>

enum { MOST_BURST = 64, MOST_BURST_PARTS = 2 * MOST_BURST + 1 };
enum { PIECE = 1, RECEIPT, SCOUT, ECHO }; /* a scout is a `Head` and any padding, and its echo is a `Receipt` */

typedef struct {
    uint8_t lane[LANE_BYTES]; /* only its addresses and its destination's port matter */
    uint8_t port;             /* which of this host's source ports, below `Spraying.ports` */
} Way;

/* What every datagram begins with. */
typedef struct {
    uint64_t ticket;  /* the carrier's own, to admit it by */
    uint32_t check;   /* of what follows in its head or receipt, by the cluster's secret */
    uint32_t stamp;   /* when the piece or the scout left, in STAMP_S of its sender's clock */
    uint64_t channel; /* drawn by the host that opened it. The lowest bit is set on the way back to that host */
    uint32_t message;
    uint8_t kind;
    uint8_t port, end; /* the way of the piece or the scout: its source port, and which of its channel's lanes */
    uint8_t count;     /* of the unit's pieces; 0 in all but its last */
} Label;

typedef struct {
    Label label;
    uint32_t length : 24; /* of its message, or of a scout's padding */
    uint32_t speed : 7;   /* of its sender's links, as a logarithm */
    uint32_t is_free : 1; /* its sender hears nothing, so the reply may take any source port */
    union {
        struct { uint16_t piece, piece_bytes; };
        uint32_t address; /* a scout's: its sender's own, which a gateway on the way may rewrite in IP's header */
    };
    uint16_t behind;         /* its sender has no message open that is older by more */
    uint16_t flow, progress; /* which step it is of, and how far its sender has got in that */
    uint16_t home;           /* `Spraying.home` of its sender */
} Head;
static_assert(sizeof(Head) == 48, "it has no padding, which would go unchecked");

typedef struct {
    Label label;
    uint64_t got; /* a bit for each piece of the message, from `first` on */
    double arrived_s;
    float held_s; /* from then until this left */
    uint16_t first, verdict;
    uint16_t flow, pace; /* with `progress`, the `Front` at its receiver; 0 if there is none for its head's step */
    float progress;
} Receipt;
static_assert(sizeof(Receipt) == 64, "likewise");

/* Datagrams that one system call can send. All but the last have `datagram_bytes`. */
typedef struct {
    Way way;
    int count;
    bool is_single; /* each must be handed to the kernel by itself */
    size_t datagram_bytes, bytes;
    union { Label label; Head head; Receipt receipt; }; /* of the first */
    Buffer *body, *rest;                                /* the message that its pieces are of, or NULL */
    Run *run;                                           /* in whose buffers they lie, or NULL */
} Burst;

/* With the lock held. */
bool spray_is_ready(const Pump *pump);                /* whether `spray_take` may have something: a job for a thread */
int spray_take(Pump *pump, Burst *bursts, int most);  /* they count as sent now, so take few at a time */
void spray_sent(Pump *pump, Burst *bursts, int count); /* must follow, sent or not: their bytes are kept until then */

/* Without the lock, from any number of threads. */

/* Fills `parts` with the burst's datagrams end to end, and returns how many it has used. `heads` is room for their heads. */
int burst_parts(const Pump *pump, const Burst *burst, Head heads[MOST_BURST], struct iovec parts[MOST_BURST_PARTS]);

/* Takes datagrams that lie end to end, of which all but the last have `datagram_bytes`. It checks them.
 *
 * `back` is the lane by which their sender is reached: from the address that they came to, to the
 * address that they came from. It must work from any source port. A head's `home`, unless that is 0,
 * gives its port. It is not read for receipts and echoes.
 */
void spray_receive(Pump *pump, const uint8_t *back, const uint8_t *bytes, size_t length, size_t datagram_bytes,
                   double arrived_s);
