// Counts the reads in a directory as `readdir` and `glob` of glibc 2.17 do.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(void) {
    char room[4096];
    int directory = open("reads", O_RDONLY | O_DIRECTORY), found = 0;
    for (long got; (got = syscall(SYS_getdents, directory, room, sizeof room)) > 0;)
        for (long at = 0; at < got; at += *(unsigned short *)(room + at + 16))
            found += !!strstr(room + at + 18, ".fq");
    printf("%d\n", found);
}
