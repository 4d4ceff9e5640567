#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static int input[2], control;

static void reap(int number) { while (waitpid(-1, NULL, WNOHANG) > 0); }

static void *end_command(void *unused) {
  usleep(500000);
  if (control) {
    write(input[1], "\n", 1);
  } else if (!fork()) {
    write(input[1], "\n", 1);
    for (long end = time(NULL) + 2; time(NULL) < end;);
    _exit(0);
  }
  return NULL;
}

int main(int argc, char **argv) {
  pthread_t thread;
  int status;
  control = argc > 1;
  signal(SIGCHLD, reap);
  pipe(input);
  pid_t command = fork();
  if (!command) {
    dup2(input[0], 0);
    execl("/bin/sh", "sh", "-c", "read line; exit 3", NULL);
  }
  pthread_create(&thread, NULL, end_command, NULL);
  if (waitpid(command, &status, 0) < 0)
    printf("%m\n");
  else
    printf("status %d\n", WEXITSTATUS(status));
}
