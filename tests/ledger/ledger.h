// A program that notices if any part of its state comes from another moment than the rest.
//
// Tellers work in rounds. Each round draws fresh randomness, so a round that is run again after a
// rollback leaves different bytes in every page, file and line that it touches. Whatever survives
// from the abandoned attempt, or is missing from the kept one, then breaks an invariant.
#pragma once
#define _GNU_SOURCE
#include <pthread.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum { PAGE = 4096, TELLERS = 8 };

#define OWN_PAGE __attribute__((aligned(PAGE)))
#define EXPECT(condition) ((condition) ? (void)0 : broken(__FILE__, __LINE__, #condition))

typedef struct {
    int id;
    uint64_t round;
    uint64_t random;
} Teller;

// support.c
_Noreturn void broken(const char *file, int line, const char *condition);
uint64_t mix(uint64_t a, uint64_t b);
uint64_t draw(Teller *teller);
uint64_t fnv(uint64_t hash, const void *bytes, size_t size);
#define FNV_START 0xcbf29ce484222325
// Seed 0 stands for zeroes.
void fill(void *words, size_t size, uint64_t seed);
bool is_filled(const void *words, size_t size, uint64_t seed);
void *map(size_t size);

// accounts.c: money moves under locks, and none is made or lost.
void open_accounts(void);
void transfer(Teller *teller);
uint64_t audit_accounts(void);

// vault.c: many pages, few of which change between checkpoints; and mappings that come and go.
void open_vault(size_t size);
void visit_vault(Teller *teller);
void audit_vault(void);
void change_mapping(Teller *teller);
void check_mapping_of(int teller);

// files.c: each teller's files, and what they should hold.
void open_files(Teller *teller);
void change_files(Teller *teller);
void list_files(void);

// events.c: what the kernel keeps for a process: signals, timers, a pipe, waits and joins.
void open_events(void);
void pass_baton(Teller *teller);
void trade_signals(Teller *teller);
void audit_events(uint64_t round, uint64_t secret);

// clerk.c: a forked child, which keeps its own account of the rounds.
void audit_clerk(uint64_t round, uint64_t secret);
void dismiss_clerk(void);

// archive.c: a file that is read in pieces large enough for a node to fetch them itself.
void open_archive(void);
void read_archive(void);
void audit_archive(uint64_t secret);
void remove_archive(void);

// notary.c: a server outside the job, which no rollback reaches.
void call_notary(int port, uint64_t secret);

// output.c
void open_output(void);
// Writes a numbered, chained line to standard output and to the file `journal`.
void publish(const char *format, ...) __attribute__((format(printf, 1, 2)));

// pulse.c
enum pace { RESTING, SPINNING, CALLING };
void start_pulses(int count, enum pace pace);
