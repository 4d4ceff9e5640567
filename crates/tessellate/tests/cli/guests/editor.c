// Changes files that were there before it, in ways that must not be repeated. It makes its first
// changes at once and the rest when `go` exists, and it ends when `stop` does.
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

static void await_file(const char *name) {
    fprintf(stderr, "waiting for %s\n", name);
    while (access(name, F_OK)) usleep(2000);
}

static void count(const char *name) {
    char digit;
    int file = open(name, O_RDWR);
    assert(pread(file, &digit, 1, 0) == 1);
    digit++;
    assert(pwrite(file, &digit, 1, 0) == 1 && !close(file));
}

int main(void) {
    char *mapped = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, open("mapped", O_RDWR), 0);
    ++*mapped;
    count("early");
    assert(write(STDOUT_FILENO, "first\n", 6) == 6);
    await_file("go");

    ++*mapped;
    count("early");
    count("late");
    assert(write(open("appended", O_WRONLY | O_APPEND), "1", 1) == 1);
    assert(!mkdir("made", 0700) && !rename("moved", "made/moved") && !unlink("deleted"));
    assert(write(open("new", O_WRONLY | O_CREAT | O_EXCL, 0600), "1", 1) == 1);
    assert(write(STDOUT_FILENO, "second\n", 7) == 7);
    await_file("stop");
    ++*mapped;
}
