// The clerk folds each round's secret into its own memory, a page that it shares, and a file. The
// auditor does the same sums, so neither can come from another moment than the other unnoticed.
// Every so often a new clerk is forked, which must find all of its parent's memory as it was.
#include "ledger.h"
#include <fcntl.h>
#include <semaphore.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { TERM_ROUNDS = 24, NOTES = 16 * PAGE, FAREWELL = 7 };

static struct OWN_PAGE {
    pid_t pid;
    int orders[2], file;
    uint64_t sum, entries;
    struct {
        sem_t done;
        uint64_t sum;
    } *counter;
} clerk;

static _Noreturn void serve(void) {
    EXPECT(close(clerk.orders[1]) == 0);
    char *notes = map(NOTES);
    fill(notes, NOTES, clerk.sum);
    for (uint64_t secret; read(clerk.orders[0], &secret, 8) == 8;) {
        EXPECT(is_filled(notes, NOTES, clerk.sum) && clerk.counter->sum == ~clerk.sum);
        fill(notes, NOTES, clerk.counter->sum = clerk.sum = mix(clerk.sum, secret));
        EXPECT(write(clerk.file, &clerk.sum, 8) == 8);
        EXPECT(sem_post(&clerk.counter->done) == 0);
    }
    audit_accounts();
    audit_vault();
    _exit(FAREWELL);
}

static void hire(void) {
    clerk.counter = mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    EXPECT(clerk.counter != MAP_FAILED && sem_init(&clerk.counter->done, 1, 0) == 0);
    clerk.counter->sum = ~clerk.sum;
    EXPECT((clerk.file = open("clerk", O_RDWR | O_CREAT | O_EXCL, 0600)) >= 0);
    EXPECT(pipe(clerk.orders) == 0 && (clerk.pid = fork()) >= 0);
    if (clerk.pid == 0) serve();
    EXPECT(close(clerk.orders[0]) == 0);
    clerk.entries = 0;
}

static void collect_entry(void) {
    while (sem_wait(&clerk.counter->done) != 0) {
    }
    uint64_t written[2];
    EXPECT(pread(clerk.file, written, 16, clerk.entries++ * 8) == 8 && written[0] == clerk.sum);
    EXPECT(lseek(clerk.file, 0, SEEK_CUR) == (off_t)clerk.entries * 8);
    EXPECT(clerk.counter->sum == clerk.sum);
    clerk.counter->sum = ~clerk.sum;
}

void dismiss_clerk(void) {
    int status;
    collect_entry();
    EXPECT(close(clerk.orders[1]) == 0 && waitpid(clerk.pid, &status, 0) == clerk.pid);
    EXPECT(WIFEXITED(status) && WEXITSTATUS(status) == FAREWELL);
    EXPECT(close(clerk.file) == 0 && unlink("clerk") == 0 && munmap(clerk.counter, PAGE) == 0);
}

// The answer is left for the next round, so that the clerk works while the tellers do.
void audit_clerk(uint64_t round, uint64_t secret) {
    if (round % TERM_ROUNDS) collect_entry();
    else if (round) dismiss_clerk();
    if (round % TERM_ROUNDS == 0) hire();
    clerk.sum = mix(clerk.sum, secret);
    EXPECT(write(clerk.orders[1], &secret, 8) == 8);
}
