// System V shared memory, between threads and with a forked child.
// memory: 16M
#include "children.h"
#include <sys/shm.h>

enum { LEN = 3 * 4096 + 8 };
static int segment;
static long *words;

static long *attach(void) {
    long *at = shmat(segment, NULL, 0);
    CHECK(at != (void *)-1);
    return at;
}

static struct shmid_ds described(void) {
    struct shmid_ds found;
    OK(shmctl(segment, IPC_STAT, &found));
    return found;
}

static void add_through_own_attachment(long index) {
    long *own = attach();
    __atomic_fetch_add(&own[LEN / 8 - 1], index, __ATOMIC_SEQ_CST);
    OK(shmdt(own));
}

static void a_child_stores(void) {
    pid_t child = MUST(fork());
    if (child == 0) {
        long *own = attach();
        own[0] = described().shm_nattch;
        _exit(0);
    }
    OK(status_of(child));
    CHECK(words[0] == 3 && described().shm_nattch == 1);
}

static void it_outlasts_removal_while_attached(void) {
    OK(shmctl(segment, IPC_RMID, NULL));
    CHECK(words[0] == 3 && described().shm_perm.mode == (0600 | SHM_DEST));
    OK(shmdt(words));
    CHECK_FAILS(shmdt(words), EINVAL);
    CHECK_FAILS(shmctl(segment, IPC_RMID, NULL), EINVAL);
}

int main(void) {
    CHECK_FAILS(shmget(IPC_PRIVATE, 0, 0600), EINVAL);
    segment = MUST(shmget(IPC_PRIVATE, LEN, 0600));
    struct shmid_ds found = described();
    CHECK(found.shm_segsz == LEN && found.shm_cpid == getpid() && found.shm_perm.uid == geteuid());
    RUN(in_parallel(add_through_own_attachment));
    CHECK_EQ(described().shm_nattch, 0);
    words = attach();
    CHECK_EQ(words[LEN / 8 - 1], THREADS * (THREADS - 1) / 2);
    RUN(a_child_stores());
    RUN(it_outlasts_removal_while_attached());
}
