#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int status = 1;
  for (int i = 0; i < 400 && status; i++) {
    int input[2];
    char text[40];
    pipe(input);
    pid_t worker = fork();
    if (!worker) {
      close(input[1]);
      usleep(1);
      _exit(read(input[0], text, 1));
    }
    sprintf(text, "kill -%d %d", i % 2 ? SIGKILL : SIGTERM, worker);
    if (argc > 1 ? kill(worker, SIGTERM) : system(text)) return 1;
    close(input[1]);
    close(input[0]);
    waitpid(worker, &status, 0);
  }
  puts(status ? "all died of the signal" : "a killed worker went on, and gave 0");
}
