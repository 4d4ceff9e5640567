// A thread's CPU time follows it, and the process's is the sum over all of them.
#include "guest.h"
#include <sys/resource.h>
#include <sys/times.h>

#define WORK (60 * MS)
// Accounting may round down to ticks.
#define NEARLY_ALL (THREADS * WORK * 9 / 10)

static void work(long index) {
    (void)index;
    for (long used = 0; used < WORK;) {
        REPEAT(200000) __asm__ volatile("");
        long later = now(CLOCK_THREAD_CPUTIME_ID);
        CHECK(later >= used);
        used = later;
    }
}

static void the_process_has_it_all(void) {
    struct rusage usage;
    struct tms ticks;
    CHECK(now(CLOCK_PROCESS_CPUTIME_ID) >= NEARLY_ALL);
    OK(getrusage(RUSAGE_SELF, &usage));
    long seconds = usage.ru_utime.tv_sec + usage.ru_stime.tv_sec;
    long microseconds = usage.ru_utime.tv_usec + usage.ru_stime.tv_usec;
    CHECK(seconds * 1000 * MS + microseconds * 1000 >= NEARLY_ALL);
    CHECK(usage.ru_maxrss > 0);
    MUST(times(&ticks));
    CHECK((ticks.tms_utime + ticks.tms_stime) * 1000 * MS / sysconf(_SC_CLK_TCK) >= NEARLY_ALL);
}

static long latest;

// Whoever read it last, and on whichever node.
static void never_goes_back(long index) {
    REPEAT(200) {
        long before = __atomic_load_n(&latest, __ATOMIC_SEQ_CST);
        long own = now(CLOCK_THREAD_CPUTIME_ID), all = now(CLOCK_PROCESS_CPUTIME_ID);
        CHECK(all >= before && all >= own);
        __atomic_store_n(&latest, all, __ATOMIC_SEQ_CST);
        for (long spin = 0; spin < 20000 * (index + 1); spin++) __asm__ volatile("");
    }
}

static void a_new_thread_has_none(void) { CHECK(now(CLOCK_THREAD_CPUTIME_ID) < WORK); }

int main(void) {
    RUN(in_parallel(work));
    RUN(everywhere(the_process_has_it_all));
    RUN(in_parallel(never_goes_back));
    RUN(everywhere(a_new_thread_has_none));
}
