# Everything here works on a fresh Debian 12 machine that has Rust. What is slow to build or fetch is kept in
# ~/.cache/spanvm, so a second checkout takes seconds.

GUESTS := build/guest
TEST := $(if $(shell command -v cargo-nextest),cargo nextest run --no-fail-fast,cargo test --no-fail-fast)

all: programs guests

programs: packages
	cargo build --release --locked --workspace

guests: toy linux stock-linux $(GUESTS)/kmers $(GUESTS)/witness $(GUESTS)/ballast

packages:
	@scripts/install-packages

toy: packages
	$(MAKE) -s -C guest/toy OUT=$(abspath $(GUESTS))

linux: packages
	guest/linux/build --out $(GUESTS)/linux

stock-linux: packages
	guest/linux/build-stock $(GUESTS)/debian

$(GUESTS)/kmers: guest/kmers/kmers.c | packages
	@mkdir -p $(@D)
	riscv64-linux-gnu-gcc -std=gnu17 -O2 -Wall -Wextra -Werror -pthread -o $@ $<

# A debug build, in which the bugs of docs/planted-bugs.md can be switched on.
planted: packages
	cargo build --locked --workspace --bins
	install -D target/debug/spanvm target/planted/spanvm

$(GUESTS)/witness: guest/witness/witness.c | packages
	@mkdir -p $(@D)
	riscv64-linux-gnu-gcc -std=gnu17 -O2 -Wall -Wextra -Werror -pthread -o $@ $<

$(GUESTS)/ballast: guest/ballast/ballast.c | packages
	@mkdir -p $(@D)
	riscv64-linux-gnu-gcc -std=gnu17 -O2 -Wall -Wextra -Werror -pthread -o $@ $<

lint: packages
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- -D warnings

test: lint all
	$(TEST) --locked --workspace
	target/release/spanvm-verify

demo: programs linux
	target/release/spanvm-bench demo

clean:
	rm -rf build target

.PHONY: all programs guests packages toy linux stock-linux planted lint test demo clean
.DELETE_ON_ERROR:
