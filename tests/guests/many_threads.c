// Many short threads, and many at once, each with an id of its own.
// memory: 16M
#include "guest.h"

#define CROWD 200

static pthread_barrier_t everyone;
static pid_t process;
static long total;

static void add_one(void) { total++; }

static void one_after_another(void) {
    REPEAT(300) join(start(add_one));
    CHECK_EQ(total, 300);
}

static void *report_id(void *id) {
    *(pid_t *)id = gettid();
    CHECK_EQ(getpid(), process);
    pthread_barrier_wait(&everyone);
    CHECK_EQ(gettid(), *(pid_t *)id);
    return NULL;
}

static void all_at_once(void) {
    pthread_t threads[CROWD];
    pid_t ids[CROWD + 1] = {[CROWD] = process};
    OK(pthread_barrier_init(&everyone, NULL, CROWD));
    for (int i = 0; i < CROWD; i++) threads[i] = spawn(report_id, &ids[i]);
    for (int i = 0; i < CROWD; i++) join(threads[i]);
    for (int i = 0; i <= CROWD; i++)
        for (int j = 0; j < i; j++) CHECK(ids[i] != ids[j]);
}

int main(void) {
    process = getpid();
    CHECK_EQ(gettid(), process);
    RUN(one_after_another());
    RUN(all_at_once());
}
