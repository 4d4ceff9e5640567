/* The command line, and the main thread's job: to notice a thread that has stopped making progress.
 */
#include "memtest.h"

#include <err.h>
#include <getopt.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static const char USAGE[] =
    "usage: memtest [OPTION...]\n"
    "  --threads N        besides the main one, which only watches (8)\n"
    "  --seed N           decides the layout and each thread's operations (1)\n"
    "  --operations N     stop after this many in all\n"
    "  --seconds N        or after this long (5, if neither is given)\n"
    "  --stall-seconds N  fail if one operation takes this long (30)\n"
    "  --sweep-mb N       memory to sweep through, beside about 2 MB of hot pages (6)\n"
    "  --sabotage NAME    misbehave on purpose, to show that the checks notice:\n"
    "                    ";

static const char *const sabotage_names[SABOTAGES] = {
    [HONEST] = "none",           [STALE_READ] = "stale-read",
    [LOST_STORE] = "lost-store", [DOUBLE_STORE] = "double-store",
    [LOST_ADD] = "lost-add",     [DOUBLE_ADD] = "double-add",
    [TORN_ADD] = "torn-add",     [BROKEN_LOCK] = "broken-lock",
    [KEPT_PAGE] = "kept-page",   [IGNORED_PROTECTION] = "ignored-protection",
    [STALE_PAGE] = "stale-page", [STALL] = "stall",
};

struct options options = {.threads = 8, .seed = 1, .stall_seconds = 30, .sweep_mb = 6};
struct thread threads[MAX_THREADS];

static _Noreturn void usage(void) {
    fputs(USAGE, stderr);
    for (int sabotage = 0; sabotage < SABOTAGES; sabotage++)
        fprintf(stderr, " %s", sabotage_names[sabotage]);
    fputs("\nThe exit status is 0 if every check passed, and 1 after a violation.\n", stderr);
    exit(2);
}

static uint64_t number(uint64_t least, uint64_t most) {
    char *end;
    uint64_t value = strtoull(optarg, &end, 10);
    if (end == optarg || *end || value < least || value > most)
        errx(2, "%s is not a number from %lu to %lu", optarg, least, most);
    return value;
}

static enum sabotage named_sabotage(void) {
    for (int sabotage = 0; sabotage < SABOTAGES; sabotage++)
        if (strcmp(optarg, sabotage_names[sabotage]) == 0)
            return sabotage;
    usage();
}

static void parse_options(int argc, char **argv) {
    static const struct option known[] = {
        {"threads", 1, NULL, 't'},       {"seed", 1, NULL, 'r'},
        {"operations", 1, NULL, 'o'},    {"seconds", 1, NULL, 's'},
        {"sweep-mb", 1, NULL, 'm'},      {"sabotage", 1, NULL, 'x'},
        {"stall-seconds", 1, NULL, 'w'}, {0},
    };
    for (int option; (option = getopt_long(argc, argv, "", known, NULL)) != -1;) {
        switch (option) {
        case 't': options.threads = number(1, MAX_THREADS); break;
        case 'r': options.seed = number(0, UINT64_MAX); break;
        case 'o': options.operations = number(1, INT64_MAX); break;
        case 's': options.seconds = number(1, INT32_MAX); break;
        case 'w': options.stall_seconds = number(1, INT32_MAX); break;
        case 'm': options.sweep_mb = number(1, INT32_MAX); break;
        case 'x': options.sabotage = named_sabotage(); break;
        default: usage();
        }
    }
    if (optind < argc)
        usage();
    if (!options.operations && !options.seconds)
        options.seconds = 5;
}

enum { TICKS_PER_SECOND = 10 };

/* Time is counted in the watchdog's own sleeps, so a pause of the whole program is not a stall. */
struct watched {
    uint64_t steps, idle_ticks;
};

static _Noreturn void report_stall(const struct watched *watched) {
    char text[MAX_THREADS * 120], *end = text;
    for (int thread = 0; thread < options.threads; thread++)
        end += sprintf(end, "\n  thread %d: step %lu for %lu s, %s", thread, watched[thread].steps,
                       watched[thread].idle_ticks / TICKS_PER_SECOND, LOAD(threads[thread].doing));
    violation("no progress", NULL, "the limit is %lu s%s", options.stall_seconds, text);
}

/* A thread at the barrier may wait for as long as another is still at work. */
static void watch(void) {
    struct watched watched[MAX_THREADS] = {0};
    for (int running = options.threads; running > 0;) {
        usleep(1000000 / TICKS_PER_SECOND);
        int idle = 0, stuck = 0;
        running = 0;
        for (int index = 0; index < options.threads; index++) {
            struct thread *thread = &threads[index];
            uint64_t steps = LOAD(thread->steps);
            watched[index] = (struct watched){
                steps, steps == watched[index].steps ? watched[index].idle_ticks + 1 : 0};
            if (LOAD(thread->finished))
                continue;
            bool overdue = watched[index].idle_ticks >= options.stall_seconds * TICKS_PER_SECOND;
            running++;
            idle += overdue;
            stuck += overdue && !LOAD(thread->waiting);
        }
        if (stuck > 0 || (running > 0 && idle == running))
            report_stall(watched);
    }
}

int main(int argc, char **argv) {
    parse_options(argc, argv);
    find_accesses();
    lay_out_sites();
    open_baton_file();
    prepare_sweep();
    prepare_rounds();
    pthread_t handles[MAX_THREADS];
    for (int index = 0; index < options.threads; index++) {
        struct thread *thread = &threads[index];
        thread->index = index;
        thread->random = mix(options.seed, 2 + index);
        thread->doing = "starting";
        open_descriptors(thread);
        require(pthread_create(&handles[index], NULL, run_thread, thread) == 0, "pthread_create");
    }
    watch();
    for (int index = 0; index < options.threads; index++)
        pthread_join(handles[index], NULL);
    print_totals();
    return 0;
}
