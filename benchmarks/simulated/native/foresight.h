/* See foresight.c. */
#pragma once

#include <stdint.h>

void foresee(uint32_t host, const uint8_t *head); /* of a frame that arrives; NULL for a wake-up */
void fetch_foreseen(void);
void foresight_reset(void);
