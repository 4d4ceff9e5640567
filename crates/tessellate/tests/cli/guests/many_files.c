// Makes 5,000 files, one at a time. Once `stop` appears, it maps each and checks its identity.
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#define FILES 5000

static struct stat known[FILES];

static FILE *open_file(int number, const char *mode) {
    char name[16];
    sprintf(name, "%d", number);
    FILE *file = fopen(name, mode);
    if (!file) perror(name), exit(1);
    return file;
}

int main(void) {
    for (int i = 0; i < FILES; i++) {
        FILE *file = open_file(i, "w");
        fprintf(file, "%d", i);
        if (fstat(fileno(file), &known[i]) || fclose(file)) return 2;
    }
    for (long turn = 0; access("stop", F_OK); turn++)
        printf("%ld\n", turn), fflush(stdout), usleep(10000);
    for (int i = 0; i < FILES; i++) {
        FILE *file = open_file(i, "r");
        struct stat now;
        char *text = mmap(NULL, 1, PROT_READ, MAP_PRIVATE, fileno(file), 0);
        if (text == MAP_FAILED || atoi(text) != i || munmap(text, 1)) return 3;
        if (fstat(fileno(file), &now)) return 3;
        if (now.st_ino != known[i].st_ino || now.st_dev != known[i].st_dev) return 4;
        fclose(file);
    }
}
