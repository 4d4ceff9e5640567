// For guests that start other programs.
#pragma once

#include "guest.h"
#include <sys/wait.h>

#define SHELL(script) ((char *[]){"/bin/sh", "-c", script, NULL})

// As a shell would report it.
static inline int status_of(pid_t child) {
    int status;
    CHECK_EQ(waitpid(child, &status, 0), child);
    return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

static atomic_long bystander_laps;

// Allocates, writes and sleeps for ever, so that a child starts amid other threads' work.
static inline void stand_by(long index) {
    for (;;) {
        free(strdup("scrap"));
        bystander_laps++;
        sleep_ns((1 + index) * MS);
    }
}

static inline void start_bystanders(void) {
    static struct team team;
    start_team(&team, stand_by);
    WAIT_UNTIL(bystander_laps >= THREADS);
}

static inline void bystanders_still_run(void) {
    long before = bystander_laps;
    WAIT_UNTIL(bystander_laps > before + THREADS);
}
