// A program that holds state of every kind that a checkpoint must bring back, drawn at random and
// often at its limits. It writes down all that it can observe of each item, and looks again and
// again. Nothing but the program changes an item, so any difference is a restore's doing.
//
// What cannot be seen without using it up, such as the bytes in a pipe, is checked when the item
// is given up. No two items share anything that either observes.
#pragma once
#include "../ledger/ledger.h"
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#define MUST(call)                                                                                 \
    ({                                                                                             \
        __typeof__(call) result_ = (call);                                                         \
        if ((long)result_ == -1) broken(__FILE__, __LINE__, #call);                                \
        result_;                                                                                   \
    })
#define ONE_OF(...)                                                                                \
    ({                                                                                             \
        const long choices_[] = {__VA_ARGS__};                                                     \
        choices_[below(sizeof choices_ / sizeof *choices_)];                                       \
    })
#define NEW(type) ((type *)calloc(1, sizeof(type)))

// Where an item lives.
typedef struct {
    int number;
    // An empty directory of its own, to be left empty.
    int directory;
    // How many of a thing to make: a few, or thousands.
    int count;
} Place;

typedef struct {
    const char *name;
    void *(*make)(const Place *);
    void (*observe)(void *item);
    // Gives a rollback something to undo. It may be missing.
    void (*change)(void *item);
    void (*give_up)(void *item);
} Kind;

extern const Kind file_kind, tree_kind, input_kind, pipe_kind, socket_kind, counter_kind,
    epoll_kind, descriptors_kind, memory_kind, signal_kind, timers_kind, threads_kind, process_kind;

// observe.c
long below(long limit);
bool coin(void);
void note(const char *format, ...) __attribute__((format(printf, 1, 2)));
// The caller frees what was noted.
char *take_notes(void (*observe)(void *), void *item);
void note_name(int directory, const char *name);
void note_descriptor(int fd);
// Byte `at` of an endless text that depends on the seed.
void fill_from(char *bytes, size_t size, uint64_t seed, uint64_t at);
