#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  const char *command = "(touch begun; sleep 1; echo cancelled >result); true";
  pid_t worker = fork();
  if (!worker) {
    setpgid(0, 0);
    if (argc > 1) execl("/bin/sh", "sh", "-c", command, NULL);
    _exit(system(command));
  }
  while (access("begun", F_OK)) usleep(1000);
  if (kill(-worker, SIGKILL) || waitpid(worker, NULL, 0) != worker) return 1;
  unlink("begun");
  FILE *out = fopen("result", "w");
  fputs("right\n", out);
  fclose(out);
  sleep(2);
  char line[20];
  printf("the result is %s", fgets(line, sizeof line, fopen("result", "r")));
}
