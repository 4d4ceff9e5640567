// One thread's exit ends all the others, whatever they are doing, and its status is the job's.
// cases: from-main=42 from-worker=42 without-handlers=42
#include "guest.h"

static atomic_int busy;
static int silent[2];

static void stay_busy(long index) {
    static sem_t never;
    char byte;
    busy++;
    for (;;) {
        if (index == 0) sem_wait(&never);
        if (index == 1) sleep(1000);
        if (index == 2) MUST(read(silent[0], &byte, 1));
        if (index == 3) pause();
        if (index == 4) busy += 0;
    }
}

static void exit_normally(void) { exit(42); }

static void exit_abruptly(void) { _exit(256 + 42); }

int main(int argc, char **argv) {
    static struct team team;
    CHECK_EQ(argc, 2);
    OK(pipe(silent));
    start_team(&team, stay_busy);
    WAIT_UNTIL(busy == THREADS);
    sleep_ns(10 * MS);
    printf("buffered until exit\n");
    if (!strcmp(argv[1], "from-main")) return 42;
    join(start(strcmp(argv[1], "from-worker") ? exit_abruptly : exit_normally));
}
