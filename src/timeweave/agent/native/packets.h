#pragma once

#include <stdint.h>

#define API __attribute__((visibility("default")))

typedef struct {
    double arrived_s; /* on CLOCK_MONOTONIC */
    int64_t bytes;
} Arrival;

/* Reads at most `count` datagrams, each into its own slot. Returns how many. */
API int packets_receive(int socket, char *slots, int slot_bytes, Arrival *arrivals, int count);
