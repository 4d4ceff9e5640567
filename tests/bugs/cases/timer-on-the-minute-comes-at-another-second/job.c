#define _GNU_SOURCE
#include <stdio.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int timer = timerfd_create(CLOCK_REALTIME, TFD_NONBLOCK);
  struct itimerspec setting = {{60}, {argc > 1 ? time(NULL) / 60 * 60 + 60 : 60}};
  struct timespec now;
  long count;
  timerfd_settime(timer, TFD_TIMER_ABSTIME, &setting, NULL);
  usleep(10000);
  read(timer, &count, 8);
  timerfd_gettime(timer, &setting);
  clock_gettime(CLOCK_REALTIME, &now);
  long ms = (now.tv_sec + setting.it_value.tv_sec) * 1000 + (now.tv_nsec + setting.it_value.tv_nsec) / 1000000;
  puts((ms + 200) % 60000 < 400 ? "it is due on the minute" : "it is due between minutes");
}
