/* What fans.c and weights.c share. journal/fans.md has the designs that lost, and the numbers. */
#pragma once

#include "internal.h"

enum { STRANDS = 8 };

/* One of a fan's connections, and so one draw of the switches' hash. */
typedef struct {
    uint64_t handle;
    double asked_s;    /* since when it has owed the answer to a ping; 0 if it owes none */
    double measured_s; /* when the frame or ping left that gave it its delay */
    float delay_s, trip_s, weight;
    float lost_weight; /* while it was silent */
    bool is_unproven; /* it takes no frame until it has answered */
    bool is_beaten;   /* nor does one whose frame has lost a race */
    bool is_retried;  /* it was dead, and has been dialled again from the same port */
} Strand;

struct Fan {
    Fan *older;
    int number; /* of those that are older */
    int leaf;   /* the last switch on its way */
    Trips *trips;
    uint8_t lane[LANE_BYTES]; /* of its first strand. The others' last bytes follow on */
    uint8_t count;
    uint8_t latest, rival; /* the strand that last took a frame, and the idle one that was last asked */
    uint32_t scouted_run;  /* the latest whose frame had pings ahead of it */
    uint32_t run, frames;  /* the latest run to use it, and its frames since that began */
    double phase;          /* of its frames' draws */
    double used_s, scouted_s;
    double swept_s;           /* when it last looked for dead strands */
    double silent_s, widen_s; /* since when all that it sent is unanswered, or 0; and its next try */
    double heard_s, trip_s, delay_s; /* when the latest thing to be answered left, and how it fared */
    double slow_gain;
    bool is_racing; /* a late frame waits for any answer */
    Strand strands[STRANDS];
};

static inline Path *task_path(const Task *task) { return task->run->net->paths[task->path]; }

/* weights.c */
double fan_frame_s(const Task *task);
bool fan_is_far(const Task *task);
int weights_peek(const Task *task, double now_s); /* the strand for its next frame; -1 if none works */
int weights_winner(const Fan *fan, double since_s); /* the quickest of those measured since; or -1 */
int weights_take(const Task *task, double now_s);
void weights_prepare(const Task *task, double now_s); /* before its fan's strands are pinged together */
void weights_restore(Fan *fan, int place);            /* after that one has come back to life */
void weights_compare(Fan *fan, int place);            /* after one of them has answered */
