// What every guest shares: checks, threads and time. Include it first.
#pragma once

#ifndef _GNU_SOURCE
#define _GNU_SOURCE
#endif
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <signal.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
#ifndef __cplusplus
#include <stdatomic.h>
#endif

// More threads than the tests have nodes, so that some share a node and some do not.
#define THREADS 6
#define PAGE 4096L
#define MIB (1L << 20)
#define MS 1000000L

#define FAIL(format, ...)                                                                          \
    (dprintf(2, "%s:%d: " format " (errno %d)\n", __FILE_NAME__, __LINE__, __VA_ARGS__, errno),    \
     _exit(1))
#define CHECK(condition) ((condition) ? (void)0 : FAIL("%s is false", #condition))
#define CHECK_EQ(actual, expected)                                                                 \
    do {                                                                                           \
        long actual_ = (long)(actual), expected_ = (long)(expected);                               \
        if (actual_ != expected_) FAIL("%s is %ld, not %ld", #actual, actual_, expected_);         \
    } while (0)
// For calls that return zero on success.
#define OK(call) CHECK_EQ(call, 0)
// For calls that return -1 on failure; yields the result.
#define MUST(call)                                                                                 \
    ({                                                                                             \
        __typeof__(call) result_ = (call);                                                         \
        if ((long)result_ == -1) FAIL("%s failed", #call);                                         \
        result_;                                                                                   \
    })
#define CHECK_FAILS(call, error)                                                                   \
    do {                                                                                           \
        CHECK_EQ(call, -1);                                                                        \
        CHECK_EQ(errno, error);                                                                    \
    } while (0)
// Calls again for as long as the call is interrupted.
#define RETRYING(call)                                                                             \
    ({                                                                                             \
        long last_;                                                                                \
        while ((last_ = (call)) == -1 && errno == EINTR) continue;                                 \
        last_;                                                                                     \
    })

// Runs one case and reports it at once, so that a hang or a crash shows how far the guest got.
#define RUN(call) (call, printf("ok %s\n", #call), fflush(stdout))
#define REPEAT(times) for (long left_ = (times); left_ > 0; left_--)
#define WAIT_UNTIL(condition)                                                                      \
    while (!(condition)) sleep_ns(MS / 5)

static inline long nanoseconds(struct timespec time) {
    return time.tv_sec * 1000 * MS + time.tv_nsec;
}

static inline struct timespec timespec_of(long ns) {
    return (struct timespec){ns / (1000 * MS), ns % (1000 * MS)};
}

static inline long now(clockid_t clock) {
    struct timespec time;
    OK(clock_gettime(clock, &time));
    return nanoseconds(time);
}

static inline struct timespec deadline_in(clockid_t clock, long ns) {
    return timespec_of(now(clock) + ns);
}

static inline bool has_passed(clockid_t clock, struct timespec deadline) {
    return now(clock) >= nanoseconds(deadline);
}

static inline void sleep_ns(long ns) {
    struct timespec left = timespec_of(ns);
    while (nanosleep(&left, &left) != 0) CHECK_EQ(errno, EINTR);
}

static inline pthread_t spawn(void *(*body)(void *), void *argument) {
    pthread_t thread;
    OK(pthread_create(&thread, NULL, body, argument));
    return thread;
}

static inline void *join(pthread_t thread) {
    void *result;
    OK(pthread_join(thread, &result));
    return result;
}

struct member {
    pthread_t thread;
    void (*body)(long index);
    long index;
};

// THREADS threads that run one function, each with its own index.
struct team {
    struct member members[THREADS];
};

static inline void *member_main(void *argument) {
    struct member *member = (struct member *)argument;
    member->body(member->index);
    return NULL;
}

static inline void start_team(struct team *team, void (*body)(long index)) {
    for (long i = 0; i < THREADS; i++) {
        team->members[i].body = body;
        team->members[i].index = i;
        team->members[i].thread = spawn(member_main, &team->members[i]);
    }
}

static inline void join_team(struct team *team) {
    for (long i = 0; i < THREADS; i++) join(team->members[i].thread);
}

static inline void in_parallel(void (*body)(long index)) {
    struct team team;
    start_team(&team, body);
    join_team(&team);
}

static inline void *call_plain(void *body) {
    ((void (*)(void))body)();
    return NULL;
}

static inline pthread_t start(void (*body)(void)) { return spawn(call_plain, (void *)body); }

// Runs a function on THREADS new threads, one after another, and so on every node.
static inline void everywhere(void (*body)(void)) {
    REPEAT(THREADS) join(start(body));
}

static inline void handle(int signal, void (*handler)(int, siginfo_t *, void *), int flags) {
    struct sigaction action;
    memset(&action, 0, sizeof action);
    action.sa_sigaction = handler;
    action.sa_flags = SA_SIGINFO | flags;
    OK(sigaction(signal, &action, NULL));
}

// The parameters of a handler, of which most use few.
#define HANDLER(name)                                                                              \
    static void name(int signal __attribute__((unused)), siginfo_t *info __attribute__((unused)),  \
                     void *context __attribute__((unused)))

static inline sigset_t set_of(int signal) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, signal);
    return set;
}

static inline void change_mask(int how, int signal) {
    sigset_t set = set_of(signal);
    OK(pthread_sigmask(how, &set, NULL));
}

static inline bool is_blocked(int signal) {
    sigset_t mask;
    OK(pthread_sigmask(SIG_BLOCK, NULL, &mask));
    return sigismember(&mask, signal);
}

#define READ_WRITE (PROT_READ | PROT_WRITE)
#define ANONYMOUS (MAP_PRIVATE | MAP_ANONYMOUS)

static inline char *map_pages(long count, int protection) {
    return (char *)MUST(mmap(NULL, count * PAGE, protection, ANONYMOUS, -1, 0));
}

static inline bool all_bytes_are(const void *start, long length, char value) {
    for (long i = 0; i < length; i++)
        if (((const volatile char *)start)[i] != value) return false;
    return true;
}

static inline int create_file(const char *name) {
    return MUST(open(name, O_RDWR | O_CREAT | O_TRUNC, 0600));
}

static inline void write_text(int fd, const char *text) {
    CHECK_EQ(write(fd, text, strlen(text)), strlen(text));
}

static inline bool file_holds(int fd, const char *text) {
    char held[256] = {0};
    return MUST(pread(fd, held, sizeof held - 1, 0)) == (long)strlen(text) && !strcmp(held, text);
}
