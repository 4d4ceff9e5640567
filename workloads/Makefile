# Builds the read simulator, the stand-in assembler and the checking tools into $(OUT).
OUT ?= ../target/workloads
CFLAGS ?= -O2 -g

all: $(OUT)/simreads $(OUT)/bins $(OUT)/shelves $(OUT)/dial $(OUT)/table $(OUT)/shuffle $(OUT)/scatter $(OUT)/shards $(OUT)/buckets $(OUT)/crowd $(OUT)/hot-page $(OUT)/tasks $(OUT)/teams $(OUT)/results $(OUT)/lookups $(OUT)/queries $(OUT)/rewrite $(OUT)/ring $(OUT)/filecalls $(OUT)/output $(OUT)/digest.py standin paths

$(OUT)/hot-page $(OUT)/tasks $(OUT)/results: work.h
$(OUT)/bins $(OUT)/dial $(OUT)/table $(OUT)/scatter $(OUT)/buckets $(OUT)/queries $(OUT)/shards $(OUT)/shuffle: parallel.h

$(OUT)/%: %.c
	mkdir -p $(OUT)
	$(CC) $(CFLAGS) -pthread -Wall -Wextra -o $@ $< $(LDFLAGS) -lm

# Only scripts/bench-locks, scripts/bench-tables and scripts/knock need these, so the others need no C++ compiler.
$(OUT)/%: %.cc
	mkdir -p $(OUT)
	$(CXX) $(CFLAGS) -pthread -fopenmp -Wl,-z,lazy -o $@ $<

# A thousand threads would otherwise queue in the dynamic linker first.
$(OUT)/tally: tally.cc
	mkdir -p $(OUT)
	$(CXX) $(CFLAGS) -pthread -Wl,-z,now -o $@ $<

# This one needs zlib's headers too.
$(OUT)/sections: sections.cc
	mkdir -p $(OUT)
	$(CXX) $(CFLAGS) -pthread -o $@ $< -lz

$(OUT)/digest.py: digest.py
	install -D $< $@

standin:
	$(MAKE) -C standin OUT=$(abspath $(OUT))

paths:
	$(MAKE) -C paths OUT=$(abspath $(OUT)) $(addprefix $(abspath $(OUT))/,fault misses scan zipf)

.PHONY: all standin paths
