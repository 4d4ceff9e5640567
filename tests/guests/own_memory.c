// What a program that guards against debuggers looks at: /proc/self/mem, and whether it is
// dumpable.
#include "guest.h"
#include <sys/prctl.h>

static int memory;

static void reads_and_writes(void) {
    char *pages = map_pages(2, READ_WRITE), copy[2 * PAGE];
    OK(munmap(pages + PAGE, PAGE));
    memset(pages, 'm', PAGE);
    CHECK_EQ(pread(memory, copy, sizeof copy, (long)pages), PAGE);
    CHECK(all_bytes_are(copy, PAGE, 'm'));
    CHECK_FAILS(pread(memory, copy, 1, (long)pages + PAGE), EIO);

    MUST(lseek(memory, (long)pages, SEEK_SET));
    write_text(memory, "ab");
    write_text(memory, "c");
    OK(memcmp(pages, "abcm", 4));
    CHECK_EQ(pread(memory, copy, 64, (long)reads_and_writes), 64);
    OK(memcmp(copy, reads_and_writes, 64));
}

static void is_not_dumpable(void) { OK(prctl(PR_GET_DUMPABLE)); }

int main(void) {
    memory = MUST(open("/proc/self/mem", O_RDWR));
    RUN(everywhere(reads_and_writes));
    CHECK_FAILS(write(MUST(open("/proc/self/mem", O_RDONLY)), "x", 1), EBADF);
    CHECK_EQ(prctl(PR_GET_DUMPABLE), 1);
    OK(prctl(PR_SET_DUMPABLE, 0));
    RUN(everywhere(is_not_dumpable));
}
