// Threads that come and go in teams. Whatever can show a thread must show it from the moment that
// it is made, and no longer once it has been joined.
// cases: returns exits-among-makers=7 outlives-main

#include "guest.h"
#include <dirent.h>
#include <sys/prctl.h>

enum { TEAM = 12 };

static pthread_barrier_t gate;
static atomic_int caught;

static void nothing(void) {}

// Enough that whatever learns from the program's habits has learnt.
static void warm_up(void) { REPEAT(TEAM) join(start(nothing)); }

static void pass_gate(void) { pthread_barrier_wait(&gate); }

static int listed_threads(void) {
    DIR *tasks = opendir("/proc/self/task");
    int count = 0;
    CHECK(tasks);
    for (struct dirent *entry; (entry = readdir(tasks));) count += entry->d_name[0] != '.';
    OK(closedir(tasks));
    return count;
}

static void a_team_is_listed_as_soon_as_it_is_made(void) {
    pthread_t team[TEAM];
    warm_up();
    // Linux lists a thread for a moment after it has been joined.
    WAIT_UNTIL(listed_threads() == 1);
    OK(pthread_barrier_init(&gate, NULL, TEAM + 1));
    for (int i = 0; i < TEAM; i++) team[i] = start(pass_gate);
    CHECK_EQ(listed_threads(), TEAM + 1);
    pass_gate();
    for (int i = 0; i < TEAM; i++) join(team[i]);
    WAIT_UNTIL(listed_threads() == 1);
}

HANDLER(count_signal) { caught++; }

static void await_signal(void) { WAIT_UNTIL(caught); }

static void *send_signal(void *thread) {
    OK(pthread_kill((pthread_t)thread, SIGUSR1));
    return NULL;
}

static void a_new_thread_can_be_signalled_by_a_newer(void) {
    handle(SIGUSR1, count_signal, 0);
    REPEAT(THREADS) {
        warm_up();
        caught = 0;
        pthread_t receiver = start(await_signal);
        join(spawn(send_signal, (void *)receiver));
        join(receiver);
    }
}

static void unblock_and_catch(void) {
    change_mask(SIG_UNBLOCK, SIGUSR1);
    CHECK_EQ(caught, 1);
}

static void a_signal_that_waits_goes_to_a_new_thread_at_once(void) {
    change_mask(SIG_BLOCK, SIGUSR1);
    REPEAT(THREADS) {
        warm_up();
        caught = 0;
        OK(kill(getpid(), SIGUSR1));
        warm_up();
        join(start(unblock_and_catch));
    }
}

static void check_name(void) {
    char name[16];
    pass_gate();
    OK(prctl(PR_GET_NAME, name));
    CHECK(!strcmp(name, "before"));
}

static void a_thread_has_the_name_that_its_maker_had(void) {
    OK(pthread_barrier_init(&gate, NULL, 2));
    OK(prctl(PR_SET_NAME, "before"));
    warm_up();
    pthread_t thread = start(check_name);
    OK(prctl(PR_SET_NAME, "after"));
    pass_gate();
    join(thread);
}

static void *own_id(void *unused) { return (void)unused, (void *)syscall(SYS_gettid); }

static long ids[THREADS][TEAM];

static void make_threads(long maker) {
    for (int i = 0; i < TEAM; i++) ids[maker][i] = (long)join(spawn(own_id, NULL));
}

static void makers_get_different_ids(void) {
    in_parallel(make_threads);
    long *all = ids[0];
    for (int i = 0; i < THREADS * TEAM; i++)
        for (int j = 0; j < i; j++) CHECK(all[i] != all[j]);
}

static void make_for_ever(void) {
    for (;;) warm_up();
}

static void *hand_on(void *left) {
    if (left) OK(pthread_detach(spawn(hand_on, (char *)left - 1)));
    else puts("the last has run");
    return NULL;
}

int main(int argc, char **argv) {
    CHECK_EQ(argc, 2);
    warm_up();
    if (!strcmp(argv[1], "exits-among-makers")) {
        REPEAT(3) start(make_for_ever);
        warm_up();
        exit(7);
    }
    if (!strcmp(argv[1], "outlives-main")) {
        hand_on((void *)50);
        pthread_exit(NULL);
    }
    RUN(a_team_is_listed_as_soon_as_it_is_made());
    RUN(a_new_thread_can_be_signalled_by_a_newer());
    RUN(a_signal_that_waits_goes_to_a_new_thread_at_once());
    RUN(a_thread_has_the_name_that_its_maker_had());
    RUN(makers_get_different_ids());
}
