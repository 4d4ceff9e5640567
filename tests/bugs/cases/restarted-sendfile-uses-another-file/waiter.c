#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/sendfile.h>
#include <unistd.h>
static int ends[2];
static char full[65536];
static void *send(void *name) { return sendfile(ends[1], open(name, O_RDONLY), 0, 100), NULL; }
int main(int argc, char **argv) {
  pthread_t thread;
  pipe(ends), write(ends[1], full, sizeof full);
  pthread_create(&thread, 0, send, argv[0]), sleep(3);
  dup2(creat("second", 0600), ends[1]), close(creat("ready", 0600));
  while (access(argv[1], F_OK)) usleep(50000);
  sleep(1), puts(lseek(ends[1], 0, SEEK_END) ? "wrote to the other file" : "waited");
}
