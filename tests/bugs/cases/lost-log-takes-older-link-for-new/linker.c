#include <stdio.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
static void await(const char *name) { while (access(name, F_OK)) usleep(20000); }
int main(void) { if (chmod("pipe",0640)) return perror("pre"),2;
 fputs("one\n", stderr), await("../go");
 if (chmod("pipe",0600)) return perror("post"), 1;
 fputs("two\n", stderr), await("../end"); }
