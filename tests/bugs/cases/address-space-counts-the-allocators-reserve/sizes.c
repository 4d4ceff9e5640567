// Takes 200 MiB in small blocks and 100 in one, and prints what /proc says of its addresses, in MiB.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
static long field(const char *file, const char *before, int skipped) {
  char text[4096] = "", *at;
  FILE *in = fopen(file, "r");
  fread(text, 1, sizeof text - 1, in), fclose(in);
  for (at = strstr(text, before) + strlen(before); skipped--;) at = strchr(at, ' ') + 1;
  return atol(at);
}
int main(void) {
  char *volatile block = malloc(100 << 20);
  for (int i = 0; i < 3200; i++) block = malloc(64 << 10), *block = 1;
  printf("VmPeak %ld\n", field("/proc/self/status", "VmPeak:", 0) >> 10);
  printf("VmSize %ld\n", field("/proc/self/status", "VmSize:", 0) >> 10);
  printf("VmData %ld\n", field("/proc/self/status", "VmData:", 0) >> 10);
  printf("statm-size %ld\n", field("/proc/self/statm", "", 0) >> 8);
  printf("statm-data %ld\n", field("/proc/self/statm", "", 5) >> 8);
  printf("stat-vsize %ld\n", field("/proc/self/stat", ") ", 20) >> 20);
}
