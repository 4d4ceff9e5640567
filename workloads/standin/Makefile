# Builds the assembler and its checker into $(OUT).
OUT ?= ../../target/workloads
CFLAGS ?= -O2 -g
REQUIRED = -std=gnu11 -D_GNU_SOURCE -pthread -Wall -Wextra -Wshadow

SOURCES = align.c base.c contigs.c correct.c corrected.c count.c fastq.c graph.c main.c \
          options.c overlap.c pool.c progress.c reads.c seeds.c

all: $(OUT)/standin $(OUT)/check-contigs

$(OUT)/standin: $(SOURCES) $(wildcard *.h) | $(OUT)
	$(CC) $(CFLAGS) $(REQUIRED) -o $@ $(SOURCES) $(LDFLAGS)

$(OUT)/check-contigs: check.c base.c base.h | $(OUT)
	$(CC) $(CFLAGS) $(REQUIRED) -o $@ check.c base.c $(LDFLAGS)

$(OUT):
	mkdir -p $@

.PHONY: all
