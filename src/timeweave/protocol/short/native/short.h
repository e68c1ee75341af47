/* The fault-free path of a short step. ../__init__.py says when it runs.
 *
 * Python owns all of this memory but for `Tables`, and only the agent's own thread uses it.
 * ../library.py mirrors the structures, and tests/protocol/test_short_layouts.py asserts that.
 */
#pragma once

#include <stdbool.h>

#include "../../../pump/native/pump.h"

enum { MAX_RANKS = 64, MAX_SENDS = 256, KEPT_STEPS = 16, BUCKETS = 32 };
enum { MAX_EVENTS = 256, QUEUE_BYTES = 8192, MESSAGE_BYTES = 512, MAC_BYTES = 16 };
enum { WAITING, RUNNING, HELD, CONFIRMED };

/* A message between a client and its agent, with a gap for its buffers or its step. */
typedef struct {
    const uint8_t *head, *tail;
    int64_t head_bytes, tail_bytes;
} Form;

/* As in agree/messages.py. A confirmation is the first three fields. */
typedef struct {
    uint64_t group, source, step, tag, balance, table_ready, waited_us, last_rank;
    uint64_t shared, can_reform, wary, arrival[5], size;
    double arrived_s;
} Vote;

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
    int64_t lazy_flags; /* for all steps but the sampled ones */
    double planned_s;
    const Recipe *recipe; /* with counts; or else the next five */
    Program *program;
    const uint8_t *skips;
    const Row *rows;
    int64_t sends, sent_bytes;
    struct { /* of the steps since Python last counted them */
        int64_t steps, sent_bytes, resends, load_bytes, buckets[BUCKETS];
        double took_s;
    } totals;
} Shape;

typedef struct {
    int64_t number, shape;
    double first_called_s, called_s, held_s, committed_s; /* 0 until then */
    int64_t last_rank, size, load_bytes, sent_bytes, resends, sends;
    uint64_t balance, voters, confirmers; /* the last two have a bit for each host */
    Vote *votes;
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
    double waited_s; /* in all the steps since Python last logged that */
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
enum { TIMED_STEPS = 16, MAX_HOSTS = 64 };
typedef struct {
    int64_t shape;
    double previous_s, committed_s, called_s[MAX_HOSTS];
} Timed;

typedef struct {
    int64_t hosts, witnesses, ranks, first_rank, all_ranks;
    Vote vote; /* the fields that every step shares */
    Targets votes_to, confirmations_to;
    Form decided, committed;
    Caller *callers;
    Shape **shapes;
    int64_t caller_count, shape_count;
    double running_s, held_s; /* for which a step may wait for its data, and for the others' word */
    double most_away_s;       /* in other groups, after which only Python's vote will do: it tells of that */
    int64_t queues;           /* whether it takes a call behind an open one */
    int64_t *counts;          /* of the open step, as they were when it began */

    int64_t number, stage;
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
    __typeof__(pump_events) *events;
    __typeof__(pump_program) *program;
    __typeof__(pump_program_free) *program_free;
    int64_t (*check_counts)(const int64_t *, const int64_t *, int64_t, int64_t, int64_t, const void *, uint64_t *);
    int (*all_to_all)(const void *, const void *, const int64_t *, const uint8_t *, const void *, const void *,
                      Row *, Segment *, int32_t *, int64_t *);
    Pump *pump;
    const uint8_t *key;
    const double *buckets_s;
    int64_t key_bytes, bucket_count, sampled_steps;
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
/* Marks the leases whose steps are overdue. Returns when the next will be. */
API double short_watch(Host *host);
/* Once their run has stopped. */
API void short_free(Host *host, Tables *tables);

/* calls.c */
bool form_fits(const Form *form, const uint8_t *packet, int64_t length);
/* Starts the run of the calls at the heads of the queues. False if they are of no known shape. */
bool start_run(Host *host, Lease *lease, Step *step, int *whole);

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
enum { VOTE, CONFIRMATION, NEITHER };
int read_datagram(const uint8_t *datagram, int length, Vote *vote); /* returns its kind */
API int short_is_sealed(const Host *host, const uint8_t *datagram, int length);
int write_datagram(const Host *host, int kind, const Vote *vote, uint8_t *datagram);
