/* The fault-free path of a short step. ../__init__.py says when it runs.
 *
 * Python owns all of this memory but for `Tables`, and only the agent's own thread uses it.
 * ../library.py mirrors the structures, and tests/protocol/test_short_layouts.py asserts that.
 */
#pragma once

#include <stdbool.h>

#include "../../../pump/native/pump.h"

enum { MAX_RANKS = 64, KEPT_STEPS = 16, TIMED_STEPS = 16, BUCKETS = 32, TURNS = 3 };
enum { MAX_EVENTS = 256, QUEUE_BYTES = 8192, MESSAGE_BYTES = 512, MAC_BYTES = 16 };
enum { WAITING, RUNNING, HELD, CONFIRMED };
enum { VOTE, CONFIRMATION, CALLED, LOSS, WORDS }; /* that a host says of a step; or that it has lost one */
enum { NOTHING, GO_AHEAD, COMMIT };         /* `Awaited`, in agree/messages.py */

/* A message between a client and its agent, with a gap for its buffers or its step. */
typedef struct {
    const uint8_t *head, *tail;
    int64_t head_bytes, tail_bytes;
} Form;

/* Any of the three words, as in agree/messages.py. Each has some of these fields. */
typedef struct {
    uint64_t group, source, step, tag, balance, table_ready, waited_us, last_rank;
    uint64_t shared, can_reform, wary, arrival[5], size, awaits, asks;
    double arrived_s;
} Vote;

enum { NO_REMINDER, COPIED, LACKING };
typedef struct {
    uint64_t group, serial, committed, reminder;
    bool witnessed, go_ahead, outgrown, wants_copies;
    bool is_plain; /* it has nothing but these */
} Orders;

/* What exchange/native/all_to_all.c needs to make a step's tables from its counts. */
typedef struct {
    const void *layout, *firsts, *weights, *sends, *receives;
    int64_t rows, segments; /* at most */
    const int32_t *numbers; /* in the net, for each path of the slice; or -1 */
    int64_t number_count;
} Recipe;

typedef struct {
    Form call, held;
    uint64_t tag; /* of its votes */
    int64_t unit, leads;
    /* Of each rank's input and output. With counts, of all the inputs and all the outputs. */
    int64_t least_bytes[2], most_bytes[2];
    Net *net;
    const Start *start;
    const Route *route; /* these four replace the start's */
    double lead, speed, ratio;
    int64_t size;       /* for which that is the speed, if it is paced and has counts; or 0 */
    int64_t is_paced;   /* it sends only so much before the root's go-ahead */
    int64_t announces;  /* the root is told of the call */
    int64_t lazy_flags; /* for all steps but the sampled ones */
    double planned_s, usual_s;
    const Recipe *recipe; /* with counts; or else the next five */
    Program *program;
    const uint8_t *skips;
    const Row *rows;
    int64_t sends, sent_bytes;
    struct { /* of the steps since Python last counted them */
        int64_t steps, sent_bytes, resends, load_bytes, buckets[BUCKETS];
        double took_s;
        Progress packed; /* its last six fields */
    } totals;
} Shape;

typedef struct {
    int64_t number, shape;
    double first_called_s, called_s, held_s, committed_s; /* 0 until then */
    int64_t size, load_bytes, sent_bytes, resends, sends;
    uint64_t balance;
    double go_s;           /* when it had the go-ahead */
    int64_t is_awaited;    /* some host needs to be told of that */
    int64_t is_released;   /* the root's orders let its calls return */
    int64_t counts[WORDS]; /* of the hosts that have said each; only witnesses' confirmations count */
    uint8_t *said;         /* by host, with a bit for each word */
    Vote *votes;           /* by host; or what it has called */
    Logged *log;
    int32_t *lengths;
} Step;

typedef struct {
    uint64_t number;
    int64_t address, length;
} Mapped;

/* One client. Its queue has each open call's `Queued`, followed by the packet. */
typedef struct {
    int64_t descriptor, rank_id, rank_count;
    const int64_t *ranks; /* their places among the host's */
    const Mapped *segments;
    int64_t segment_count, queued_bytes;
    uint8_t *queue;
    double waited_s;  /* in all the steps since Python last logged that */
    uint64_t away[3]; /* the last three fields of its `Arrival` at the lease's first step */
} Caller;

typedef struct {
    double called_s;
    int64_t bytes;
} Queued;

typedef struct {
    const void *packed; /* by the world */
    int64_t count;
} Targets;

typedef struct Tables Tables;

/* A step that spans a multiple of the host's sample_gap_s, as the root saw it. */
typedef struct {
    int64_t shape;
    double previous_s, committed_s, *called_s, *away_s;
} Timed;

typedef struct {
    int64_t hosts, witnesses, ranks, first_rank, all_ranks;
    Vote vote; /* the fields that every step shares */
    Targets votes_to, confirmations_to; /* the root, and the hosts of any shortcut */
    Targets root_by;                    /* a member's first way to the root */
    Targets members, confirmers;        /* the root's first ways to all, and to the witnesses */
    const Targets (*spares)[TURNS];     /* by host: some other ways, which take turns */
    uint8_t *turns;                     /* and whose turn is next */
    Form decided, committed, saving[3]; /* the last has gaps for a `Saving` too */
    Caller *callers;
    Shape **shapes;
    int64_t caller_count, shape_count;
    int64_t calm_losses;   /* the hosts that may lose a word in one step, with no link taken for dead */
    int64_t most_sends;    /* for which the steps' logs have room */
    double patience_s;     /* for which a step may wait, beyond its usual time */
    double repeat_s;       /* after which a host that waits first says its words again */
    double wary_for_s;     /* after a loss; 0 in a group that is too large for copies */
    double lent_s;
    double renew_s, age_s; /* when a quiet host gives it back; and how much later a busy one does */
    double most_away_s;    /* in other groups, from which a vote must tell of that */
    double excused_s;      /* the host's `spent_s`, when its callers' `away` was true; or -1 */
    int64_t queues;        /* whether it takes a call behind an open one */
    int64_t *counts;       /* of the open step, as they were when it began */

    int64_t first, number, stage;
    uint64_t orders;     /* the newest serial that it has sent or obeyed */
    double wary_s;       /* until when the root and its members speak by all ways */
    double moved_s;      /* when this host last had something new to say */
    double *answered_s;  /* when the root last answered each host */
    Vote last_vote;
    double again_s;      /* when it next says its words again */
    double gap_s;        /* and how long it will then have waited */
    double due_s;        /* when Python takes the open step back */
    double returned_s;   /* the last step */
    double spent_s;      /* the host's, at that time */
    int64_t leads;       /* the last step's call has another */
    double call_began_s; /* of that call; 0 if it began in Python */
    Run *run;
    int64_t serial;
    Tables *tables;
    int64_t is_wanted, has_lost_frames;
    int64_t gone; /* a caller that could not be told; or -1 */
    /* The latest step for each count of trailing zeros, as telemetry/recent.py keeps them. */
    Step steps[KEPT_STEPS];
    int64_t sample_count; /* since Python last read them */
    Timed samples[TIMED_STEPS];
} Lease;

/* All of one agent's leases, and what they need from outside. */
typedef struct {
    double (*now)(void);
    int (*tell)(int descriptor, const uint8_t *bytes, int length); /* 0 if the client is gone */
    void (*post)(const void *targets, int count, const uint8_t *bytes, int length);
    __typeof__(pump_start) *start;
    __typeof__(pump_stop) *stop;
    __typeof__(pump_pace) *pace;
    __typeof__(pump_progress) *progress;
    __typeof__(pump_unanswered) *unanswered;
    __typeof__(pump_resend) *resend;
    __typeof__(pump_events) *events;
    __typeof__(pump_program) *program;
    __typeof__(pump_program_free) *program_free;
    int64_t (*check_counts)(const int64_t *, const int64_t *, int64_t, int64_t, int64_t, const void *, uint64_t *);
    int (*all_to_all)(const void *, const void *, const int64_t *, const uint8_t *, const void *, const void *,
                      Row *, Segment *, int32_t *, int64_t *);
    Pump *pump;
    const uint8_t *key;
    const double *buckets_s;
    int64_t key_bytes, bucket_count, sampled_steps, unconfirmed_bytes;
    double sample_gap_s;
    Lease **leases;
    int64_t lease_count;

    int64_t is_wanted;  /* some lease is */
    int64_t open_steps; /* that have begun, and have not returned */
    double active_s;    /* when one last began, became whole or returned */
    double spent_s;     /* by all of the host's steps so far, Python's too */
    int64_t serials, event_count;
    Event kept_events[MAX_EVENTS]; /* the pump's, for Python */
} Host;

/* These two return 0 if Python must deal with the message. */
API int short_call(Host *host, int descriptor, const uint8_t *packet, int length);
API int short_hear(Host *host, const uint8_t *datagram, int length, double arrived_s);
/* Acts on the pump's events. Returns how many are kept for Python. */
API int short_collect(Host *host);
/* In place of `pump_events`. */
API int short_events(Host *host, Event *events, int most);
/* Repeats words, and marks the leases whose steps are overdue. Returns when it next has work. */
API double short_watch(Host *host);
/* Once their run has stopped. */
API void short_free(Host *host, Tables *tables);

/* steps.c */
void want(Host *host, Lease *lease);
Step *step_of(Lease *lease, int64_t number);
void note_word(Step *step, int kind, const Vote *word);
void go_ahead(Host *host, Lease *lease);
bool tell_decided(Host *host, Lease *lease);
void advance(Host *host, Lease *lease); /* as far as what has come allows */

/* words.c */
void say(Host *host, Lease *lease, Targets to, int kind, const Vote *word);
void give_orders(Host *host, Lease *lease, Targets to, int64_t hosts); /* to so many first hosts */
void await_answer(Host *host, Lease *lease);
void say_again(Host *host, Lease *lease);

/* calls.c */
bool form_fits(const Form *form, const uint8_t *packet, int64_t length);
/* Starts the run of the calls at the heads of the queues. False if they are of no known shape. */
bool start_run(Host *host, Lease *lease, Step *step, int *whole);
/* Those that came before their host had called. False if any was lost in another way. */
bool resend_refused(Host *host, Lease *lease);

/* wire.c: the little of msgpack that these messages use, and the seal of datagrams.py. */
typedef struct {
    const uint8_t *at, *end;
    bool failed;
} Reader;

uint64_t read_number(Reader *reader);
bool read_flag(Reader *reader);
bool read_nil(Reader *reader); /* false, and nothing is read, if something else is next */
void read_array(Reader *reader, int64_t length);
int fill_form(const Form *form, int64_t step, uint8_t *message);
enum { ORDERS = WORDS, OTHER };
int read_datagram(const uint8_t *datagram, int length, Vote *word, Orders *orders); /* returns its kind */
API int short_is_sealed(const Host *host, const uint8_t *datagram, int length);
int write_word(const Host *host, int kind, const Vote *word, uint8_t *datagram);
int write_orders(const Host *host, const Orders *orders, uint8_t *datagram);
