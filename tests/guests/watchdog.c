// A watchdog checks its parent's heartbeats against a count in its own memory, and answers each. If
// $CUES names a directory, the parent makes `ready` there and goes on until `done` appears:
// meanwhile the job is restored, and the two must go back together.
#include "children.h"
#include <sys/random.h>

static int beats[2], answers[2];
static unsigned long sum, *shared_sum;

static void watch(void) {
    OK(close(beats[1]));
    unsigned long beat;
    while (MUST(read(beats[0], &beat, sizeof beat)) > 0) {
        sum += beat;
        *shared_sum += beat;
        CHECK_EQ(write(answers[1], &sum, sizeof sum), sizeof sum);
    }
    _exit(3);
}

// Each beat is random, so one that either side saw only in an abandoned attempt would show.
static void beat(void) {
    unsigned long beat, answer;
    MUST(getrandom(&beat, sizeof beat, 0));
    sum += beat;
    CHECK_EQ(write(beats[1], &beat, sizeof beat), sizeof beat);
    CHECK_EQ(read(answers[0], &answer, sizeof answer), sizeof answer);
    CHECK(answer == sum && *shared_sum == sum);
}

static _Atomic int is_done;

static void keep_beating(void) {
    while (!is_done) join(start(beat));
}

int main(void) {
    OK(pipe(beats) | pipe(answers));
    shared_sum = MUST(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    pid_t watchdog = MUST(fork());
    if (watchdog == 0) watch();
    RUN(everywhere(beat));
    if (getenv("CUES")) {
        int directory = MUST(open(getenv("CUES"), O_PATH));
        pthread_t beater = start(keep_beating);
        OK(symlinkat(".", directory, "ready"));
        while (faccessat(directory, "done", F_OK, 0) != 0) usleep(1000);
        is_done = 1;
        join(beater);
    }
    RUN(everywhere(beat));
    OK(close(beats[1]));
    CHECK_EQ(status_of(watchdog), 3);
}
