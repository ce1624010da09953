# Everything here works on a fresh Debian 12 machine that has Rust. What is slow to build or fetch is kept in
# ~/.cache/spanvm, so a second checkout takes seconds.

PREFIX := /usr/local
GUESTS := build/guest
TEST := $(if $(shell command -v cargo-nextest),cargo nextest run --no-fail-fast,cargo test --no-fail-fast)
NO_CLUSTERS := --locked --workspace --exclude spanvm-acceptance --exclude spanvm-bench --exclude spanvm-verify
# The reproducers make namespaces and file systems of their own.
AS_ROOT := $(if $(filter 0,$(shell id -u)),,sudo)

# The commits of format versions 1, 2 and 3.
RELEASES := a5f9634 f15e914 560f235c

all: programs guests qemu

programs: packages
	cargo build --release --locked --workspace

guests: toy linux stock-linux sysroot $(GUESTS)/kmers $(GUESTS)/fill $(GUESTS)/witness $(GUESTS)/ballast $(GUESTS)/pump $(GUESTS)/contend $(GUESTS)/races

packages:
	@scripts/install-packages

qemu: packages
	@scripts/unpack-qemu build/qemu-system-riscv64

toy: packages
	$(MAKE) -s -C guest/toy OUT=$(abspath $(GUESTS))

linux: packages
	guest/linux/build --out $(GUESTS)/linux
	install "$$(guest/linux/build-emulator)/qemu-x86_64" $(GUESTS)

# The image for `spanvm-bench pooled`. Nothing else needs it, so `make` leaves it out.
pooled: programs
	guest/linux/build --out $(GUESTS)/pooled bwa gcc libc6-dev make xz-utils

# The image for `make test-tools`. seqtk is there as a package for x86-64.
tools: programs
	guest/linux/build --out $(GUESTS)/tools default-jre-headless g++ make python3-numpy seqtk:amd64 zlib1g-dev

# The container for `spanvm-bench programs`.
assemblers: packages
	guest/linux/build-assemblers $(GUESTS)/assemblers

sysroot: packages
	guest/linux/build-sysroot --out $(GUESTS)/sysroot zlib1g-dev

stock-linux: packages
	guest/linux/build-stock $(GUESTS)/debian

$(GUESTS)/kmers: guest/kmers/kmers.c | packages
	@mkdir -p $(@D)
	riscv64-linux-gnu-gcc -std=gnu17 -O2 -Wall -Wextra -Werror -pthread -o $@ $<

# A debug build, in which the bugs of crates/base/planted/README.md can be switched on.
planted: packages
	cargo build --locked --workspace --bins
	install -D target/debug/spanvm target/planted/spanvm

$(GUESTS)/fill: guest/fill/fill.c | packages
	@mkdir -p $(@D)
	riscv64-linux-gnu-gcc -std=gnu17 -O2 -Wall -Wextra -Werror -o $@ $<

$(GUESTS)/witness: guest/witness/witness.c | packages
	@mkdir -p $(@D)
	riscv64-linux-gnu-gcc -std=gnu17 -O2 -Wall -Wextra -Werror -pthread -o $@ $<

$(GUESTS)/ballast: guest/ballast/ballast.c | packages
	@mkdir -p $(@D)
	riscv64-linux-gnu-gcc -std=gnu17 -O2 -Wall -Wextra -Werror -pthread -o $@ $<

$(GUESTS)/pump: guest/pump/pump.c | packages
	@mkdir -p $(@D)
	riscv64-linux-gnu-gcc -std=gnu17 -O2 -Wall -Wextra -Werror -pthread -o $@ $<

$(GUESTS)/races: $(wildcard guest/races/*) | packages
	@mkdir -p $(@D)
	riscv64-linux-gnu-gcc -std=gnu17 -O2 -Wall -Wextra -Werror -pthread -o $@ $(filter %.c,$^)

$(GUESTS)/contend: guest/contend/contend.c | packages
	@mkdir -p $(@D)
	riscv64-linux-gnu-gcc -std=gnu17 -O2 -Wall -Wextra -Werror -pthread -o $@ $<

lint: packages
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- -D warnings
	scripts/cargo-deny --locked check bans licenses sources
	scripts/lint-scripts

# For every merge: the lints, and the quick tests among those that start no cluster of processes.
check: lint guests qemu
	NEXTEST_PROFILE=check $(TEST) $(NO_CLUSTERS) -- --skip delegations_and_time_slices

# For a change of the engine or a protocol: the same tests with the long searches, less the simulator's two longest.
check-long: guests qemu
	$(TEST) $(NO_CLUSTERS) -- --skip delegations_and_time_slices

# Apart from the lints, because it fetches RustSec's advisories, and so can fail with no change of ours.
audit:
	scripts/cargo-deny --locked check advisories

# Fuzzing takes a nightly compiler, but building the targets and giving them a few fixed inputs does not.
fuzzers: toy
	cp Cargo.lock fuzz/
	cargo build --manifest-path fuzz/Cargo.toml
	fuzz/try

# The tests and the planted program. Built apart, they would differ in their libraries' features, and many crates would be compiled twice.
test-programs: packages
	cargo build --locked --workspace --all-targets
	install -D target/debug/spanvm target/planted/spanvm

# tests/README.md has the stages. `tests/run STAGE` runs one again.
test: packages
	tests/run

# The scripts whose bugs are still there.
test-open: all
	$(AS_ROOT) tests/defects/run --open

# One stage of `make test`. It needs 15 GB of free disk.
test-gigabytes: programs linux
	cargo test --locked --workspace --test command -- --ignored --test-threads 1 gigabytes::

# Apart from the other tests, because installing its image's packages takes minutes.
test-tools: programs linux tools assemblers
	cargo test --locked -p spanvm-acceptance --test command -- --ignored programs:: install::
	target/release/spanvm-bench programs --length 50000 --runs 1

# Apart from the other tests, because it installs and runs Slurm's daemons, and needs bindfs and a kernel with XFS.
test-services: programs linux
	@scripts/install-packages tests/defects/services/packages.txt
	$(AS_ROOT) tests/defects/run services

# Apart from the other tests, because it builds format versions 1 to 3 from the repository's history.
test-released: programs linux $(RELEASES:%=build/released/%/built)
	for release in $(RELEASES); do tests/formats/resume-job build/released/$$release || exit; done
	$(AS_ROOT) env RELEASED=build/released/a5f9634 PREVIOUS=build/released/f15e914 THIRD=build/released/560f235c tests/defects/run released

build/released/%/built: | packages
	mkdir -p $(@D)
	git archive --output $(@D).tar $*
	tar -xf $(@D).tar -C $(@D) && rm $(@D).tar
	cd $(@D) && cargo build --release --locked -p spanvm-cli --target-dir target
	$(MAKE) -C $(@D) linux
	touch $@

# Apart from the other tests, because the largest models of recovery take minutes and gigabytes.
test-models: packages
	cargo test --locked -p spanvm-sim --test exhaustive -- --ignored recovery::

# Real nodes under real power cuts and packet loss, judged against tests/promises/list.md. It needs root and an hour, so it is
# apart from the other tests. CHECK takes its arguments, as in `make promises CHECK="--seed 7 power"`.
promises: programs toy linux
	tests/promises/check $(CHECK)

# Shows that `make promises` can fail. The first step only makes records to spoil, so its verdict does not count here.
prove-promises: programs toy linux planted
	-tests/promises/check --seed 1 --minutes 0 default freezes power two-copies >/dev/null
	tests/promises/prove build/promises 1

demo: programs linux
	target/release/spanvm-bench demo

install: programs linux
	@scripts/install $(PREFIX) $(DESTDIR)

deb: programs linux
	@scripts/package build

# Records the formats of all messages, and raises the protocol's version. `make protocol SAME=1` leaves the version,
# which is right only if no byte has changed, as when something was renamed.
protocol: packages
	RECORD_PROTOCOL=$(if $(SAME),same,next) cargo test -q -p spanvm-acceptance --test protocol

clean:
	rm -rf build target fuzz/target

.PHONY: all programs guests packages qemu fuzzers toy linux pooled tools assemblers sysroot stock-linux planted lint check check-long audit test-programs test test-open test-gigabytes test-tools test-services test-released test-models promises prove-promises demo install deb protocol clean
.DELETE_ON_ERROR:
