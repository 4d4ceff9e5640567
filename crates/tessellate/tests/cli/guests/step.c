// Stands for the tool whose name it has: its output is a sum of all that it has read.
// Between reading and writing, it says that it holds for as long as the file `hold-NAME` exists.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **words) {
  const char *name = strrchr(words[0], '/') ? strrchr(words[0], '/') + 1 : words[0];
  char hold[99], output[999] = "";
  unsigned long sum = name[0];
  FILE *out = stdout;
  for (int i = 1; i < count; i++) {
    if (!strcmp(words[i], "-o")) {
      snprintf(output, sizeof output, "%s%s", words[++i], strcmp(name, "hifiasm") ? "" : ".bp.p_ctg.gfa");
    } else if (!strcmp(words[i], "index")) {
      snprintf(output, sizeof output, "%s.bai", words[i + 1]);
    } else if (!strcmp(words[i], "-z")) {
      out = popen("gzip >out.gz", "w");
    } else if (!strcmp(words[i], "-") || strchr(words[i], '.')) {
      FILE *in = strcmp(words[i], "-") ? fopen(words[i], "r") : stdin;
      if (!in) return perror(words[i]), 1;
      for (int byte; (byte = getc(in)) != EOF;) sum = sum * 131 + byte;
    }
  }
  if (*output && !(out = fopen(output, "w"))) return perror(output), 1;
  fprintf(out, "S\t%s\t", name);
  fflush(out);
  snprintf(hold, sizeof hold, "hold-%s", name);
  if (!access(hold, F_OK)) fprintf(stderr, "%s holds with %lu\n", name, sum);
  while (!access(hold, F_OK)) usleep(20000);
  if (!access("crash", F_OK)) raise(SIGSEGV);
  fprintf(out, "%lu%s\n", sum, getenv("SAMPLE") ?: "");
  return out == stdout || *output ? fclose(out) : pclose(out);
}
