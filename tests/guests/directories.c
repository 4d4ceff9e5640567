// Names, links and the working directory are the same in every thread.
// linkages: pie musl-static
#include "guest.h"
#include <dirent.h>

#define FILES_EACH 100

static int directory;

static void enter(void) {
    OK(mkdir("work", 0700));
    CHECK_FAILS(mkdir("work", 0700), EEXIST);
    OK(chdir("work"));
    directory = MUST(open(".", O_RDONLY | O_DIRECTORY));
}

static void know_where_we_are(void) {
    char path[PATH_MAX];
    OK(strcmp(basename(getcwd(path, sizeof path)), "work"));
    CHECK(getcwd(path, 2) == NULL && errno == ERANGE);
}

// All stay open, as in a program that sorts into hundreds of temporary files.
static void make_files(long index) {
    for (long i = 0; i < FILES_EACH; i++) {
        char name[32], draft[] = "draft-XXXXXX";
        snprintf(name, sizeof name, "%ld", index * FILES_EACH + i);
        write_text(MUST(mkstemp(draft)), name);
        OK(renameat(directory, draft, AT_FDCWD, name));
    }
}

static void list_each_once(void) {
    int listed[THREADS * FILES_EACH] = {0};
    DIR *listing = opendir(".");
    for (struct dirent *entry; (entry = readdir(listing));)
        if (entry->d_name[0] != '.') listed[atoi(entry->d_name)]++;
    OK(closedir(listing));
    for (int i = 0; i < THREADS * FILES_EACH; i++) CHECK_EQ(listed[i], 1);
}

static void links_work(void) {
    char target[8] = {0};
    struct stat status;
    OK(symlink("17", "soft"));
    OK(link("17", "hard"));
    CHECK_EQ(readlink("soft", target, sizeof target), 2);
    CHECK(file_holds(MUST(openat(directory, "soft", O_RDONLY)), target));
    OK(lstat("soft", &status));
    CHECK(S_ISLNK(status.st_mode));
    OK(chmod("soft", 0400));
    OK(fstatat(directory, "hard", &status, 0));
    CHECK(status.st_nlink == 2 && status.st_mode == (S_IFREG | 0400));
    OK(unlink("soft"));
    OK(unlink("hard"));
}

static void remove_files(long index) {
    for (long i = index; i < THREADS * FILES_EACH; i += THREADS) {
        char name[32];
        snprintf(name, sizeof name, "%ld", i);
        OK(unlinkat(directory, name, 0));
    }
}

int main(void) {
    int outside = MUST(open(".", O_RDONLY | O_DIRECTORY));
    join(start(enter));
    RUN(everywhere(know_where_we_are));
    RUN(in_parallel(make_files));
    RUN(everywhere(list_each_once));
    RUN(everywhere(links_work));
    OK(fchdir(outside));
    CHECK_FAILS(rmdir("work"), ENOTEMPTY);
    RUN(in_parallel(remove_files));
    OK(rmdir("work"));
}
