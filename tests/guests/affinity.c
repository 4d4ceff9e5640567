// A thread that is pinned to a core is told that it is on that core, whoever pinned it.
#include "guest.h"

static cpu_set_t all;
static int wanted;
static sem_t has_looked, is_pinned;

static void is_on_its_core(void) {
    cpu_set_t own;
    OK(sched_getaffinity(0, sizeof own, &own));
    CHECK(CPU_COUNT(&own) == 1 && CPU_ISSET(wanted, &own));
    CHECK_EQ(sched_getcpu(), wanted);
}

static void is_pinned_later(void) {
    CHECK(CPU_ISSET(MUST(sched_getcpu()), &all));
    OK(sem_post(&has_looked));
    OK(sem_wait(&is_pinned));
    is_on_its_core();
    join(start(is_on_its_core));
}

int main(void) {
    OK(sched_getaffinity(0, sizeof all, &all));
    OK(sem_init(&has_looked, 0, 0));
    OK(sem_init(&is_pinned, 0, 0));
    for (int left = THREADS; wanted < CPU_SETSIZE && left > 0; wanted++) {
        if (!CPU_ISSET(wanted, &all)) continue;
        left--;
        cpu_set_t one;
        CPU_ZERO(&one);
        CPU_SET(wanted, &one);
        pthread_attr_t attributes;
        OK(pthread_attr_init(&attributes));
        OK(pthread_attr_setaffinity_np(&attributes, sizeof one, &one));
        pthread_t thread;
        OK(pthread_create(&thread, &attributes, call_plain, (void *)is_on_its_core));
        join(thread);

        thread = start(is_pinned_later);
        OK(sem_wait(&has_looked));
        OK(pthread_setaffinity_np(thread, sizeof one, &one));
        OK(sem_post(&is_pinned));
        join(thread);
    }
}
